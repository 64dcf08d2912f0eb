package apiserver

import (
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
