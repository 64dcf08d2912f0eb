package search

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// scanPage reads from one range, and waits while that is behind head.
func (s *store) scanPage(head Head, scan txn.IndexScan) (txn.IndexPage, error) {
	const retryDelay = 20 * time.Millisecond
	for ; ; s.task.Sleep(retryDelay) {
		page, err := callClient(s, (*txn.Client).ScanIndex, scan)
		count := head.countRecords(&page.Range)
		if err != nil || count >= head.RecordCount {
			return page, err
		}
		if s.options.Loop.Now()+2*retryDelay >= s.deadline {
			return txn.IndexPage{}, fmt.Errorf("%w: a range of the search index has record_count=%d, expected %d; it is being rebuilt", txn.ErrUnavailable, count, head.RecordCount)
		}
	}
}

// scanRows visits up to scan.RowLimit rows, and returns the highest position of their ranges.
func (s *store) scanRows(head Head, scan txn.IndexScan, visit func(row mvcc.Row)) (recordCount uint64, _ error) {
	for len(scan.StartName) > 0 && scan.RowLimit > 0 {
		page, err := s.scanPage(head, scan)
		if err != nil {
			return 0, err
		}
		for _, row := range page.Rows {
			visit(row)
		}
		recordCount, scan.StartName, scan.RowLimit = max(recordCount, page.Range.RecordCount), page.NextName, scan.RowLimit-len(page.Rows)
	}
	return recordCount, nil
}

// listQuery selects a page of a list. undoPrefix is nil if the list only grows. No member or timestamp starts with 0xff.
type listQuery struct {
	prefix, undoPrefix []byte
	timestamp          uint64
	afterMember        string
	pageSize           int
}

// listCandidates returns every member that the list had at the timestamp of query, with its value then, from after afterMember up to
// lastMember, which is empty at the end of the list. It can also return members that the list had only later.
func (s *store) listCandidates(head Head, query *listQuery) (candidates []mvcc.Row, lastMember string, err error) {
	if head.RecordCount == 0 { // The ranges may still have the rows of the previous generation.
		return nil, "", nil
	}
	values := map[string][]byte{}
	scan := txn.IndexScan{StartName: slices.Concat(query.prefix, []byte(query.afterMember), []byte{0}), EndName: slices.Concat(query.prefix, []byte{0xff}), RowLimit: query.pageSize + 1}
	// The undo log must have every change that the list has shown.
	head.RecordCount, err = s.scanRows(head, scan, func(row mvcc.Row) { values[string(row.Key[len(query.prefix):])] = row.Value })
	if err == nil && query.undoPrefix != nil {
		err = s.undoChanges(head, query, values)
	}
	for index, member := range slices.Sorted(maps.Keys(values)) {
		if index == query.pageSize {
			return candidates, string(candidates[index-1].Key), err
		}
		candidates = append(candidates, mvcc.Row{Key: []byte(member), Value: values[member]})
	}
	return candidates, "", err
}

// maxUndoRowCount is the number of later changes of its list at which a page token expires.
const maxUndoRowCount = 100_000

func (s *store) undoChanges(head Head, query *listQuery, values map[string][]byte) error {
	var changes [][]byte
	scan := txn.IndexScan{StartName: codec.AppendUint64(slices.Clone(query.undoPrefix), query.timestamp+1), EndName: slices.Concat(query.undoPrefix, []byte{0xff}), RowLimit: maxUndoRowCount}
	_, err := s.scanRows(head, scan, func(row mvcc.Row) { changes = append(changes, row.Value) })
	if len(changes) == maxUndoRowCount {
		return status.Errorf(codes.FailedPrecondition, "the list has had %d or more changes since timestamp=%d; start again without page_token", maxUndoRowCount, query.timestamp)
	}
	for _, change := range slices.Backward(changes) {
		reader := codec.NewReader(change)
		if member := string(reader.ReadBytes()); member > query.afterMember {
			values[member] = reader.ReadRest()
		}
		err = cmp.Or(err, reader.Err())
	}
	return err
}
