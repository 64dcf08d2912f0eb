package ledger

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

// MaxHoldTimeoutSeconds is 366 days.
const MaxHoldTimeoutSeconds = 366 * 24 * 3600

// holdStatus is stored in the cell of a hold.
type holdStatus = kaldenv1.Hold_State

const (
	holdPending  = kaldenv1.Hold_PENDING
	holdCaptured = kaldenv1.Hold_CAPTURED
	holdVoided   = kaldenv1.Hold_VOIDED
	holdExpired  = kaldenv1.Hold_EXPIRED
)

// HoldState is the value of a hold's cell.
type HoldState struct {
	State               holdStatus
	Captured, Remaining int64
	// UpdatedAmount is that of evidence.HoldChange.
	UpdatedAmount int64
	// DebitAccountID is empty unless the hold is pending. With it, an expiry needs no read of the hold's record.
	DebitAccountID string
}

func newHoldState(hold *evidence.Hold) HoldState {
	return HoldState{State: holdPending, Remaining: hold.Amount, DebitAccountID: hold.DebitAccountID}
}

// holdUpdatedFlag, in the byte of the state, means that UpdatedAmount follows.
const holdUpdatedFlag = 0x80

func (s *HoldState) encodeValue() []byte {
	value := append(make([]byte, 0, 16+len(s.DebitAccountID)), byte(s.State))
	if s.UpdatedAmount != 0 {
		value[0] |= holdUpdatedFlag
		value = codec.AppendUvarint(value, uint64(s.UpdatedAmount))
	}
	return append(codec.AppendUvarint(codec.AppendUvarint(value, uint64(s.Captured)), uint64(s.Remaining)), s.DebitAccountID...)
}

// storedHold is the cell of a hold.
type storedHold struct {
	HoldState
	id      keyspace.CellID
	version uint64
	// commitTimestamp is that of version, if the cell was read.
	commitTimestamp uint64
	// body is nil if the record was not read.
	body *evidence.Hold
}

func decodeHold(row *txn.CellRow) (*storedHold, error) {
	reader := codec.NewReader(row.Value)
	hold, flags := &storedHold{id: row.ID, version: row.StartTimestamp, commitTimestamp: row.CommitTimestamp}, reader.ReadUint8()
	if hold.State = holdStatus(flags &^ holdUpdatedFlag); flags&holdUpdatedFlag != 0 {
		hold.UpdatedAmount = int64(reader.ReadUvarint())
	}
	hold.Captured, hold.Remaining, hold.DebitAccountID = int64(reader.ReadUvarint()), int64(reader.ReadUvarint()), string(reader.ReadRest())
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode the state of hold_id=%d: %w", row.ID.RecordID, err)
	}
	return hold, nil
}

// readInitialHold yields the first version of the hold without a read of its cell, or nil if holdID does not
// identify a committed hold.
func readInitialHold(client *txn.Client, holdID uint64, deadline time.Duration, done func(*storedHold, error)) {
	readRecord(client, holdID, deadline, func(record *evidence.Record, _ uint64, err error) {
		if err != nil || record == nil || record.Type != evidence.TypeHold {
			done(nil, err)
			return
		}
		id := keyspace.CellID{DueTimestamp: record.Hold.GetExpireTimestamp(holdID), RecordID: holdID}
		done(&storedHold{HoldState: newHoldState(record.Hold), id: id, version: holdID, body: record.Hold}, nil)
	})
}

func (h *storedHold) readLatestVersion(client *txn.Client, deadline time.Duration, done func(*storedHold, error)) {
	client.ReadCell(h.id, deadline, func(row txn.CellRow, err error) {
		var latest *storedHold
		if err == nil {
			latest, err = decodeHold(&row)
		}
		if err == nil {
			latest.body = h.body
		}
		done(latest, err)
	})
}

// readHoldToChange is readInitialHold, and also yields whether the hold is due at a fresh timestamp. It reads
// the cell, after that timestamp, unless isOptimistic is set and the hold is not due.
func readHoldToChange(client *txn.Client, holdID uint64, isOptimistic bool, deadline time.Duration, done func(hold *storedHold, isDue bool, err error)) {
	var initial *storedHold
	var timestamp uint64
	var firstErr error
	pendingCount := 2
	finishRead := func(err error) {
		if firstErr, pendingCount = cmp.Or(firstErr, err), pendingCount-1; pendingCount > 0 {
			return
		}
		if firstErr != nil || initial == nil {
			done(nil, false, firstErr)
		} else if isDue := timestamp >= initial.id.DueTimestamp; isDue || !isOptimistic {
			initial.readLatestVersion(client, deadline, func(latest *storedHold, err error) { done(latest, isDue, err) })
		} else {
			done(initial, false, nil)
		}
	}
	client.GetTimestamp(deadline, func(fresh uint64, err error) {
		timestamp = fresh
		finishRead(err)
	})
	readInitialHold(client, holdID, deadline, func(hold *storedHold, err error) {
		initial = hold
		finishRead(err)
	})
}

// newChange returns the change that captures amount, which may be zero, and releases the rest if isFinal.
func (h *storedHold) newChange(amount int64, isFinal bool) evidence.HoldChange {
	released := min(amount, h.Remaining)
	if isFinal {
		released = h.Remaining
	}
	return evidence.HoldChange{
		HoldID: h.id.RecordID, ExpireTimestamp: h.id.DueTimestamp, PreviousID: h.version,
		Released: released, Remaining: h.Remaining - released, Captured: h.Captured + amount, UpdatedAmount: h.UpdatedAmount,
	}
}

func (h *storedHold) newRelease(recordType evidence.RecordType) *evidence.Record {
	return &evidence.Record{Type: recordType, Release: &evidence.Release{HoldChange: h.newChange(0, true), DebitAccountID: h.DebitAccountID}}
}

// newHoldDrafter refuses unless the hold is pending, and both the call and the attempt start before it expires. Most holds change
// once, so the first draft of a final change assumes that this one has not. Otherwise its cell conflicts, before any outcome is stored.
// A call that starts later never locks the cell, which would keep the expiry from committing.
func newHoldDrafter(holdID uint64, isFinal bool, draftPending func(*storedHold) draft) drafter {
	draftCount := 0
	return func(client *txn.Client, deadline time.Duration, done func(draft, error)) {
		draftCount++
		readHoldToChange(client, holdID, isFinal && draftCount == 1, deadline, func(hold *storedHold, isDue bool, err error) {
			drafted, refusal := draft{}, &txn.Refusal{Reason: reasonHoldExpired, Subject: strconv.FormatUint(holdID, 10)}
			switch {
			case hold == nil:
				refusal.Reason = reasonHoldNotFound
			case hold.State == holdCaptured:
				refusal.Reason = reasonHoldCaptured
			case hold.State == holdVoided:
				refusal.Reason = reasonHoldVoided
			case hold.State == holdPending && !isDue:
				drafted, refusal.MinStartTimestamp = draftPending(hold), hold.id.DueTimestamp
				// The read of the record has shown that the first version has its evidence.
				if hold.version != holdID {
					drafted.replacedCommit = hold.commitTimestamp
				}
			}
			drafted.refusal = cmp.Or(drafted.refusal, refusal)
			done(drafted, err)
		})
	}
}

// NewCreateHoldCall prepares a hold by the client identity caller.
func NewCreateHoldCall(caller string, request *kaldenv1.CreateHoldRequest) Call[*kaldenv1.TransferResult] {
	posting := &kaldenv1.Posting{
		DebitAccountId: request.GetDebitAccountId(), CreditAccountId: request.GetCreditAccountId(), Amount: request.GetAmount(), Currency: request.GetCurrency(),
	}
	err := cmp.Or(validateRequestKey(request.GetRequestKey()), validatePosting(posting), validateReference(request.GetReference()), ValidateExternalID(request.GetExternalId()))
	if seconds := request.GetTimeoutSeconds(); err == nil && (seconds == 0 || seconds > MaxHoldTimeoutSeconds) {
		err = newFieldError("timeout_seconds=%d must be 1 to %d, which is 366 days", seconds, MaxHoldTimeoutSeconds)
	}
	if err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	hold := &evidence.Hold{Posting: convertPosting(posting), TimeoutSeconds: request.TimeoutSeconds, Reference: request.Reference, ExternalID: request.ExternalId}
	return newCompleteRecordCall(caller, request.RequestKey, &evidence.Record{Type: evidence.TypeHold, Hold: hold})
}

// NewCaptureHoldCall prepares a capture by the client identity caller, which need not have created the hold.
func NewCaptureHoldCall(caller string, request *kaldenv1.CaptureHoldRequest) Call[*kaldenv1.TransferResult] {
	err := cmp.Or(validateRequestKey(request.GetRequestKey()), validateRecordID("hold_id", request.GetHoldId()))
	if err == nil && request.Amount != nil && *request.Amount <= 0 {
		err = newFieldError("amount=%d must be positive, or omitted for the remainder", *request.Amount)
	}
	if err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	requestedAmount, isFinal := request.GetAmount(), request.FinalCapture == nil || *request.FinalCapture
	newCapture := func(posting evidence.Posting, change evidence.HoldChange, reference string) *evidence.Record {
		capture := &evidence.Capture{HoldChange: change, IsRemainder: requestedAmount == 0, IsFinal: isFinal}
		return &evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}, Reference: reference, Capture: capture}}
	}
	requested := newCapture(evidence.Posting{Amount: requestedAmount}, evidence.HoldChange{HoldID: request.HoldId}, "")
	return newRecordCall(caller, request.RequestKey, requested, newHoldDrafter(request.HoldId, isFinal, func(hold *storedHold) draft {
		posting := hold.body.Posting
		if posting.Amount = cmp.Or(requestedAmount, hold.Remaining); posting.Amount > math.MaxInt64-hold.Captured {
			return draft{refusal: &txn.Refusal{Reason: txn.ReasonOverflow, Subject: hold.DebitAccountID}}
		}
		record := newCapture(posting, hold.newChange(posting.Amount, isFinal), hold.body.Reference)
		record.Transfer.ExternalID = hold.body.ExternalID
		return draft{record: record}
	}))
}

// NewVoidHoldCall prepares a void by the client identity caller.
func NewVoidHoldCall(caller string, request *kaldenv1.VoidHoldRequest) Call[*kaldenv1.TransferResult] {
	if err := cmp.Or(validateRequestKey(request.GetRequestKey()), validateRecordID("hold_id", request.GetHoldId())); err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	requested := (&storedHold{id: keyspace.CellID{RecordID: request.HoldId}}).newRelease(evidence.TypeVoid)
	return newRecordCall(caller, request.RequestKey, requested, newHoldDrafter(request.HoldId, true, func(hold *storedHold) draft {
		return draft{record: hold.newRelease(evidence.TypeVoid)}
	}))
}

// NewGetHoldCall prepares the read of a hold.
func NewGetHoldCall(request *kaldenv1.GetHoldRequest) Call[*kaldenv1.Hold] {
	holdID := request.GetHoldId()
	return &queryCall[*storedHold, *kaldenv1.Hold]{
		query: func(client *txn.Client, deadline time.Duration, done func(*storedHold, error)) {
			readInitialHold(client, holdID, deadline, func(initial *storedHold, err error) {
				if initial == nil {
					done(nil, err)
					return
				}
				initial.readLatestVersion(client, deadline, done)
			})
		},
		convert: func(hold *storedHold, err error) (*kaldenv1.Hold, error) {
			if err != nil {
				return nil, convertError(err)
			}
			if hold == nil {
				return nil, status.Errorf(codes.NotFound, "hold_id=%d does not identify a committed hold", holdID)
			}
			return convertHold(hold), nil
		},
	}
}

func convertHold(hold *storedHold) *kaldenv1.Hold {
	body := hold.body
	return &kaldenv1.Hold{
		HoldId: hold.id.RecordID, DebitAccountId: body.DebitAccountID, CreditAccountId: body.CreditAccountID, Amount: cmp.Or(hold.UpdatedAmount, body.Amount), Currency: body.Currency,
		TimeoutSeconds: body.TimeoutSeconds, Reference: body.Reference, ExternalId: body.ExternalID,
		CapturedAmount: hold.Captured, ExpireTime: FormatTimestamp(hold.id.DueTimestamp), State: hold.State,
	}
}
