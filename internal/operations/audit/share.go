package audit

import (
	"context"
	"errors"
	"math"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/logreader"
)

// listShareScans divides the segments in [startSegment, endSegment) among the concurrent readers.
func (a *auditor) listShareScans(startSegment, endSegment int) (scans []*kaldenv1.AuditScanRequest) {
	partCount := (a.Concurrency + endSegment - startSegment - 1) / (endSegment - startSegment)
	for number := startSegment * partCount; number < endSegment*partCount; number++ {
		scans = append(scans, &kaldenv1.AuditScanRequest{
			Timestamp: a.checkpoint.Timestamp, SegmentCount: segmentCount, SegmentIndex: uint32(number / partCount),
			PartCount: uint32(partCount), PartIndex: uint32(number % partCount),
		})
	}
	return scans
}

// checkShare checks the next segments of the tables, and the same fraction of the records and of the ranges.
func (a *incrementalAuditor) checkShare(ctx context.Context, report *Report) error {
	startSegment, endSegment := a.Cycle.NextSegment, min(a.Cycle.NextSegment+a.shareSize, segmentCount)
	a.Cycle.NextSegment = endSegment
	var share Report
	if err := a.compareOldRows(ctx, startSegment, endSegment, &share); err != nil {
		return err
	}
	getIndex := func(segmentIndex int) uint64 { return a.Cycle.TreeSize * uint64(segmentIndex) / segmentCount }
	// The sums stand for the content of these records, so only their hashes are checked.
	if err := a.readLog(ctx, getIndex(startSegment), getIndex(endSegment), &share, func(context.Context, logreader.Page, *Report) error { return nil }); err != nil {
		return err
	}
	report.addProblems(&share)
	report.Incremental.OldRowCount = share.EntryCount + share.RequestCount + share.CellCount + getIndex(endSegment) - getIndex(startSegment)
	return a.compareReplicaShare(ctx, report)
}

func (a *incrementalAuditor) compareOldRows(ctx context.Context, startSegment, endSegment int, report *Report) error {
	stored, scans := &factSums{HashKey: a.Sums.HashKey}, a.listShareScans(startSegment, endSegment)
	visit := func(visited fact, _ int) {
		if visited.isPermanent() {
			stored.addFact(visited, 1)
		}
	}
	err := a.scanEntries(ctx, scans, report, visit, func(*kaldenv1.AuditEntry) error { return nil })
	if err == nil {
		err = a.scanRequestTable(ctx, scans, report, visit)
	}
	if err == nil {
		err = a.sumCells(ctx, scans, report, stored)
	}
	for segmentIndex := startSegment; segmentIndex < endSegment && err == nil; segmentIndex++ {
		for table := sumEntries; table < sumTableCount; table++ {
			err = errors.Join(err, a.compareSegment(ctx, report, stored, table, segmentIndex))
		}
	}
	return err
}

// compareReplicaShare leaves the ranges that have appeared during the cycle to its last audit.
func (a *incrementalAuditor) compareReplicaShare(ctx context.Context, report *Report) (err error) {
	rangeLimit := a.Cycle.ExpectedRangeCount*a.Cycle.NextSegment/segmentCount - a.Cycle.RangeCount
	if a.Cycle.NextSegment == segmentCount {
		rangeLimit = math.MaxInt
	}
	if isFinished := a.Cycle.RangeCount > 0 && len(a.Cycle.RangeToken) == 0; !isFinished && rangeLimit > 0 {
		a.Cycle.RangeToken, err = a.compareReplicas(ctx, a.Cycle.RangeToken, rangeLimit, report)
		a.Cycle.RangeCount += report.RangeCount
	}
	return err
}
