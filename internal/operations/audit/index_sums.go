package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// indexSums stands for the facts of the search index, as factSums does for those of the tables.
type indexSums struct {
	// Rows omits the STATUS rows, which are compared with the accounts.
	Rows   uint64 `json:"rows,string"`
	Totals uint64 `json:"totals,string"`
	// SideTotals ignores classes and currencies, because an index with more pairs than maxOwnTotalCount merges some.
	SideTotals uint64 `json:"side_totals,string"`
}

// addFact is safe for concurrent use.
func (s *indexSums) addFact(hashKey string, added fact, weight int) {
	sum := &s.Rows
	if added.kind == factIndexTotal {
		sum = &s.Totals
		atomic.AddUint64(&s.SideTotals, computeTerm(hashKey, &fact{kind: added.kind, side: added.side, position: added.position}, weight))
	}
	atomic.AddUint64(sum, computeTerm(hashKey, &added, weight))
}

// sumPage adds what page implies for the open holds and the search index to the state. It is safe for concurrent use.
func (a *incrementalAuditor) sumPage(page logreader.Page) error {
	unchanged := &indexTable{isScanned: true, totalsEnd: math.MaxUint64}
	indexed := unchanged.beginPage(page, func(expected fact, weight int) { a.Index.addFact(a.Sums.HashKey, expected, weight) })
	defer indexed.expectTotals()
	return visitRecords(page, &Report{}, func(leaf *evidence.Leaf, effects []evidence.Effect) error {
		a.Sums.addHoldRecord(leaf, effects)
		return indexed.expectRecord(leaf)
	})
}

// checkIndex compares the whole search index in the last audit of a cycle, because its scan has no segments,
// and in each later one until that has been possible. It must follow checkNewRecords and checkShare.
func (a *incrementalAuditor) checkIndex(ctx context.Context, report *Report) (err error) {
	if a.IsIndexDue = a.IsIndexDue || a.Cycle.NextSegment == segmentCount; !a.IsIndexDue {
		return nil
	}
	if a.index.scratchTable, err = openScratchTable(a.checkpoint.TreeSize); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, a.index.deleteTable()) }()
	difference := *a.Index
	visit := func(visited fact, weight int) { difference.addFact(a.Sums.HashKey, visited, weight) }
	if err = a.scanIndex(ctx, report, visit); err == nil && a.index.isScanned {
		err = a.visitReplacedHoldRows(ctx, report, visit)
	}
	if err != nil {
		return fmt.Errorf("read the search index: %w", err)
	}
	if a.IsIndexDue = !a.index.isScanned; a.IsIndexDue {
		return nil
	}
	err = a.scanAccounts(ctx, a.listWholeScans(), &Report{}, func(fact, int) {}, func(account *kaldenv1.AuditAccount) error { return a.index.expectStatus(account, visit) })
	if err != nil {
		return fmt.Errorf("read accounts: %w", err)
	}
	const remedy = "are not those that the log implies; an audit without --incremental names the difference, and `kalden search rebuild` repairs it"
	if difference.Rows != 0 {
		report.addProblem("search index: the rows " + remedy)
	}
	if a.IsIndexDue = report.IndexError != ""; !a.IsIndexDue && (difference.SideTotals != 0 || a.index.listedPairs == nil && difference.Totals != 0) {
		report.addProblem("search index: the totals " + remedy)
	}
	return nil
}

// visitReplacedHoldRows visits the HOLD rows of the snapshot that scanIndex has omitted because of a later change.
func (a *auditor) visitReplacedHoldRows(ctx context.Context, report *Report, visit func(fact, int)) error {
	if !a.index.hasLaterHoldChange {
		return nil
	}
	replacedHolds, err := a.readReplacedHolds(ctx, report)
	for _, replaced := range replacedHolds {
		row := newHoldRow(replaced.DebitAccountId, replaced.RecordId, replaced.TransferId)
		isChanged, readErr := a.index.hasChange(getChangeKey(row))
		if err = cmp.Or(err, readErr); isChanged {
			visit(newIndexFact(row), storedWeight)
		}
	}
	return err
}
