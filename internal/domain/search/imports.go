package search

import (
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
)

// maxImportSpanCount bounds the head. Beyond it the two oldest spans are joined.
const maxImportSpanCount = 64

// importBatchSize is the largest number of records in one call of extendImports.
const importBatchSize = 16384

// importSpan is the timestamps in [Start, End).
type importSpan struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// importSpans has the timestamps at which an imported transfer had been posted by its original ledger, but had not committed in this one.
// Totals count a posting from its commit, so they differ from the statements there.
type importSpans struct {
	// RecordCount is the number of records that Spans covers. It is below that of its head if an earlier release has written a head.
	RecordCount uint64 `json:"record_count"`
	// Spans is ascending, and its elements are disjoint.
	Spans []importSpan `json:"spans,omitempty"`
}

func (s importSpans) cloneSpans() importSpans {
	return importSpans{s.RecordCount, slices.Clone(s.Spans)}
}

// addRecord takes the record with the index RecordCount.
func (s *importSpans) addRecord(leaf *evidence.Leaf) {
	if s.RecordCount++; leaf.Transfer.OriginalTime == "" {
		return
	}
	originalTime, _ := time.Parse(time.RFC3339, leaf.Transfer.OriginalTime) // A malformed time counts as the earliest.
	added := importSpan{ledger.ConvertTime(originalTime), leaf.CommitTimestamp}
	if added.Start >= added.End {
		return
	}
	for len(s.Spans) > 0 && s.Spans[len(s.Spans)-1].End >= added.Start {
		added.Start, s.Spans = min(added.Start, s.Spans[len(s.Spans)-1].Start), s.Spans[:len(s.Spans)-1]
	}
	if s.Spans = append(s.Spans, added); len(s.Spans) > maxImportSpanCount {
		s.Spans[1].Start = s.Spans[0].Start
		s.Spans = s.Spans[1:]
	}
}

// classifyImports tells whether the totals at timestamp have all imported transfers whose original time is up to it.
func (h *Head) classifyImports(timestamp uint64) kaldenv1.TrialBalance_ImportedHistory {
	switch {
	case slices.ContainsFunc(h.Imports.Spans, func(span importSpan) bool { return span.Start <= timestamp && timestamp < span.End }):
		return kaldenv1.TrialBalance_INCOMPLETE
	case h.Imports.RecordCount < h.RecordCount && timestamp < h.Timestamp:
		return kaldenv1.TrialBalance_IMPORTED_HISTORY_UNSPECIFIED
	}
	return kaldenv1.TrialBalance_COMPLETE
}

// extendImports reads one batch of the records that an earlier release has indexed, and stores the head.
func (s *store) extendImports(head Head, release sealer.Release) error {
	excerpt, err := s.options.Sealer.ReadExcerpt(s.task, sealer.Paced, release, head.Imports.RecordCount, min(head.Imports.RecordCount+importBatchSize, head.RecordCount), s.deadline)
	if err != nil {
		return err
	}
	head.Imports = head.Imports.cloneSpans()
	if s.task.RunBlocking(func() { err = excerpt.VisitRecords(head.Imports.addRecord) }); err != nil {
		return err
	}
	return s.writeHead(head)
}
