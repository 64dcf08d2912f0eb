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

func (r *replay) addLossReason(format string, arguments ...any) {
	if reason := fmt.Sprintf(format, arguments...); !slices.Contains(r.response.LossReasons, reason) {
		r.response.LossReasons = append(r.response.LossReasons, reason)
	}
}

func describeAttempt(a *attempt) *kaldenv1.UnestablishedTransfer {
	described := &kaldenv1.UnestablishedTransfer{TransferId: a.start, AccountAmounts: map[string]int64{}}
	if a.digest != (mvcc.Digest{}) {
		described.RequestDigest = a.digest[:]
	}
	if a.decision.State == mvcc.RequestCommitted {
		described.CommitTimestamp = a.decision.Timestamp
	}
	if _, record, err := evidence.ParseStored(a.stored); err == nil {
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
func (r *replay) computeLossID(bound uint64) string {
	loss, watermarks := sha256.New(), map[string]bool{}
	for _, target := range r.ranges {
		watermarks[fmt.Sprint(convertRange(target.Descriptor, "").Table, target.Recovery.GetWatermark())] = true // A split changes neither.
	}
	fmt.Fprintln(loss, bound, r.response.UnverifiedTimestamp, r.lacksFormat1Source, watermarks)
	for _, next := range r.listAttempts() {
		if next.mayBeAcknowledged && next.start <= bound {
			fmt.Fprintln(loss, next.start, next.decision.State)
		}
	}
	return fmt.Sprintf("%s-%x", strconv.FormatUint(bound, lossBoundBase), loss.Sum(nil)[:lossHashBytes])
}

// buildReport completes the response, and reports whether the decisions may be stored.
func (r *replay) buildReport() (mayStore bool) {
	response := r.response
	var listed []*kaldenv1.UnestablishedTransfer
	for _, id := range slices.Sorted(maps.Keys(r.missing))[:min(len(r.missing), maxListedCount)] {
		listed = append(listed, r.missing[id])
	}
	missingCount, hasLoss := len(listed), response.UnverifiedTimestamp != 0 || r.lacksFormat1Source
	for _, next := range r.listAttempts() {
		if !next.isUndecided && !next.mayBeAcknowledged || r.missing[next.start] != nil {
			continue
		}
		described := describeAttempt(next)
		described.CannotHaveCommitted, described.MayBeAcknowledged = next.isLocked && next.record == nil, next.mayBeAcknowledged
		described.AssumedOutcome, listed = outcomesByState[next.decision.State], append(listed, described)
		hasLoss = hasLoss || next.mayBeAcknowledged
	}
	if response.MissingRecordCount = uint64(len(r.missing)); !hasLoss {
		response.LossReasons = nil
	} else if len(r.missing) == 0 {
		encodedBound, _, _ := strings.Cut(r.request.AcceptedLossId, "-")
		acceptedBound, _ := strconv.ParseUint(encodedBound, lossBoundBase, 64) // Any other ID differs from the result.
		if response.LossId = r.computeLossID(acceptedBound); response.LossId != r.request.AcceptedLossId {
			response.LossId = r.computeLossID(r.bound)
		}
	}
	for index, byteCount := int(r.request.ListOffset), 0; index < len(listed); index++ {
		if byteCount > maxListBytes {
			response.NextListOffset = uint32(index)
			return false
		}
		if byteCount += proto.Size(listed[index]); index < missingCount {
			response.MissingRecords = append(response.MissingRecords, listed[index])
		} else {
			response.UndecidedAttempts = append(response.UndecidedAttempts, listed[index])
		}
	}
	response.IsCompleted = len(r.missing) == 0 && (!hasLoss || r.isDecided || response.LossId == r.request.AcceptedLossId)
	return response.IsCompleted
}
