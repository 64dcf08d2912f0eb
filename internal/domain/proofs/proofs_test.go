package proofs

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
)

// ProofRowKinds are the kinds of rows that a proof reads.
var ProofRowKinds = []byte{kindPage, kindDirectory, kindSegment, kindChunk, kindRotatedChunk}

// ExternalIDKindOffset is below the kinds of the second tree.
const ExternalIDKindOffset = externalIDKindOffset

// FixedChunkKind occurs only in a root without IsRotated.
const FixedChunkKind = kindChunk

// SetPendingRoot restores the head from the time at which the cluster computed its first root.
func (s *Service) SetPendingRoot(task *eventloop.Task, root Root) error {
	return s.writeHead(s.newStore(task, 0), &Head{Pending: root, version: s.head.version})
}

// BeginFixedRoot begins a root with the unnumbered secret, as a release of wire version 3 did, and returns its cutoff.
func (s *Service) BeginFixedRoot(task *eventloop.Task, deadline time.Duration) (cutoff uint64, err error) {
	rows := s.newStore(task, deadline)
	_, secretErr := rows.commitSecret(0)
	head, headErr := s.readHead(rows)
	cutoff, err = rows.getTimestamp()
	head.Pending = Root{CutoffTimestamp: cutoff, RebuildTimestamp: head.RebuildTimestamp, Slot: 1 - head.Newest.Slot}
	return cutoff, errors.Join(secretErr, headErr, err, s.writeHead(rows, &head))
}

// CommitFirstTree begins and commits a root as release b2df62df does, which computes no second tree.
func (s *Service) CommitFirstTree(task *eventloop.Task, deadline time.Duration) (Root, error) {
	rows := s.newStore(task, deadline)
	head, headErr := s.readHead(rows)
	if err := errors.Join(headErr, s.beginRoot(rows, &head)); err != nil {
		return Root{}, err
	}
	hash, err := s.buildTree(rows, head.Pending)
	if err != nil {
		return Root{}, err
	}
	head.Newest, head.Pending = head.Pending, Root{}
	head.Newest.TransferID, err = rows.commitRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{CutoffTimestamp: head.Newest.CutoffTimestamp, RootHash: hash}})
	return head.Newest, errors.Join(err, s.writeHead(rows, &head))
}

// IsCaughtUp reports whether the gateway has found the second tree of the newest root complete.
func (s *Service) IsCaughtUp() bool { return s.caughtUpRoot == s.head.Newest }

// LoseNewestRecord makes the head name a record that does not exist.
func (s *Service) LoseNewestRecord(task *eventloop.Task) error {
	head := s.head
	head.Newest.TransferID = head.Newest.CutoffTimestamp
	return s.writeHead(s.newStore(task, 0), &head)
}

// AddLostEntry replaces the page of accountID in root by one with an entry that the account lacks.
func (s *Service) AddLostEntry(task *eventloop.Task, root Root, accountID string) error {
	account := &statetree.Account{ID: accountID, Currency: "EUR"}
	account.Entries.AppendSubtree(0, [32]byte{1}, nil)
	return s.newStore(task, 0).putRows(newWrite(getRowName(kindPage, root, getPageIndex(accountID)), root.CutoffTimestamp+1, appendAccount(nil, account)))
}

// BuildWithLostSecret stores the rows of accountID's segment that root would have had with a secret that is not in the log.
func (s *Service) BuildWithLostSecret(task *eventloop.Task, root Root, accountID string) (err error) {
	rows, secrets := s.newStore(task, 0), statetree.Secrets{{LastTimestamp: math.MaxUint64}}
	if root.CutoffTimestamp, err = rows.getTimestamp(); err != nil {
		return err
	}
	builder := &segmentBuilder{store: rows, tree: &saltedTree{secrets: secrets}, root: root, index: getPageIndex(accountID) >> (pageLevel - segmentLevel)}
	return builder.buildSegment()
}

func TestPositionsFollowTheAccountTable(t *testing.T) {
	for _, accountID := range []string{"a", "alice", "account-179999999"} {
		position := statetree.ComputePosition(accountID)
		require.Equal(t, position.GetBits(0, pageLevel), getPageIndex(accountID))
	}
}
