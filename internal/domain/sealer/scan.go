package sealer

import (
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// One page per round trip cannot keep up with a busy tail, and concurrent pages delay its writes.
	// A round therefore reads concurrentPageCount pages at once only while more than
	// concurrentScanBacklog of timestamps remain.
	concurrentPageCount   = 8
	concurrentScanBacklog = 400 * time.Millisecond
	// Intervals that together yield fewer records, about one page, are too short.
	minConcurrentRecordCount = 4096
	// A round requests no page after maxScanDuration, before scaling. A round that took longer than
	// takeoverDelay would make every standby scan the same records, and slow each other down.
	maxScanDuration = takeoverDelay / 2
)

// tailScan is the result of scanning an interval of one evidence tail.
type tailScan struct {
	records []pendingRecord
	// bound is the start timestamp up to which records is complete.
	bound uint64
	// pageSpan is the difference of the last and first start timestamps of the last page.
	pageSpan uint64
	err      error
}

// scanConcurrently returns the result of scan for each index in [0, count).
func (s *Sealer) scanConcurrently(task *eventloop.Task, count int, scan func(task *eventloop.Task, index int) tailScan) []tailScan {
	scans := make([]tailScan, count)
	task.Wait(func(done func()) {
		remainingCount := count
		for index := range scans {
			eventloop.Spawn(s.options.Loop, func(scanTask *eventloop.Task) {
				scans[index] = scan(scanTask, index)
				if remainingCount--; remainingCount == 0 {
					s.options.Loop.Post(done)
				}
			})
		}
	})
	return scans
}

func (s *Sealer) scanTails(task *eventloop.Task, head *Head, query txn.EvidenceQuery) []tailScan {
	return s.scanConcurrently(task, head.TailCount, func(tailTask *eventloop.Task, tailIndex int) tailScan {
		tailQuery := query
		tailQuery.TailIndex = byte(tailIndex)
		return s.scanTail(tailTask, head, tailQuery)
	})
}

// scanTail closes one tail, and hashes its records that committed after the head's timestamp.
func (s *Sealer) scanTail(task *eventloop.Task, head *Head, query txn.EvidenceQuery) (total tailScan) {
	endTime := s.options.Loop.Now()
	// A standby takes over with the first page, because others may be trying the same.
	if head.SealerID == s.sealerID {
		endTime += s.options.Timing.Apply(maxScanDuration)
	}
	for {
		intervals := divideQuery(query, total.pageSpan)
		scans := s.scanConcurrently(task, len(intervals), func(pageTask *eventloop.Task, index int) tailScan {
			return s.scanPage(pageTask, head, intervals[index])
		})
		// The pages after an incomplete interval leave a gap, so they are read again.
		recordCount := len(total.records)
		for index, scan := range scans {
			if scan.err != nil {
				return scan
			}
			total.records, total.bound = append(total.records, scan.records...), scan.bound
			if scan.bound < intervals[index].MaxTimestamp {
				total.pageSpan = scan.pageSpan
				break
			}
			if index == len(scans)-1 && len(total.records)-recordCount < minConcurrentRecordCount {
				total.pageSpan = 0
			}
		}
		isFull := len(total.records)*head.TailCount >= s.options.MaxRoundSize || s.options.Loop.Now() >= endTime
		if isFull && total.bound > head.Timestamp || total.bound >= query.MaxTimestamp {
			return total
		}
		query.MinTimestamp = total.bound + 1
	}
}

// divideQuery returns query, or consecutive intervals from its start that are each expected to fill
// half a page. pageSpan is zero if the density of records is unknown.
func divideQuery(query txn.EvidenceQuery, pageSpan uint64) (intervals []txn.EvidenceQuery) {
	if pageSpan == 0 || query.MaxTimestamp-query.MinTimestamp < uint64(concurrentScanBacklog) {
		return []txn.EvidenceQuery{query}
	}
	for len(intervals) < concurrentPageCount && query.MinTimestamp <= query.MaxTimestamp {
		interval := query
		interval.MaxTimestamp = min(query.MinTimestamp+pageSpan/2, query.MaxTimestamp)
		intervals, query.MinTimestamp = append(intervals, interval), interval.MaxTimestamp+1
	}
	return intervals
}

// scanPage reads and hashes the first page of query that has records.
func (s *Sealer) scanPage(task *eventloop.Task, head *Head, query txn.EvidenceQuery) tailScan {
	scan := tailScan{bound: query.MaxTimestamp}
	page := txn.EvidencePage{Next: &query}
	for page.Next != nil && len(page.Records) == 0 && scan.err == nil {
		next := *page.Next
		page, scan.err = eventloop.Await(task, func(done func(txn.EvidencePage, error)) {
			s.options.Transactions.ScanEvidence(next, s.getDeadline(), done)
		})
	}
	if scan.err != nil || len(page.Records) == 0 {
		return scan
	}
	task.RunBlocking(func() { scan.records = hashPendingRecords(page.Records, head.Timestamp) })
	if page.Next != nil {
		scan.bound = page.Records[len(page.Records)-1].StartTimestamp
		scan.pageSpan = scan.bound - page.Records[0].StartTimestamp
	}
	return scan
}
