package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/txn"
)

// BenchmarkCommittedResult measures what one result of a stream costs each end.
func BenchmarkCommittedResult(b *testing.B) {
	call := &transferCall{requestKey: "invoice-2027-0000042"}
	call.header.Caller = "payments"
	call.result = txn.Result{Outcome: txn.OutcomeCommitted, StartTimestamp: 1799224100205000001, Timestamp: 1799224100207000001}
	result, _ := call.GetResult()
	encoded, err := result.MarshalVT()
	require.NoError(b, err)
	b.Run("gateway", func(b *testing.B) {
		for b.Loop() {
			result, _ = call.GetResult()
			_, err = result.MarshalToVT(encoded)
		}
		require.NoError(b, err)
		b.ReportMetric(float64(len(encoded)), "wire-bytes")
	})
	b.Run("client", func(b *testing.B) {
		for b.Loop() {
			result = &kaldenv1.TransferResult{}
			err = result.UnmarshalVT(encoded)
		}
		require.NoError(b, err)
	})
}
