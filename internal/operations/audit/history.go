package audit

import (
	"context"
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// countHistoryRecords finds the records that `kalden restore-history` has stored, and that the log does not name. scanLog reads all others.
func (a *auditor) countHistoryRecords(ctx context.Context, report *Report) error {
	var storedCount, expectedCount uint64
	err := readSegments(ctx, a, a.listWholeScans(), a.Client.CountHistoryRecords, func(ctx context.Context, _ int, page *kaldenv1.CountHistoryRecordsResponse) error {
		return a.visitPage(ctx, int(page.RecordCount), func() { storedCount, expectedCount = storedCount+page.RecordCount, page.SnapshotTreeSize })
	})
	switch {
	case err != nil:
		return fmt.Errorf("count the records of the history: %w", err)
	case storedCount != expectedCount:
		report.addProblem("the evidence table has %d records up to the snapshot from which the cluster was restored, but the log has %d", storedCount, expectedCount)
	}
	return nil
}

// checkHistory counts the history in the last audit of a cycle, and in each later one until a count has succeeded.
func (a *incrementalAuditor) checkHistory(ctx context.Context, report *Report) error {
	if !a.IsHistoryDue && a.Cycle.NextSegment != segmentCount {
		return nil
	}
	err := a.countHistoryRecords(ctx, report)
	a.IsHistoryDue = err != nil
	return err
}
