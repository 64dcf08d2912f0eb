//go:build knownbugs

package statetree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugStatementProofOmitsTheExternalID(t *testing.T) {
	knownbug.ExpectFailure(t, "a statement proof does not cover the external ID", `does not cover external_id`, func(t *testing.T) {
		var secret Secret
		record := &evidence.Record{Type: evidence.TypeTransfer}
		plain := secret.NewEntry(record, "alice", 1)
		record.Transfer.ExternalID = "E2E-17"
		identified := secret.NewEntry(record, "alice", 1)
		require.NotEqual(t, plain.HashDetails(), identified.HashDetails(), "the hash of an entry does not cover external_id")
	})
}
