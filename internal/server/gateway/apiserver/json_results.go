package apiserver

import (
	"strconv"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// resultJSONBytes is the size of an ordinary result in JSON.
const resultJSONBytes = 352

// appendJSONResult gives the same JSON value as appendJSONMessage in a fifth of the time.
// TestListResponsesEncodeLikeProtojson fails if it lacks a field.
func appendJSONResult(buffer []byte, result *kaldenv1.TransferResult) []byte {
	buffer = appendJSONString(append(buffer, `{"request_key":`...), result.GetRequestKey())
	buffer = appendJSONEnum(append(buffer, `,"outcome":`...), kaldenv1.Outcome_name, int32(result.GetOutcome()))
	buffer = strconv.AppendUint(append(buffer, `,"transfer_id":"`...), result.GetTransferId(), 10)
	buffer = strconv.AppendUint(append(buffer, `","commit_timestamp":"`...), result.GetCommitTimestamp(), 10)
	buffer = appendJSONEnum(append(buffer, `","reason":`...), kaldenv1.Reason_name, int32(result.GetReason()))
	buffer = appendJSONString(append(buffer, `,"message":`...), result.GetMessage())
	buffer = strconv.AppendBool(append(buffer, `,"replayed":`...), result.GetReplayed())
	buffer = strconv.AppendBool(append(buffer, `,"is_final":`...), result.GetIsFinal())
	buffer = appendJSONEnum(append(buffer, `,"original_outcome":`...), kaldenv1.Outcome_name, int32(result.GetOriginalOutcome()))
	buffer = strconv.AppendUint(append(buffer, `,"original_transfer_id":"`...), result.GetOriginalTransferId(), 10)
	buffer = appendJSONString(append(buffer, `","identity":`...), result.GetIdentity())
	buffer = appendJSONString(append(buffer, `,"commit_time":`...), result.GetCommitTime())
	return append(buffer, '}')
}

func encodeJSONResults(results []*kaldenv1.TransferResult) []byte {
	buffer := append(make([]byte, 0, resultJSONBytes*len(results)), `{"results":[`...)
	for index, result := range results {
		buffer = appendJSONResult(appendSeparator(buffer, index), result)
	}
	return append(buffer, "]}"...)
}

func appendJSONEnum(buffer []byte, names map[int32]string, number int32) []byte {
	if name, isNamed := names[number]; isNamed {
		return append(append(append(buffer, '"'), name...), '"')
	}
	return strconv.AppendInt(buffer, int64(number), 10)
}
