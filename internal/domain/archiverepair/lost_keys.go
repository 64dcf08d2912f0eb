package archiverepair

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// cancelLostKeys writes mvcc.NewLostRequestRow for each prefix in one page of the key indexes that no request row has, and advances
// next.Cursor. All outcomes of the evidence table have their rows by then, so such a key has a cancellation or refusal of storage format 1.
func (r *repairer) cancelLostKeys(next *head) error {
	uncommittedFrom, err := r.ReadUncommittedFrom(r.task, r.deadline)
	if err != nil {
		return fmt.Errorf("read the head of the log: %w", err)
	}
	if uncommittedFrom <= 1 {
		next.Cursor = nil
		return nil
	}
	startKey := next.Cursor
	if startKey == nil {
		startKey = keyspace.TableRequest.GetStartKey()
	}
	// A row precedes its prefix in an index, so the indexes are read first.
	prefixes, endKey, err := r.readIndexedPrefixes(startKey)
	if err != nil {
		return err
	}
	timestamp, err := r.getTimestamp()
	if err != nil {
		return err
	}
	for scan := (&txn.Scan{StartKey: startKey, EndKey: endKey, Timestamp: timestamp}); scan != nil && len(prefixes) > 0; {
		page, err := eventloop.Await(r.task, func(done func(txn.Page[txn.UncommittedRequest], error)) {
			r.Transactions.GetBackgroundClient().ScanStoredRequests(*scan, r.Loop.Now()+r.Timing.Apply(stepTimeout), done)
		})
		if err != nil {
			return fmt.Errorf("scan the request rows from key=%x: %w", scan.StartKey, err)
		}
		for _, row := range page.Items {
			delete(prefixes, keyindex.GetPrefix(keyspace.AppendRequestKey(nil, row.Digest)))
		}
		scan = page.Next
	}
	var rows []mvcc.Row
	for _, prefix := range slices.Sorted(maps.Keys(prefixes)) {
		rows = append(rows, mvcc.NewLostRequestRow(prefix))
	}
	r.deadline, next.LostKeyCount = r.Loop.Now()+r.Timing.Apply(stepTimeout), next.LostKeyCount+uint64(len(rows))
	if err := r.writeRows(next, rows); err != nil {
		return err
	}
	if next.Cursor = endKey; keyspace.GetTable(endKey) != keyspace.TableRequest {
		next.Cursor = nil
	}
	return nil
}

// readIndexedPrefixes returns the prefixes of the keys in [startKey, endKey) that the key index of any replica has.
func (r *repairer) readIndexedPrefixes(startKey []byte) (prefixes map[uint64]bool, endKey []byte, _ error) {
	descriptor, err := r.describeRange(startKey)
	if err != nil {
		return nil, nil, err
	}
	prefixes, endKey = map[uint64]bool{}, descriptor.EndKey
	for _, member := range descriptor.Replicas {
		page, err := eventloop.Await(r.task, func(done func(txn.KeyIndexPage, error)) {
			txn.ReadKeyIndex(r.Router.NewReplicaSender(member.Address), r.getReplicaDeadline(), startKey, done)
		})
		if err != nil {
			return nil, nil, fmt.Errorf("read the key index at address=%s: %w", member.Address, err)
		}
		endKey = slices.MinFunc([][]byte{endKey, page.EndKey}, bytes.Compare)
		r.task.RunBlocking(func() {
			for _, prefix := range page.Prefixes {
				prefixes[prefix] = true
			}
		})
	}
	// A prefix that a boundary divides can have its row on the other side.
	endPrefix := keyindex.GetPrefix(endKey)
	maps.DeleteFunc(prefixes, func(prefix uint64, _ bool) bool { return prefix >= endPrefix })
	if prefix := keyindex.GetPrefix(startKey); bytes.Compare(keyindex.GetLowestKey(prefix), startKey) < 0 {
		delete(prefixes, prefix)
	}
	return prefixes, endKey, nil
}
