package sealer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// backgroundAppend is the second half of a round, which runs while the next round scans.
type backgroundAppend struct {
	bound uint64
	// head is nil unless the append has succeeded.
	head *Head
	// notify, if set, is called when the append ends.
	notify func()
}

func (s *Sealer) getScanEndTime() time.Duration {
	return s.options.Loop.Now() + s.options.Timing.Apply(maxScanDuration)
}

// sealRound extends the log from head toward bound. isBehind reports that it stopped earlier.
func (s *Sealer) sealRound(task *eventloop.Task, head *Head, bound uint64) (isBehind bool, err error) {
	scan := roundScan{sealer: s, nextTimestamp: head.RescanTimestamp, maxTimestamp: bound, sealedTimestamp: head.Timestamp}
	var carried []txn.Leaf
	if s.carriedVersion == head.version {
		scan.nextTimestamp, carried = head.Timestamp+1, s.carried
	}
	// A standby takes over with the first page, because others may be trying the same.
	if head.SealerID == s.sealerID {
		scan.endTime = s.getScanEndTime()
	}
	result, err := scan.scanTails(task)
	if err != nil {
		return false, err
	}
	return s.finishRound(task, head, carried, result)
}

// sealOverlappingRound is sealRound for the head that previous will store. The result of a scan does not
// depend on the head, so only the append waits for previous. If that fails, the result is discarded.
func (s *Sealer) sealOverlappingRound(task *eventloop.Task, previous *backgroundAppend, bound uint64) (isBehind bool, err error) {
	if bound <= previous.bound {
		return false, nil
	}
	scan := roundScan{sealer: s, nextTimestamp: previous.bound + 1, maxTimestamp: bound, sealedTimestamp: previous.bound, endTime: s.getScanEndTime()}
	result, err := scan.scanTails(task)
	if s.runningAppend != nil {
		task.Wait(func(done func()) { previous.notify = done })
	}
	if err != nil || previous.head == nil {
		return false, err
	}
	return s.finishRound(task, previous.head, s.carried, result)
}

// finishRound appends carried and result to head. It waits for that in a takeover, which often fails, and
// if either head is idle, because the new head then decides when the next round starts.
func (s *Sealer) finishRound(task *eventloop.Task, head *Head, carried []txn.Leaf, result scanResult) (isBehind bool, err error) {
	result.pages = append(result.pages, carried)
	hasLeaves := slices.ContainsFunc(result.pages, func(page []txn.Leaf) bool { return len(page) > 0 })
	if !hasLeaves || head.IsIdle || head.SealerID != s.sealerID {
		_, err = s.appendLeaves(task, head, result)
	} else {
		running := &backgroundAppend{bound: result.bound}
		s.runningAppend = running
		eventloop.Spawn(s.options.Loop, func(task *eventloop.Task) {
			next, err := s.appendLeaves(task, head, result)
			s.logRoundFailure(err)
			if running.head, s.runningAppend = next, nil; running.notify != nil {
				s.options.Loop.Post(running.notify)
			}
		})
	}
	return err == nil && result.bound < result.maxTimestamp, err
}

// appendLeaves signs and stores the successor of head. result must have every unsealed leaf that started by its bound.
func (s *Sealer) appendLeaves(task *eventloop.Task, head *Head, result scanResult) (next *Head, err error) {
	var items [][]byte
	var records, carried []txn.Leaf
	announcedFrom := cmp.Or(head.AnnouncedFrom, s.announcedFrom)
	task.RunBlocking(func() {
		records = sortLeaves(result.pages)
		next, items, carried = extendHead(head, records, result.bound)
		if err = checkOrder(head, records, result.bound); err != nil {
			return
		}
		// This process obtained maxTimestamp, so it follows all timestamps of an older binary.
		next.SealerID, next.UncommittedFrom = s.sealerID, cmp.Or(next.UncommittedFrom, result.maxTimestamp)
		next.AnnouncedFrom = announcedFrom
		next.SignedCheckpoint = s.options.CheckpointSigner.SignCheckpoint(next.Tree.Size, next.Tree.ComputeRoot(nil), result.bound)
	})
	if err != nil {
		return nil, err
	}
	if keyID := s.options.CheckpointSigner.GetKeyID(); slices.Contains(next.RevokedKeys, keyID) {
		s.isCheckpointKeyRevoked = true
		return nil, fmt.Errorf("checkpoint key %s is revoked: restart the gateway with a new one", keyID)
	}
	// Another gateway can read a head whose append has had no answer.
	s.rememberSealed(records[:next.Tree.Size-head.Tree.Size])
	if err := s.appendHead(task, head.version, next, items); err != nil {
		return nil, err
	}
	if head.SealerID != s.sealerID {
		s.options.Logger.Info("took over sealing", "tree_size", next.Tree.Size)
	}
	s.carried, s.carriedVersion = carried, next.version
	return next, nil
}

// extendHead appends the records that committed by bound. records must be in commit order,
// and hold every unsealed record that started by bound. It returns the new head without
// its checkpoint, the items of the completed bundles, and the records that started by bound but
// committed after it.
func extendHead(head *Head, records []txn.Leaf, bound uint64) (next *Head, items [][]byte, carried []txn.Leaf) {
	next = &Head{
		Format: journalFormat, RootKey: head.RootKey, TailCount: head.TailCount, IsIdle: len(records) == 0,
		Tree: head.Tree.Clone(), Timestamp: bound, RescanTimestamp: bound + 1, RevokedKeys: slices.Clone(head.RevokedKeys),
		UncommittedFrom: head.UncommittedFrom, IsFork: head.IsFork, IsRestored: head.IsRestored, ActiveKeys: map[evidence.KeyID][]byte{},
		LacksRevocations: head.LacksRevocations, Snapshot: head.Snapshot,
	}
	maps.Copy(next.ActiveKeys, head.ActiveKeys)
	current := bundle{transferIDs: slices.Clone(head.PartialBundle)}
	collectHash := func(height int, hash tlog.Hash) {
		if height >= evidence.BundleHeight {
			current.hashes = append(current.hashes, hash)
		}
	}
	// The records after the first headCount form whole bundles, which are hashed in parallel, and a rest.
	sealedCount := sort.Search(len(records), func(index int) bool { return records[index].CommitTimestamp > bound })
	headCount := min(sealedCount, int(-head.Tree.Size%evidence.BundleSize))
	bundleRoots := computeBundleRoots(records[headCount:sealedCount])
	for index := range records {
		record := &records[index]
		if record.CommitTimestamp > bound {
			if record.StartTimestamp <= bound {
				carried = append(carried, *record)
				next.RescanTimestamp = min(next.RescanTimestamp, record.StartTimestamp)
			}
			continue
		}
		if record.KeyChange != nil {
			next.applyKeyChange(record.KeyChange)
		}
		if offset := index - headCount; offset < 0 || offset >= len(bundleRoots)*evidence.BundleSize {
			next.Tree.AppendSubtree(0, record.Hash, collectHash)
		} else if offset%evidence.BundleSize == 0 {
			next.Tree.AppendSubtree(evidence.BundleHeight, bundleRoots[offset/evidence.BundleSize], collectHash)
		}
		if current.transferIDs = append(current.transferIDs, record.StartTimestamp); len(current.transferIDs) == evidence.BundleSize {
			current.lastCommitTimestamp = record.CommitTimestamp
			items = append(items, current.encodeBundle())
			current.hashes, current.transferIDs = current.hashes[:0], current.transferIDs[:0]
		}
	}
	next.PartialBundle = current.transferIDs
	return next, items, carried
}
