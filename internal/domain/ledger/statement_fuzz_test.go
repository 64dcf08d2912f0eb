package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/txn"
)

// FuzzPageToken requires that an accepted token is valid for no other account.
func FuzzPageToken(f *testing.F) {
	f.Add(encodePageToken(&kaldenv1.ListEntriesRequest{Id: "alice"}, &txn.StatementQuery{Timestamp: 9, MinTimestamp: 5}))
	f.Fuzz(func(t *testing.T, token string) {
		var query txn.StatementQuery
		if decodePageToken(&kaldenv1.ListEntriesRequest{Id: "alice", PageToken: token}, &query) {
			require.NotZero(t, query.Timestamp)
			require.False(t, decodePageToken(&kaldenv1.ListEntriesRequest{Id: "bob", PageToken: token}, &query))
		}
	})
}
