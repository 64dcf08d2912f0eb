package sealer

import (
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Rebuilder computes the journal of a sealed log from its records, for a restore. It signs nothing:
// the journal's last head holds the given checkpoint.
type Rebuilder struct {
	head             *Head
	timestamp        uint64
	signedCheckpoint []byte
}

// NewRebuilder starts the journal of the log that ends with signedCheckpoint, whose content is
// checkpoint, for a cluster with tailCount evidence tails.
func NewRebuilder(checkpoint evidence.Checkpoint, signedCheckpoint []byte, tailCount int, isFork bool) *Rebuilder {
	return &Rebuilder{
		head:      &Head{RootKey: checkpoint.Certificate.RootKey, TailCount: tailCount, UncommittedFrom: 1, IsFork: isFork, IsRestored: true},
		timestamp: checkpoint.Timestamp, signedCheckpoint: signedCheckpoint,
	}
}

// SkipRecords starts after the first records of the log, which form tree and fill whole bundles. keyChanges are those among them, in order.
func (r *Rebuilder) SkipRecords(tree evidence.Tree, keyChanges []*evidence.KeyChange) {
	r.head.Tree, r.head.ActiveKeys = tree, map[evidence.KeyID][]byte{}
	for _, change := range keyChanges {
		r.head.applyKeyChange(change)
	}
}

// SetSnapshot marks the log as one whose earlier records are attached later.
func (r *Rebuilder) SetSnapshot(position SnapshotPosition) { r.head.Snapshot = position }

// AddRecords returns the write that appends the next records of the log. The journal is valid only
// after the write for the last record, and needs at least one write, which may have no records.
func (r *Rebuilder) AddRecords(rows []txn.Evidence) txn.JournalAppend {
	version := r.head.version
	next, items, _ := extendHead(r.head, computeLeaves(rows), r.timestamp)
	next.SignedCheckpoint, next.version = r.signedCheckpoint, version+1
	r.head = next
	return txn.JournalAppend{JournalID: journalID, ExpectedVersion: version, HeadValue: protocol.EncodeJSON(next), Items: items}
}

func computeLeaves(rows []txn.Evidence) []txn.Leaf {
	leaves := make([]txn.Leaf, len(rows))
	for index, row := range rows {
		leaves[index] = row.ComputeLeaf()
	}
	return leaves
}

// GetTree returns the tree of the records added so far.
func (r *Rebuilder) GetTree() evidence.Tree { return r.head.Tree.Clone() }

// GetJournalKey returns the key of the head row of the sealed log.
func GetJournalKey() []byte { return keyspace.AppendJournalKey(nil, journalID) }
