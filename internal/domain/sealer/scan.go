package sealer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// One page per round trip cannot keep up with a busy tail, but concurrent pages delay the transfers
	// that share their links. Concurrency therefore grows with the backlog, and at fullConcurrencyBacklog
	// reaches maxPagesPerTail or, over all tails, maxPageCount.
	maxPagesPerTail        = 8
	maxPageCount           = 192
	fullConcurrencyBacklog = time.Second
	// pageSpacing, the time of a page at 1 Gbit/s, separates a round's first requests, so that their
	// results do not queue on the gateway's link. It describes a network, so it is not scaled.
	pageSpacing = time.Millisecond
	// targetRowCount is the expected number of rows of one tail in an interval. It leaves room in the page for a rising rate.
	targetRowCount = mvcc.MaxScannedRowCount * 3 / 4
	// minIntervalCount intervals fit in a full round.
	minIntervalCount = 8
	// A round requests no page after maxScanDuration, before scaling. A round that took longer than
	// takeoverDelay would make every standby scan the same records, and slow each other down.
	maxScanDuration = takeoverDelay / 2
)

// roundScan reads the unsealed leaves that started from nextTimestamp to maxTimestamp, or those of a
// prefix of that time. It divides the time into consecutive intervals of about one page per tail, and
// reads several at once. Start timestamps choose tails evenly, so all tails share the intervals.
type roundScan struct {
	sealer *Sealer
	// nextTimestamp is the start of the next interval.
	nextTimestamp, maxTimestamp uint64
	// sealedTimestamp, which is below maxTimestamp, is the timestamp of the head that the round extends.
	sealedTimestamp uint64
	// endTime is the loop time after which the round is full. If it is zero, the round ends as early as it can.
	endTime time.Duration

	intervals []*scannedInterval
	leafCount int
	err       error
}

type scannedInterval struct {
	minTimestamp, maxTimestamp uint64
	// bound is the start timestamp up to which pages has the leaves of every tail.
	bound uint64
	pages [][]txn.Leaf
}

// scanResult has every unsealed leaf of a roundScan that started by bound, and possibly later ones.
type scanResult struct {
	pages [][]txn.Leaf
	// bound is above the sealedTimestamp of the scan, and at most its maxTimestamp.
	bound, maxTimestamp uint64
}

// runConcurrently runs body as one task for each index in [0, count), and waits for all.
func (s *Sealer) runConcurrently(task *eventloop.Task, count int, body func(task *eventloop.Task, index int)) {
	task.Wait(func(done func()) {
		remainingCount := count
		for index := range count {
			eventloop.Spawn(s.options.Loop, func(childTask *eventloop.Task) {
				body(childTask, index)
				if remainingCount--; remainingCount == 0 {
					s.options.Loop.Post(done)
				}
			})
		}
	})
}

// scanTails closes the ranges that it reads up to maxTimestamp, so its result can never change.
func (r *roundScan) scanTails(task *eventloop.Task) (scanResult, error) {
	r.sealer.runConcurrently(task, r.chooseConcurrency(), func(task *eventloop.Task, index int) {
		if index > 0 && r.hasNextInterval() {
			task.Sleep(time.Duration(index*r.countTails()) * pageSpacing)
		}
		for r.hasNextInterval() {
			r.scanNextInterval(task)
		}
	})
	result := scanResult{maxTimestamp: r.maxTimestamp}
	for _, interval := range r.intervals {
		result.pages, result.bound = append(result.pages, interval.pages...), interval.bound
		// The intervals after an incomplete one leave a gap, so the next round reads them again.
		if interval.bound < interval.maxTimestamp {
			break
		}
	}
	return result, r.err
}

// countTails returns the number of tails that hold the new records of the round.
func (r *roundScan) countTails() int {
	return r.sealer.options.Transactions.CountTails(r.sealedTimestamp, r.maxTimestamp)
}

func (r *roundScan) hasNextInterval() bool {
	return r.nextTimestamp <= r.maxTimestamp && r.shouldRead(r.nextTimestamp)
}

// chooseConcurrency returns the number of intervals to read at once, which is at least 1.
func (r *roundScan) chooseConcurrency() int {
	limit := min(maxPagesPerTail, maxPageCount/float64(r.countTails()))
	return int(math.Ceil(limit * min(1, float64(r.maxTimestamp-r.sealedTimestamp)/float64(fullConcurrencyBacklog))))
}

// shouldRead reports whether to request a page that starts at timestamp. A full round reads on until
// it has passed sealedTimestamp, because the timestamps of heads must increase.
func (r *roundScan) shouldRead(timestamp uint64) bool {
	options := &r.sealer.options
	isFull := r.leafCount >= options.MaxRoundSize || options.Loop.Now() >= r.endTime
	return r.err == nil && (!isFull || timestamp <= r.sealedTimestamp+1)
}

func (r *roundScan) scanNextInterval(task *eventloop.Task) {
	length := min(r.maxTimestamp-r.nextTimestamp, cmp.Or(r.sealer.intervalLength, math.MaxUint64))
	interval := &scannedInterval{minTimestamp: r.nextTimestamp, maxTimestamp: r.nextTimestamp + length, bound: r.nextTimestamp + length}
	r.intervals, r.nextTimestamp = append(r.intervals, interval), interval.maxTimestamp+1
	tailCount := r.sealer.options.Transactions.CountTails(interval.minTimestamp, interval.maxTimestamp)
	r.sealer.runConcurrently(task, tailCount, func(task *eventloop.Task, tailIndex int) {
		tailBound := r.scanTail(task, interval, byte(tailIndex))
		interval.bound = min(interval.bound, tailBound)
	})
}

// scanTail adds at least one page of a tail to interval, and returns the start timestamp that it has reached.
func (r *roundScan) scanTail(task *eventloop.Task, interval *scannedInterval, tailIndex byte) (bound uint64) {
	s := r.sealer
	query := txn.EvidenceQuery{TailIndex: tailIndex, MinTimestamp: interval.minTimestamp, MaxTimestamp: interval.maxTimestamp, CloseTimestamp: r.maxTimestamp}
	for {
		page, err := eventloop.Await(task, func(done func(txn.EvidencePage, error)) {
			s.options.Transactions.ScanEvidence(query, s.getDeadline(), done)
		})
		if err != nil {
			r.err = cmp.Or(r.err, fmt.Errorf("scan evidence tail %d up to timestamp %d: %w", tailIndex, query.MaxTimestamp, err))
			return 0
		}
		leaves := slices.DeleteFunc(page.Leaves, func(leaf txn.Leaf) bool { return leaf.CommitTimestamp <= r.sealedTimestamp })
		interval.pages, r.leafCount = append(interval.pages, leaves), r.leafCount+len(leaves)
		if bound = query.MaxTimestamp; page.Next != nil {
			bound = max(page.Next.MinTimestamp, 1) - 1
		}
		// The last page of a round can be too short to show the density of rows.
		if bound < r.maxTimestamp {
			s.intervalLength = s.estimateIntervalLength(bound+1-query.MinTimestamp, page.ScannedRowCount)
		}
		if page.Next == nil || !r.shouldRead(bound+1) {
			return bound
		}
		query = *page.Next
	}
}

// estimateIntervalLength returns the time in which a tail gets the rows of one interval, if it got rowCount in pageLength.
func (s *Sealer) estimateIntervalLength(pageLength uint64, rowCount int) uint64 {
	intervalRowCount := min(targetRowCount, s.options.MaxRoundSize/minIntervalCount)
	return min(pageLength, math.MaxUint64/targetRowCount) * uint64(intervalRowCount) / uint64(max(rowCount, 1))
}
