package txn

import (
	"bytes"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// IndexScan selects up to RowLimit rows of the search index with names in [StartName, EndName).
type IndexScan struct {
	StartName, EndName []byte
	RowLimit           int
}

// IndexPage is the part of an IndexScan that one range has answered.
type IndexPage struct {
	Range mvcc.IndexRange
	// Rows has names as keys. NextName is empty at the end of the scan.
	Rows     []mvcc.Row
	NextName []byte
}

// ScanIndex reads one page from the range that has scan.StartName.
func (c *RowStore) ScanIndex(scan IndexScan, deadline time.Duration, done func(IndexPage, error)) {
	key := keyspace.AppendIndexKey(nil, scan.StartName)
	c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendScanIndex(nil, key, keyspace.AppendIndexKey(nil, scan.EndName), scan.RowLimit), func(answer reply) {
		if answer.err != nil {
			done(IndexPage{}, answer.err)
			return
		}
		done(decodeIndexPage(bytes.Clone(answer.payload)))
	})
}

func decodeIndexPage(payload []byte) (page IndexPage, err error) {
	if page.Range, payload, err = mvcc.CutIndexRange(payload); err != nil {
		return page, err
	}
	nextKey, err := mvcc.DecodeRows(payload, func(key, row []byte) error {
		page.Rows = append(page.Rows, mvcc.Row{Key: keyspace.GetIndexName(key), Value: row})
		return nil
	})
	page.NextName = keyspace.GetIndexName(nextKey)
	return page, err
}

// WriteIndex executes results of mvcc.AppendWriteIndex concurrently. It yields the state of each range afterwards,
// whether or not that has accepted its write. After an error, any of them may have been applied.
func (c *RowStore) WriteIndex(operations [][]byte, deadline time.Duration, done func([]mvcc.IndexRange, error)) {
	gatherResults(len(operations), func(index int, done func(mvcc.IndexRange, error)) {
		c.sendOperation(protocol.KindWrite, deadline, mvcc.GetOperationKey(operations[index]), operations[index], func(answer reply) {
			if answer.err != nil {
				done(mvcc.IndexRange{}, answer.err)
				return
			}
			state, _, err := mvcc.CutIndexRange(bytes.Clone(answer.payload))
			done(state, err)
		})
	}, done)
}
