package apiserver

import (
	"strconv"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// entryJSONBytes is by how much an ordinary entry is larger in JSON than in protobuf.
const entryJSONBytes = 240

// encodeJSONPage gives the same JSON value as appendJSONMessage, without reflection.
// TestListResponsesEncodeLikeProtojson fails if it lacks a field.
func encodeJSONPage(page *kaldenv1.ListEntriesResponse) []byte {
	buffer := append(make([]byte, 0, page.SizeVT()+entryJSONBytes*(len(page.Entries)+1)), `{"entries":[`...)
	for index, entry := range page.Entries {
		buffer = appendJSONEntry(appendSeparator(buffer, index), entry)
	}
	buffer = appendJSONString(append(buffer, `],"next_page_token":`...), page.NextPageToken)
	return append(strconv.AppendUint(append(buffer, `,"timestamp":"`...), page.Timestamp, 10), `"}`...)
}

func appendJSONEntry(buffer []byte, entry *kaldenv1.Entry) []byte {
	buffer = strconv.AppendUint(append(buffer, `{"sequence_number":"`...), entry.SequenceNumber, 10)
	buffer = strconv.AppendUint(append(buffer, `","transfer_id":"`...), entry.TransferId, 10)
	buffer = strconv.AppendUint(append(buffer, `","commit_timestamp":"`...), entry.CommitTimestamp, 10)
	buffer = strconv.AppendInt(append(buffer, `","amount":"`...), entry.Amount, 10)
	buffer = strconv.AppendInt(append(buffer, `","balance":"`...), entry.Balance, 10)
	buffer = appendJSONString(append(buffer, `","commit_time":`...), entry.CommitTime)
	buffer = append(buffer, `,"counterparty_account_ids":[`...)
	for index, accountID := range entry.CounterpartyAccountIds {
		buffer = appendJSONString(appendSeparator(buffer, index), accountID)
	}
	buffer = appendJSONString(append(buffer, `],"reference":`...), entry.Reference)
	buffer = appendJSONString(append(buffer, `,"value_date":`...), entry.ValueDate)
	buffer = strconv.AppendUint(append(buffer, `,"reverses":"`...), entry.Reverses, 10)
	buffer = strconv.AppendUint(append(buffer, `","hold_id":"`...), entry.HoldId, 10)
	buffer = appendJSONString(append(buffer, `","original_time":`...), entry.OriginalTime)
	buffer = appendJSONString(append(buffer, `,"external_id":`...), entry.ExternalId)
	buffer = appendJSONString(append(buffer, `,"source_id":`...), entry.SourceId)
	return append(buffer, '}')
}
