package apiserver

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func BenchmarkDecodeBatchOf1000(b *testing.B) {
	const transfer = `{"request_key":"invoice-2027-0000042","postings":[{"debit_account_id":"alice","credit_account_id":"bob","amount":"2500","currency":"EUR"}]}`
	content := []byte(`{"transfers":[` + strings.Repeat(transfer+",", 999) + transfer + `]}`)
	var batch kaldenv1.BatchPostTransfersRequest
	for b.Loop() {
		decodeMessage(content, &batch)
	}
	require.Len(b, batch.Transfers, 1000)
}

func BenchmarkEncodeBatchOf1000(b *testing.B) {
	result := &kaldenv1.TransferResult{Identity: "payments", RequestKey: "invoice-2027-0000042", Outcome: kaldenv1.Outcome_COMMITTED, TransferId: 1 << 60, CommitTimestamp: 1 << 60}
	response, marshaler := &kaldenv1.BatchPostTransfersResponse{Results: slices.Repeat([]*kaldenv1.TransferResult{result}, 1000)}, newJSONMarshaler()
	for b.Loop() {
		_, err := marshaler.Marshal(response)
		require.NoError(b, err)
	}
}
