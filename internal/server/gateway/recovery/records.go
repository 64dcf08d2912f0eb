package recovery

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// maxIntervalRowCount bounds the records that are sorted in memory.
const maxIntervalRowCount = 1 << 18

var errIntervalTooLong = errors.New("the interval has too many rows")

// interval holds the start timestamps in [minTimestamp, bound].
type interval struct {
	minTimestamp, bound uint64
	// Of the attempts that started by historyBound, the interval has only earlyRecords.
	historyBound uint64
	earlyRecords []mvcc.Evidence
}

// narrowTo returns the part of i from minTimestamp to bound.
func (i interval) narrowTo(minTimestamp, bound uint64) interval {
	i.minTimestamp, i.bound = minTimestamp, bound
	return i
}

// visitRecords passes the records of the interval and those of added to visit, in commit order and outside the loop.
// It calls finishBatch, which may be nil, on the loop in between. As in sealing, a record that commits after the part of the interval in
// which it started waits for a later one.
func (c *rangeClient) visitRecords(visited interval, added []mvcc.Evidence, visit func(*mvcc.Evidence) error, finishBatch func() error) (err error) {
	const batchBytes = 64 << 10
	pending := added
	for minTimestamp, length := visited.minTimestamp, uint64(time.Second); err == nil && minTimestamp <= visited.bound; {
		maxTimestamp := minTimestamp + min(length, visited.bound-minTimestamp)
		records, rowCount, scanErr := c.readInterval(visited.narrowTo(minTimestamp, maxTimestamp))
		if errors.Is(scanErr, errIntervalTooLong) {
			length /= 8
			continue
		}
		if err = scanErr; rowCount < maxIntervalRowCount/4 {
			length = min(2*length+1, math.MaxInt64)
		}
		pending, minTimestamp = append(pending, records...), maxTimestamp+1
		c.task.RunBlocking(func() {
			slices.SortFunc(pending, func(first, second mvcc.Evidence) int {
				return cmp.Compare(first.CommitTimestamp, second.CommitTimestamp)
			})
		})
		hasNext := func() bool {
			return err == nil && len(pending) > 0 && (pending[0].CommitTimestamp <= maxTimestamp || maxTimestamp == visited.bound)
		}
		for hasNext() {
			c.task.RunBlocking(func() {
				for byteCount := 0; byteCount < batchBytes && hasNext(); pending = pending[1:] {
					err, byteCount = visit(&pending[0]), byteCount+len(pending[0].Value)
				}
			})
			if err == nil && finishBatch != nil {
				err = finishBatch()
			}
		}
	}
	return err
}

// visitParsedRecords is visitRecords without batches. The record is valid only during visit.
func (c *rangeClient) visitParsedRecords(visited interval, added []mvcc.Evidence, visit func(record *evidence.Record, commitTimestamp uint64)) error {
	return c.visitRecords(visited, added, func(row *mvcc.Evidence) error {
		_, record, err := evidence.ParseStored(row.Value)
		if err == nil {
			visit(&record, row.CommitTimestamp)
		}
		return err
	}, nil)
}

func (c *rangeClient) readInterval(visited interval) (records []mvcc.Evidence, rowCount int, err error) {
	err = c.scanInterval(visited, func(rows []mvcc.AttemptRow) error {
		if rowCount += len(rows); rowCount > maxIntervalRowCount {
			return errIntervalTooLong
		}
		for _, row := range rows {
			if row.Committed != nil {
				records = append(records, *row.Committed)
			}
		}
		return nil
	})
	return records, rowCount, err
}
