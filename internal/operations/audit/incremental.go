package audit

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/kalden/kalden/evidence/logreader"
)

// IncrementalOptions configures RunIncremental.
type IncrementalOptions struct {
	Options
	// StatePath is the file in which one audit leaves its result for the next.
	StatePath string
	// CycleLength is the most audits that it takes to check all history again, from 1 to 256.
	CycleLength int
}

// Progress tells how far the incremental audits have come.
type Progress struct {
	// PreviousTimestamp is the snapshot of the last audit that passed. It is zero in an audit that checks everything, as the first does.
	PreviousTimestamp uint64 `json:"previous_timestamp,string"`
	// OldRowCount counts the records and rows of this audit's share of all history.
	OldRowCount uint64 `json:"old_row_count"`
	// CyclePercent is the share of all history that the current cycle has checked, and RemainingAuditCount the audits that it still needs.
	CyclePercent        float64 `json:"cycle_percent"`
	RemainingAuditCount int     `json:"remaining_audit_count"`
	// CoveredTimestamp is a snapshot at or after which all history was last checked.
	CoveredTimestamp uint64 `json:"covered_timestamp,string"`
}

// incrementalAuditor advances its state to the checkpoint.
type incrementalAuditor struct {
	*auditor
	*state
	// shareSize is the number of segments that one audit checks.
	shareSize int
}

// RunIncremental checks all accounts, the records since the last audit with their rows, and the next share of all history. The
// counts of the report omit that share. It changes the state only if it passes, so a problem is reported until it is repaired.
func RunIncremental(ctx context.Context, options IncrementalOptions) (*Report, error) {
	if options.CycleLength < 1 || options.CycleLength > segmentCount {
		return nil, fmt.Errorf("cycle_length=%d must be from 1 to %d", options.CycleLength, segmentCount)
	}
	a, err := openIncrementalAuditor(options)
	if err != nil {
		return nil, err
	}
	report := a.newReport()
	if report.Incremental = (&Progress{CoveredTimestamp: a.CoveredTimestamp}); a.Index != nil {
		report.Incremental.PreviousTimestamp = a.Timestamp
	}
	if err = a.checkLedger(ctx, report); errors.Is(err, errSealedRecordLost) || errors.Is(err, logreader.ErrMismatch) {
		report.addProblem("%v", err)
	} else if err != nil {
		return nil, err
	}
	if report.IsConsistent = len(report.Problems) == 0; !report.IsConsistent {
		return report, nil
	}
	a.finishAudit(report.Incremental)
	return report, a.writeToFile(options.StatePath)
}

func openIncrementalAuditor(options IncrementalOptions) (a *incrementalAuditor, err error) {
	a = &incrementalAuditor{shareSize: (segmentCount + options.CycleLength - 1) / options.CycleLength}
	if a.auditor, err = newAuditor(options.Options); err != nil {
		return nil, err
	}
	if a.state, err = readState(options.StatePath); err != nil {
		return nil, err
	}
	return a, a.writeToFile(options.StatePath) // A path that cannot be written must fail before the long work.
}

// checkLedger makes all checks.
func (a *incrementalAuditor) checkLedger(ctx context.Context, report *Report) (err error) {
	steps := []func(context.Context, *Report) error{a.checkNewRecords, a.checkNewCopies, a.checkAccounts, a.checkShare, a.checkIndex, a.checkHistory}
	if a.Index == nil {
		steps = []func(context.Context, *Report) error{a.checkEverything}
	}
	reader := a.newLogReader()
	if reader.Cursor = a.Cursor; a.Timestamp > a.checkpoint.Timestamp || a.Cursor.Size > a.checkpoint.TreeSize {
		err = logreader.ErrMismatch
	} else if a.Timestamp != 0 {
		err = reader.VisitLeaves(ctx, a.Cursor.Size, nil)
	}
	if errors.Is(err, logreader.ErrMismatch) {
		report.addProblem("the log does not extend the %d records that the last audit saw at timestamp=%d: it was rewritten or restored, or the state is that of another ledger",
			a.Cursor.Size, a.Timestamp)
		return nil
	}
	for index := 0; index < len(steps) && err == nil; index++ {
		err = steps[index](ctx, report)
	}
	if err == nil {
		err = reader.SeekIndex(ctx, a.checkpoint.TreeSize)
	}
	a.Cursor, a.Timestamp = reader.Cursor, a.checkpoint.Timestamp
	return err
}

// checkEverything makes a full audit. If that passes, the stored rows are those of the log, so they yield the sums.
func (a *incrementalAuditor) checkEverything(ctx context.Context, report *Report) error {
	a.Sums, a.Index, a.observePage = factSums{HashKey: rand.Text()}, &indexSums{}, a.sumPage
	a.observeFact = func(observed fact, weight int) {
		if observed.isPermanent() && weight == storedWeight {
			a.Sums.addFact(observed, 1)
		}
	}
	if err := a.compareEverything(ctx, report); err != nil {
		return err
	}
	a.IsIndexDue, a.IsHistoryDue = report.IndexError != "", false
	a.Cycle = cycle{StartTimestamp: a.checkpoint.Timestamp, NextSegment: segmentCount, RangeCount: report.RangeCount}
	if err := a.sumAccounts(ctx, &Report{}, &a.Sums); err != nil {
		return err
	}
	return a.scanNewCopies(ctx, nil)
}

// finishAudit begins the next cycle after the last share.
func (a *incrementalAuditor) finishAudit(progress *Progress) {
	progress.CyclePercent = float64(100*a.Cycle.NextSegment) / segmentCount
	if progress.RemainingAuditCount = (segmentCount - a.Cycle.NextSegment + a.shareSize - 1) / a.shareSize; progress.RemainingAuditCount == 0 {
		a.CoveredTimestamp, progress.CoveredTimestamp = a.Cycle.StartTimestamp, a.Cycle.StartTimestamp
		a.Cycle = cycle{StartTimestamp: a.Timestamp, TreeSize: a.Cursor.Size, ExpectedRangeCount: a.Cycle.RangeCount}
	}
}
