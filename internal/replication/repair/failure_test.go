package repair

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/replication/raftlog"
	"github.com/kalden/kalden/internal/replication/rejoin"
	"github.com/kalden/kalden/internal/replication/storage"
)

// testReplica is voter 1 of three, beside learner 4. Its log has the entries 11 to 20.
type testReplica struct{ Replica }

func (testReplica) GetDescriptor() *protocol.Descriptor {
	return &protocol.Descriptor{ID: 1, Replicas: []protocol.Replica{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Role: quorum.RoleLearner}}}
}

func (testReplica) GetLogBounds() (base, last raftlog.Position) {
	return raftlog.Position{Index: 10, Term: 1}, raftlog.Position{Index: 20, Term: 1}
}

type testStore struct {
	Store
	hasAbandonedMember bool
}

func (testStore) GetTick() int                        { return 0 }
func (s testStore) IsAbandoned(protocol.StoreID) bool { return s.hasAbandonedMember }

func TestSnapshotBeforeTheLogNeedsAnotherCopyOfItsEntries(t *testing.T) {
	type answer struct{ senderID, committedIndex, lastIndex uint64 }
	for name, test := range map[string]struct {
		answers                        []answer
		hasAbandonedMember, isAccepted bool
	}{
		"no answer":                  {},
		"lagging voter":              {answers: []answer{{2, 5, 19}}},
		"voter with the whole log":   {answers: []answer{{2, 5, 20}}, isAccepted: true},
		"learner with the whole log": {answers: []answer{{4, 5, 20}}},
		"stopped voter":              {answers: []answer{{2, 0, 20}}},
		"quorum of intact logs":      {answers: []answer{{2, 5, 15}, {3, 5, 15}}, isAccepted: true},
		"voter below a floor":        {answers: []answer{{2, 5, 15}, {3, 5, 0}}},
		"abandoned member":           {hasAbandonedMember: true, isAccepted: true},
	} {
		repairer := NewRepairer[testReplica](Options{Store: testStore{hasAbandonedMember: test.hasAbandonedMember}, Logger: slog.New(slog.DiscardHandler)})
		repairer.AddFailure(testReplica{}, 20, storage.ErrCorrupt)
		failure := repairer.FindFailure(1)
		for _, received := range test.answers {
			failure.HandleAnswer(protocol.ReplicaID(received.senderID), rejoin.Answer{
				Committed: raftlog.Position{Index: received.committedIndex, Term: 1}, Last: raftlog.Position{Index: received.lastIndex, Term: 1},
			})
		}
		require.Equal(t, test.isAccepted, failure.AcceptsSnapshot(9), name)
		require.True(t, failure.AcceptsSnapshot(10), name)
	}
}
