package sealer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// pendingRecord is what the log needs of a committed record that it does not hold yet.
type pendingRecord struct {
	startTimestamp  uint64
	commitTimestamp uint64
	hash            tlog.Hash
	// keyChange is nil unless the record is one.
	keyChange *evidence.KeyChange
}

// sealRound extends the log from head toward bound. isBehind reports that it stopped earlier.
func (s *Sealer) sealRound(task *eventloop.Task, head *Head, bound uint64) (isBehind bool, err error) {
	query := txn.EvidenceQuery{MinTimestamp: head.RescanTimestamp, MaxTimestamp: bound, ShouldClose: true}
	var carried []pendingRecord
	if s.carriedVersion == head.version {
		query.MinTimestamp, carried = head.Timestamp+1, s.carried
	}
	scans := s.scanTails(task, head, query)
	recordLists := [][]pendingRecord{carried}
	for tailIndex, scan := range scans {
		if scan.err != nil {
			return false, fmt.Errorf("scan evidence tail %d up to timestamp %d: %w", tailIndex, query.MaxTimestamp, scan.err)
		}
		bound, recordLists = min(bound, scan.bound), append(recordLists, scan.records)
	}
	var next *Head
	var items [][]byte
	task.RunBlocking(func() {
		records := slices.Concat(recordLists...)
		next, items, carried = extendHead(head, records, bound)
		if err = checkOrder(head, records, bound); err != nil {
			return
		}
		// This process obtained MaxTimestamp, so it follows all timestamps of an older binary.
		next.SealerID, next.UncommittedFrom = s.sealerID, cmp.Or(next.UncommittedFrom, query.MaxTimestamp)
		next.SignedCheckpoint = s.options.CheckpointSigner.SignCheckpoint(next.Tree.Size, next.Tree.ComputeRoot(nil), bound)
	})
	if err != nil {
		return false, err
	}
	if keyID := s.options.CheckpointSigner.GetKeyID(); slices.Contains(next.RevokedKeys, keyID) {
		s.isCheckpointKeyRevoked = true
		return false, fmt.Errorf("checkpoint key %s is revoked: restart the gateway with a new one", keyID)
	}
	if err := s.appendHead(task, head.version, next, items); err != nil {
		return false, err
	}
	if head.SealerID != s.sealerID {
		s.options.Logger.Info("took over sealing", "tree_size", next.Tree.Size)
	}
	s.carried, s.carriedVersion = carried, next.version
	return bound < query.MaxTimestamp, nil
}

// hashPendingRecords returns the rows that committed after sealedTimestamp.
func hashPendingRecords(rows []txn.Evidence, sealedTimestamp uint64) []pendingRecord {
	records := make([]pendingRecord, 0, len(rows))
	var leaf []byte
	for _, row := range rows {
		if row.CommitTimestamp <= sealedTimestamp {
			continue
		}
		leaf = evidence.AppendLeaf(leaf[:0], row.CommitTimestamp, row.Value)
		record := pendingRecord{startTimestamp: row.StartTimestamp, commitTimestamp: row.CommitTimestamp, hash: tlog.RecordHash(leaf)}
		if evidence.IsKeyChange(row.Value) {
			// A malformed row has committed like any other, so it is sealed, and the verifier reports it.
			if _, parsed, err := evidence.ParseStored(slices.Clone(row.Value)); err == nil {
				record.keyChange = parsed.KeyChange
			}
		}
		records = append(records, record)
	}
	return records
}

// extendHead appends the records that committed by bound, in commit order. records, which it
// reorders, must hold every unsealed record that started by bound. It returns the new head without
// its checkpoint, the items of the completed bundles, and the records that started by bound but
// committed after it.
func extendHead(head *Head, records []pendingRecord, bound uint64) (next *Head, items [][]byte, carried []pendingRecord) {
	slices.SortFunc(records, func(left, right pendingRecord) int { return cmp.Compare(left.commitTimestamp, right.commitTimestamp) })
	next = &Head{
		Format: journalFormat, RootKey: head.RootKey, TailCount: head.TailCount, IsIdle: len(records) == 0,
		Tree: head.Tree.Clone(), Timestamp: bound, RescanTimestamp: bound + 1, RevokedKeys: slices.Clone(head.RevokedKeys),
		UncommittedFrom: head.UncommittedFrom, ActiveKeys: map[evidence.KeyID][]byte{},
	}
	maps.Copy(next.ActiveKeys, head.ActiveKeys)
	current := bundle{transferIDs: slices.Clone(head.PartialBundle)}
	collectHash := func(height int, hash tlog.Hash) {
		if height >= evidence.BundleHeight {
			current.hashes = append(current.hashes, hash)
		}
	}
	for index := range records {
		record := &records[index]
		if record.commitTimestamp > bound {
			if record.startTimestamp <= bound {
				carried = append(carried, *record)
				next.RescanTimestamp = min(next.RescanTimestamp, record.startTimestamp)
			}
			continue
		}
		if record.keyChange != nil {
			next.applyKeyChange(record.keyChange)
		}
		next.Tree.AppendSubtree(0, record.hash, collectHash)
		if current.transferIDs = append(current.transferIDs, record.startTimestamp); len(current.transferIDs) == evidence.BundleSize {
			current.lastCommitTimestamp = record.commitTimestamp
			items = append(items, current.encodeBundle())
			current.hashes, current.transferIDs = current.hashes[:0], current.transferIDs[:0]
		}
	}
	next.PartialBundle = current.transferIDs
	return next, items, carried
}
