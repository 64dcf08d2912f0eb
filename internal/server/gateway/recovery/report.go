package recovery

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

const (
	// maxListedCount bounds the list of missing records.
	maxListedCount = 10_000
	// maxListBytes bounds the lists in one response, apart from their last element.
	maxListBytes = 3 << 20
	lossIDBytes  = 6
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

// buildReport completes the response, and reports whether the decisions may be stored.
func (r *replay) buildReport() (mayStore bool) {
	response := r.response
	var listed []*kaldenv1.UnestablishedTransfer
	for _, id := range slices.Sorted(maps.Keys(r.missing))[:min(len(r.missing), maxListedCount)] {
		listed = append(listed, r.missing[id])
	}
	missingCount, loss := len(listed), sha256.New()
	hasLoss := response.UnverifiedTimestamp != 0 || r.lacksFormat1Source
	fmt.Fprintln(loss, response.UnverifiedTimestamp, r.lacksFormat1Source)
	for _, next := range r.listAttempts() {
		if !next.isUndecided && !next.mayBeAcknowledged || r.missing[next.start] != nil {
			continue
		}
		described := describeAttempt(next)
		described.CannotHaveCommitted, described.MayBeAcknowledged = next.isLocked && next.record == nil, next.mayBeAcknowledged
		described.AssumedOutcome, listed = outcomesByState[next.decision.State], append(listed, described)
		if next.mayBeAcknowledged {
			hasLoss = true
			fmt.Fprintln(loss, next.start, described.AssumedOutcome)
		}
	}
	if response.MissingRecordCount = uint64(len(r.missing)); !hasLoss {
		response.LossReasons = nil
	} else if len(r.missing) == 0 {
		response.LossId = hex.EncodeToString(loss.Sum(nil)[:lossIDBytes])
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
