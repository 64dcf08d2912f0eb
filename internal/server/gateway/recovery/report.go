package recovery

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

const (
	// maxListedCount bounds the list of missing records.
	maxListedCount = 10_000
	// maxListBytes bounds the lists in one response, apart from their last element.
	maxListBytes  = 3 << 20
	lossHashBytes = 6
	lossBoundBase = 36
)

var outcomesByState = map[mvcc.RequestState]kaldenv1.Outcome{
	mvcc.RequestCommitted: kaldenv1.Outcome_COMMITTED, mvcc.RequestRefused: kaldenv1.Outcome_REFUSED, mvcc.RequestCancelled: kaldenv1.Outcome_CANCELLED,
}

// reportBuilder describes a plan to the operator. It performs no I/O.
type reportBuilder struct {
	ranges  rangeSet
	scope   replayScope
	plan    *decision.Plan
	missing missingRecords
}

func describeAttempt(a *decision.Verdict) *kaldenv1.UnestablishedTransfer {
	described := &kaldenv1.UnestablishedTransfer{TransferId: a.StartTimestamp, AccountAmounts: map[string]int64{}}
	if a.Digest != (mvcc.Digest{}) {
		described.RequestDigest = a.Digest[:]
	}
	if a.Outcome.State == mvcc.RequestCommitted {
		described.CommitTimestamp = a.Outcome.Timestamp
	}
	if _, record, err := evidence.ParseStored(a.Stored); err == nil {
		described.Caller = record.Caller
		for _, posting := range record.Transfer.Postings {
			described.Postings = append(described.Postings, &kaldenv1.Posting{
				DebitAccountId: posting.DebitAccountID, CreditAccountId: posting.CreditAccountID, Amount: posting.Amount, Currency: posting.Currency,
			})
		}
	}
	return described
}

// computeLossID identifies the loss among the attempts that started by bound, that of a replay of the same survivors. Later ones
// found the ranges incomplete, so they have no outcome, but under load each report lists a few more.
func (r *reportBuilder) computeLossID(bound uint64) string {
	loss, watermarks := sha256.New(), map[string]bool{}
	for _, target := range r.ranges {
		watermarks[fmt.Sprint(convertRange(target.Descriptor, "").Table, target.Recovery.GetWatermark())] = true // A split changes neither.
	}
	fmt.Fprintln(loss, bound, r.plan.UnverifiedTimestamp, r.plan.LacksFormat1Source, watermarks)
	for _, next := range r.plan.Verdicts {
		if next.MayBeAcknowledged && next.StartTimestamp <= bound {
			fmt.Fprintln(loss, next.StartTimestamp, next.Outcome.State)
		}
	}
	return fmt.Sprintf("%s-%x", strconv.FormatUint(bound, lossBoundBase), loss.Sum(nil)[:lossHashBytes])
}

// buildReport returns one page. It has IsCompleted if the plan may be stored.
func (r *reportBuilder) buildReport(request *kaldenv1.RecoverRangesRequest) *kaldenv1.RecoverRangesResponse {
	response := &kaldenv1.RecoverRangesResponse{
		Ranges: r.ranges.convertRanges(), OutcomeCount: r.scope.outcomeCount, UnverifiedTimestamp: r.plan.UnverifiedTimestamp, LossReasons: r.plan.LossReasons,
		WasReplayed: slices.ContainsFunc(r.ranges, func(target *incompleteRange) bool { return !isUnfinished(target) }),
	}
	var listed []*kaldenv1.UnestablishedTransfer
	for _, id := range slices.Sorted(maps.Keys(r.missing))[:min(len(r.missing), maxListedCount)] {
		listed = append(listed, r.missing[id])
	}
	missingCount, hasLoss := len(listed), response.UnverifiedTimestamp != 0 || r.plan.LacksFormat1Source
	for _, next := range r.plan.Verdicts {
		if !next.IsUndecided && !next.MayBeAcknowledged || r.missing[next.StartTimestamp] != nil {
			continue
		}
		described := describeAttempt(next)
		described.CannotHaveCommitted, described.MayBeAcknowledged = next.IsLocked && next.Record == nil, next.MayBeAcknowledged
		described.AssumedOutcome, listed = outcomesByState[next.Outcome.State], append(listed, described)
		hasLoss = hasLoss || next.MayBeAcknowledged
	}
	if response.MissingRecordCount = uint64(len(r.missing)); !hasLoss {
		response.LossReasons = nil
	} else if len(r.missing) == 0 {
		encodedBound, _, _ := strings.Cut(request.AcceptedLossId, "-")
		acceptedBound, _ := strconv.ParseUint(encodedBound, lossBoundBase, 64) // Any other ID differs from the result.
		if response.LossId = r.computeLossID(acceptedBound); response.LossId != request.AcceptedLossId {
			response.LossId = r.computeLossID(r.scope.bound)
		}
	}
	for index, byteCount := int(request.ListOffset), 0; index < len(listed); index++ {
		if byteCount > maxListBytes {
			response.NextListOffset = uint32(index)
			return response
		}
		if byteCount += proto.Size(listed[index]); index < missingCount {
			response.MissingRecords = append(response.MissingRecords, listed[index])
		} else {
			response.UndecidedAttempts = append(response.UndecidedAttempts, listed[index])
		}
	}
	response.IsCompleted = len(r.missing) == 0 && (!hasLoss || r.scope.isDecided || response.LossId == request.AcceptedLossId)
	for _, next := range r.plan.Verdicts {
		if response.IsCompleted && next.Outcome.State.IsFinal() {
			response.OutcomeCount++
		}
	}
	return response
}
