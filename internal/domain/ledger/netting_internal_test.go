package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/kv/txn"
)

func TestUnbalancedNettingIsAViolation(t *testing.T) {
	require.NoError(t, checkNetting([]txn.Add{{AccountID: "a", Amount: -5}, {AccountID: "b", Amount: 5}}))
	require.ErrorContains(t, checkNetting([]txn.Add{{AccountID: "a", Amount: -5}, {AccountID: "b", Amount: 6}}), "sum=1")
	require.ErrorContains(t, checkNetting([]txn.Add{{AccountID: "a", Amount: -5}, {AccountID: "a", Amount: 5}}), "repeated")
}
