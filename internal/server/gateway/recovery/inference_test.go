package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

func TestAssumedCommitOverdrawsNoPayer(t *testing.T) {
	fromBob, fromBank := &attempt{digest: mvcc.Digest{1}, record: &evidence.Record{}}, &attempt{digest: mvcc.Digest{2}, record: &evidence.Record{}}
	newEvent := func(accountID string, amount int64, candidate *attempt) modelEvent {
		return modelEvent{add: txn.Add{AccountID: accountID, Amount: amount}, candidate: candidate}
	}
	model := &accountModel{
		accounts: map[string]*modelAccount{"alice": {Account: txn.Account{Exists: true}}, "bob": {Account: txn.Account{Exists: true, Balance: 1}}},
		events: []modelEvent{
			newEvent("bob", -1, fromBob), newEvent("alice", 1, fromBob), newEvent("alice", 1, fromBank), newEvent("alice", -1, nil), newEvent("bob", -1, nil),
		},
		assumed: map[mvcc.Digest]*attempt{},
	}
	require.True(t, model.searchCommits(map[*attempt]bool{}))
	require.Equal(t, map[mvcc.Digest]*attempt{fromBank.digest: fromBank}, model.assumed)

	clear(model.assumed)
	model.events = append(model.events, newEvent("alice", -1, nil))
	require.False(t, model.searchCommits(map[*attempt]bool{}))
	require.Empty(t, model.assumed)
}
