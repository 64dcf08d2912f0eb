package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
)

// requestScanInterval is the time between the scans of all requests that run beside the faults.
const requestScanInterval = 700 * time.Millisecond

// requestScan is the result of a complete scan of the request rows up to timestamp, as an audit reads them.
type requestScan struct {
	timestamp uint64
	rows      []txn.UncommittedRequest
}

func (r *run) startRequestScan(timeout time.Duration, done func(requestScan, error)) {
	r.runOperator(timeout, func(g *Gateway, admin placement.Client) {
		timestamp, err := eventloop.Await(admin.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(admin.Deadline, done) })
		scan := requestScan{timestamp: timestamp}
		for page := (txn.Page[txn.UncommittedRequest]{Next: &txn.Scan{Timestamp: timestamp}}); err == nil && page.Next != nil; {
			page, err = eventloop.Await(admin.Task, func(done func(txn.Page[txn.UncommittedRequest], error)) {
				g.Transactions.ScanStoredRequests(*page.Next, admin.Deadline, done)
			})
			scan.rows = append(scan.rows, page.Items...)
		}
		done(scan, err)
	})
}

// repeatRequestScans keeps the results of scans until the read-out begins.
func (r *run) repeatRequestScans() {
	if r.isReadingOut || r.scenario.Cluster.Archive.PeriodBytes == 0 {
		return
	}
	r.World.After(requestScanInterval, r.repeatRequestScans)
	r.startRequestScan(defaultCallTimeout, func(scan requestScan, err error) {
		if err == nil {
			r.requestScans = append(r.requestScans, scan)
		}
	})
}

// checkArchive requires that every frozen period is purged once the cluster is repaired, that a scan then
// has the requests of all sealedCount records, and that each earlier scan had the same rows up to its timestamp.
func (r *run) checkArchive(sealedCount int) error {
	if r.failure != nil {
		return nil
	}
	if !r.World.RunUntil(stageTimeout, func() bool { return r.getArchiveStatus().FrozenCount == 0 }) {
		return fmt.Errorf("range_count=%d still have a frozen period after timeout=%s", r.getArchiveStatus().FrozenCount, stageTimeout)
	}
	var final requestScan
	err := r.waitForCallback("scan requests", func(done func(error)) {
		r.startRequestScan(stageTimeout, func(scan requestScan, err error) {
			final = scan
			done(err)
		})
	})
	committed := slices.DeleteFunc(slices.Clone(final.rows), func(row txn.UncommittedRequest) bool { return row.State != mvcc.RequestCommitted })
	if err == nil && len(committed) != sealedCount {
		err = fmt.Errorf("a scan has committed_request_count=%d, but the log has record_count=%d", len(committed), sealedCount)
	}
	for _, scan := range r.requestScans {
		err = cmp.Or(err, scan.compareWith(final))
		r.counts["request_scan_compared"]++
	}
	for _, n := range r.Nodes {
		if n.opened != nil {
			r.counts["period_purged"] += int(n.opened.Archiver.GetStatistics().PurgeCount)
		}
	}
	return err
}

// compareWith omits cancellations, which can still be added below a timestamp that is not sealed.
func (s requestScan) compareWith(final requestScan) error {
	isOmitted := func(row txn.UncommittedRequest) bool {
		return row.State == mvcc.RequestCancelled || row.Timestamp > s.timestamp
	}
	actual, expected := slices.DeleteFunc(s.rows, isOmitted), slices.DeleteFunc(slices.Clone(final.rows), isOmitted)
	if slices.EqualFunc(actual, expected, func(first, second txn.UncommittedRequest) bool {
		return first.Digest == second.Digest && first.State == second.State && first.StartTimestamp == second.StartTimestamp &&
			first.Timestamp == second.Timestamp && bytes.Equal(first.Fingerprint, second.Fingerprint) && bytes.Equal(first.Reason, second.Reason)
	}) {
		return nil
	}
	return fmt.Errorf("a scan at timestamp=%d with row_count=%d differs from the final one with row_count=%d", s.timestamp, len(actual), len(expected))
}

// getArchiveStatus merges the latest checks of the running nodes.
func (c *Cluster) getArchiveStatus() (status archive.Status) {
	for _, n := range c.Nodes {
		if n.opened != nil {
			status.Merge(n.opened.Archiver.GetStatus())
		}
	}
	return status
}
