package proofs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence/statetree"
)

func TestPositionsFollowTheAccountTable(t *testing.T) {
	for _, accountID := range []string{"a", "alice", "account-179999999"} {
		position := statetree.ComputePosition(accountID)
		require.Equal(t, position.GetBits(0, pageLevel), getPageIndex(accountID))
	}
}
