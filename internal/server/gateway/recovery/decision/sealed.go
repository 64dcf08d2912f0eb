package decision

import (
	"cmp"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// maxSearchedHashCount bounds the search for the candidates that the checkpoints have.
const maxSearchedHashCount = 1 << 23

// SealedLog is the part of the log up to Facts.SealedTimestamp in which Plan.ListSealedCandidates may be.
type SealedLog struct {
	// Prefix precedes Leaves, which has the stored records, those of the plan and the candidates, in commit order.
	Prefix evidence.Tree
	Leaves []Leaf
	// Checkpoints is in order.
	Checkpoints []evidence.Checkpoint
}

// Leaf is one record of a SealedLog.
type Leaf struct {
	StartTimestamp, CommitTimestamp uint64
	Hash                            tlog.Hash
}

func mayBeSealed(verdict *Verdict) bool { return verdict.mayBeSealed }

// ListSealedCandidates returns the records of the attempts that are rolled back only on the assumption that no checkpoint has them.
func (p *Plan) ListSealedCandidates() (records []mvcc.Evidence) {
	for _, candidate := range p.listCandidates(mayBeSealed) {
		records = append(records, mvcc.Evidence{StartTimestamp: candidate.StartTimestamp, CommitTimestamp: candidate.GetSentCommit(), Value: candidate.Stored})
	}
	return records
}

// leafSearch looks for the candidates with which a tree has a given root hash.
type leafSearch struct {
	// candidates is indexed by start timestamp.
	candidates         map[uint64]*Verdict
	remainingHashCount int
}

func indexByStart(verdicts []*Verdict) map[uint64]*Verdict {
	byStart := make(map[uint64]*Verdict, len(verdicts))
	for _, verdict := range verdicts {
		byStart[verdict.StartTimestamp] = verdict
	}
	return byStart
}

// commitSealedCandidates commits those with which the log has its checkpoints.
func (d decider) commitSealedCandidates() {
	log := d.facts.SealedLog
	if log == nil {
		return
	}
	search := &leafSearch{indexByStart(d.plan.listCandidates(mayBeSealed)), maxSearchedHashCount}
	tree, leaves := log.Prefix.Clone(), log.Leaves
	for _, known := range log.Checkpoints {
		if count, _ := slices.BinarySearchFunc(leaves, known.Timestamp+1, func(leaf Leaf, end uint64) int { return cmp.Compare(leaf.CommitTimestamp, end) }); count > 0 {
			tree, _ = search.searchLeaves(tree, leaves[:count], &known)
			leaves = leaves[count:]
		}
	}
}

// searchLeaves appends leaves to tree, without some of the candidates, such that it becomes that of known. It commits the others.
func (s *leafSearch) searchLeaves(tree evidence.Tree, leaves []Leaf, known *evidence.Checkpoint) (_ evidence.Tree, isFound bool) {
	if s.remainingHashCount < 0 || tree.Size > known.TreeSize || tree.Size+uint64(len(leaves)) < known.TreeSize {
		return tree, false
	}
	for s.remainingHashCount--; len(leaves) > 0 && s.candidates[leaves[0].StartTimestamp] == nil; s.remainingHashCount-- {
		tree.AppendSubtree(0, leaves[0].Hash, nil)
		leaves = leaves[1:]
	}
	if len(leaves) == 0 {
		return tree, tree.Size == known.TreeSize && tree.ComputeRoot(nil) == known.RootHash
	}
	extended := tree.Clone()
	extended.AppendSubtree(0, leaves[0].Hash, nil)
	if found, isFound := s.searchLeaves(extended, leaves[1:], known); isFound {
		s.candidates[leaves[0].StartTimestamp].commitAt(leaves[0].CommitTimestamp)
		return found, true
	}
	return s.searchLeaves(tree, leaves[1:], known)
}
