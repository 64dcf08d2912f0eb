package decision

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

func TestAssumedCommitOverdrawsNoPayer(t *testing.T) {
	fromBob, fromBank := &Verdict{Attempt: Attempt{Digest: mvcc.Digest{1}, Record: &evidence.Record{}}}, &Verdict{Attempt: Attempt{Digest: mvcc.Digest{2}, Record: &evidence.Record{}}}
	newEvent := func(accountID string, amount int64, candidate *Verdict) Event {
		return Event{Add: txn.Add{AccountID: accountID, Amount: amount}, candidate: candidate}
	}
	search := &commitSearch{
		accounts: map[string]*Account{"alice": {Account: txn.Account{Exists: true}}, "bob": {Account: txn.Account{Exists: true, Balance: 1}}},
		events: []Event{
			newEvent("bob", -1, fromBob), newEvent("alice", 1, fromBob), newEvent("alice", 1, fromBank), newEvent("alice", -1, nil), newEvent("bob", -1, nil),
		},
		assumed: map[mvcc.Digest]*Verdict{},
	}
	require.True(t, search.searchCommits(map[*Verdict]bool{}))
	require.Equal(t, map[mvcc.Digest]*Verdict{fromBank.Digest: fromBank}, search.assumed)

	clear(search.assumed)
	search.events = append(search.events, newEvent("alice", -1, nil))
	require.False(t, search.searchCommits(map[*Verdict]bool{}))
	require.Empty(t, search.assumed)
}

// requireSealedHalfFound gives the search only the root hash of every second of candidateCount leaves.
func requireSealedHalfFound(t *testing.T, candidateCount byte) {
	var sealed evidence.Tree
	var leaves []Leaf
	search := &leafSearch{map[uint64]*Verdict{}, maxSearchedHashCount}
	for index := range candidateCount {
		search.candidates[uint64(index)] = &Verdict{}
		if leaves = append(leaves, Leaf{StartTimestamp: uint64(index), Hash: tlog.Hash{index}}); index%2 == 1 {
			sealed.AppendSubtree(0, tlog.Hash{index}, nil)
		}
	}
	_, isFound := search.searchLeaves(evidence.Tree{}, leaves, &evidence.Checkpoint{TreeSize: sealed.Size, RootHash: sealed.ComputeRoot(nil)})
	require.True(t, isFound, "no subset of the leaves has the root hash")
	for start, candidate := range search.candidates {
		require.Equal(t, start%2 == 1, candidate.Outcome.State.IsFinal())
	}
}

func TestSearchFindsSealedHalfOfFewCommits(t *testing.T) { requireSealedHalfFound(t, 14) }
