package archiverepair

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// replicaTimeout, before scaling, exceeds the time for which the pacers of both ends delay a page.
const replicaTimeout = 5 * time.Second

func (r *repairer) getReplicaDeadline() time.Duration {
	return r.Loop.Now() + r.Timing.Apply(replicaTimeout)
}

// describeRange returns the current descriptor of the range of key, and caches its route for the reads of named replicas.
func (r *repairer) describeRange(key []byte) (protocol.Descriptor, error) {
	status, err := r.newPlacementClient().DescribeRange(key)
	if err != nil {
		return protocol.Descriptor{}, err
	}
	r.Router.AddRoutes([]protocol.Route{status.Route})
	return *status.Descriptor, nil
}

func getEndKey() []byte { return keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetEndKey()) }

// uniteReplicas writes the rows of one page that a replica lacks and another has, and advances next.Cursor.
func (r *repairer) uniteReplicas(next *head) error {
	startKey := next.Cursor
	if startKey == nil {
		startKey = keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey())
	}
	if bytes.Equal(startKey, getEndKey()) {
		next.Cursor = nil
		return nil
	}
	descriptor, err := r.describeRange(startKey)
	if err != nil {
		return err
	}
	if !keyspace.IsArchiveKey(descriptor.StartKey) {
		next.Cursor = nil // No pass has created the first cold range.
		return nil
	}
	// Its survivor equals itself, but may lack restored rows. The recovery restarts the repair, unless that is complete by then.
	if descriptor.IsIncomplete() {
		return fmt.Errorf("the recovery of range_id=%d has not ended", descriptor.ID)
	}
	endKey := slices.MinFunc([][]byte{descriptor.EndKey, getEndKey()}, bytes.Compare)
	var pages [][]mvcc.Row
	for _, replica := range descriptor.Replicas {
		page, err := eventloop.Await(r.task, func(done func([]mvcc.Row, error)) {
			txn.ScanArchivedRequests(r.Router.NewReplicaSender(replica.Address), r.getReplicaDeadline(), startKey, endKey, next.Timestamp, func(rows []mvcc.Row, resumeKey []byte, err error) {
				if err == nil && len(resumeKey) > 0 {
					endKey = bytes.Clone(resumeKey)
				}
				done(rows, err)
			})
		})
		if err == nil {
			pages = append(pages, page)
		}
	}
	if len(pages) == 0 {
		return fmt.Errorf("no replica of range_id=%d has answered a scan from key=%x", descriptor.ID, startKey)
	}
	var lacking []mvcc.Row
	var maxLackingCount int
	r.task.RunBlocking(func() { lacking, maxLackingCount = findLackingRows(pages, keyspace.GetHotKey(endKey)) })
	// A silent replica may lack a row too.
	silentCount := len(descriptor.Replicas) - len(pages)
	if len(lacking) > 0 && maxLackingCount+silentCount >= keyindex.SourceCount && !next.MayIndexesLackKeys {
		if purgedCount, err := r.countReplicasLackingPurgedRow(pages, lacking, keyspace.GetHotKey(endKey)); err != nil {
			return err
		} else if purgedCount > 0 && purgedCount+silentCount >= keyindex.SourceCount {
			next.recordDamage()
			return errDamageNotStored
		}
	}
	if err := r.writeRows(next, lacking); err != nil {
		return err
	}
	if silentCount > 0 && next.Stage == stageUnite {
		next.NeedsEvidenceRecheck = true
	}
	if next.RecheckKey == nil && len(lacking)+silentCount > 0 {
		next.RecheckKey = startKey
	}
	if next.Cursor = endKey; bytes.Equal(endKey, getEndKey()) {
		next.Cursor = nil
	}
	return nil
}

// countReplicasLackingPurgedRow is the count of findLackingRows without the rows of lacking that are still hot. A pass is copying
// those, and no index has been built from their copies.
func (r *repairer) countReplicasLackingPurgedRow(pages [][]mvcc.Row, lacking []mvcc.Row, endKey []byte) (maxLackingCount int, _ error) {
	digests := make([]txn.Digest, len(lacking))
	for index, row := range lacking {
		digests[index] = txn.Digest(row.Key[1:])
	}
	purgedIDs, err := eventloop.Await(r.task, func(done func([]uint64, error)) {
		r.Transactions.GetBackgroundClient().ReadPurgedIDs(digests, r.deadline, done)
	})
	if err != nil {
		return 0, fmt.Errorf("read the hot rows of row_count=%d that a cold replica lacks: %w", len(lacking), err)
	}
	r.task.RunBlocking(func() {
		isHot := map[string]bool{}
		for index, purgedID := range purgedIDs {
			isHot[string(lacking[index].Key)] = purgedID == 0
		}
		purgedPages := make([][]mvcc.Row, len(pages))
		for index, page := range pages {
			purgedPages[index] = slices.DeleteFunc(slices.Clone(page), func(row mvcc.Row) bool { return isHot[string(row.Key)] })
		}
		_, maxLackingCount = findLackingRows(purgedPages, endKey)
	})
	return maxLackingCount, nil
}

// findLackingRows returns the rows below endKey that are not equal in all pages, and the most pages that lack one of them.
// Of two outcomes of a key it returns the later, which an archive pass is writing over the earlier.
func findLackingRows(pages [][]mvcc.Row, endKey []byte) (lacking []mvcc.Row, maxLackingCount int) {
	values := map[string][][]byte{}
	for _, page := range pages {
		for _, row := range page {
			if bytes.Compare(row.Key, endKey) < 0 {
				values[string(row.Key)] = append(values[string(row.Key)], row.Value)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		lackingCount := len(pages) - len(values[key])
		if distinct := slices.CompactFunc(values[key], bytes.Equal); lackingCount > 0 || len(distinct) > 1 {
			lacking = append(lacking, mvcc.Row{Key: []byte(key), Value: slices.MaxFunc(distinct, mvcc.CompareRequestRows)})
			maxLackingCount = max(maxLackingCount, lackingCount)
		}
	}
	return lacking, maxLackingCount
}

// writeRows stores rows, which have ascending hot keys, on all replicas of their cold ranges.
func (r *repairer) writeRows(next *head, rows []mvcc.Row) error {
	next.RestoredRowCount += uint64(len(rows))
	for len(rows) > 0 {
		startKey := keyspace.AppendArchiveKey(nil, rows[0].Key)
		storedEndKey, err := r.executeOperation(protocol.KindWrite, mvcc.AppendArchiveRows(nil, startKey, getEndKey(), 0, rows))
		if err != nil {
			return fmt.Errorf("write row_count=%d to the cold range of key=%x: %w", len(rows), startKey, err)
		}
		rows = slices.DeleteFunc(rows, func(row mvcc.Row) bool { return bytes.Compare(row.Key, keyspace.GetHotKey(storedEndKey)) < 0 })
	}
	return nil
}
