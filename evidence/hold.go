package evidence

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/tagged"
)

// Hold is the body of a TypeHold record, whose transfer ID is the hold's ID. It adds Amount to the held
// amount of the debit account, and does not change the credit account.
type Hold struct {
	Posting
	TimeoutSeconds uint32 `json:"timeout_seconds"`
	Reference      string `json:"reference"`
	// ExternalID may be empty. Each capture has it too.
	ExternalID string `json:"external_id,omitempty"`
}

// GetExpireTimestamp returns the lowest transfer ID of the hold's expiry. Captures and voids have lower ones.
func (h *Hold) GetExpireTimestamp(holdID uint64) uint64 {
	return holdID + uint64(h.TimeoutSeconds)*uint64(time.Second)
}

func (h *Hold) appendTo(buffer []byte) []byte {
	buffer = tagged.NewWriter(buffer).AddString(tagExternalID, h.ExternalID).FinishBlock()
	return appendString(binary.AppendUvarint(h.Posting.appendTo(buffer), uint64(h.TimeoutSeconds)), h.Reference)
}

func readHold(input *decoder, fields taggedFields) *Hold {
	return &Hold{
		Posting:        readPosting(input),
		TimeoutSeconds: uint32(input.readBoundedUvarint("timeout_seconds", 1, math.MaxUint32)),
		Reference:      input.readString("reference"),
		ExternalID:     fields.externalID,
	}
}

// HoldChange is the effect of a capture, a void, an expiry or a hold update on its hold.
type HoldChange struct {
	HoldID          uint64 `json:"hold_id,string"`
	ExpireTimestamp uint64 `json:"expire_timestamp,string"`
	// PreviousID is the transfer ID of the hold's previous record, which is HoldID before the first change.
	PreviousID uint64 `json:"previous_id,string"`
	// Released is the amount by which the held amount of the debit account falls. It is positive, except in a hold update.
	Released int64 `json:"released_amount,string"`
	// Remaining is the amount that stays held. Zero closes the hold.
	Remaining int64 `json:"remaining_amount,string"`
	// Captured is the sum of the hold's captures, including this record.
	Captured int64 `json:"captured_amount,string"`
	// UpdatedAmount is the total amount of the hold since its newest update, or 0 if it has had none.
	UpdatedAmount int64 `json:"updated_amount,string,omitempty"`
}

func (c *HoldChange) addFields(fields tagged.Writer) tagged.Writer {
	return fields.AddUint(tagUpdatedAmount, uint64(c.UpdatedAmount))
}

// appendBody appends the body of a void, an expiry or a hold update.
func (c *HoldChange) appendBody(buffer []byte, debitAccountID string) []byte {
	return appendString(c.appendTo(c.addFields(tagged.NewWriter(buffer)).FinishBlock()), debitAccountID)
}

func (c *HoldChange) appendTo(buffer []byte) []byte {
	for _, timestamp := range [...]uint64{c.HoldID, c.ExpireTimestamp, c.PreviousID} {
		buffer = binary.BigEndian.AppendUint64(buffer, timestamp)
	}
	for _, amount := range [...]int64{c.Released, c.Remaining, c.Captured} {
		buffer = binary.AppendUvarint(buffer, uint64(amount))
	}
	return buffer
}

func readHoldChange(input *decoder, updatedAmount uint64, minReleased int64) HoldChange {
	change := HoldChange{
		HoldID: input.readTimestamp("hold_id"), ExpireTimestamp: input.readTimestamp("expire_timestamp"), PreviousID: input.readTimestamp("previous_id"),
		Released:  int64(input.readBoundedUvarint("released_amount", 0, math.MaxUint64)),
		Remaining: input.readAmount("remaining_amount", 0), Captured: input.readAmount("captured_amount", 0), UpdatedAmount: int64(updatedAmount),
	}
	if change.Released < minReleased {
		input.setError("released_amount=%d is outside [%d, %d]", change.Released, minReleased, int64(math.MaxInt64))
	}
	if change.UpdatedAmount < 0 {
		input.setError("updated_amount=%d is outside [1, %d]", updatedAmount, int64(math.MaxInt64))
	}
	return change
}

// Capture marks a transfer that spends a hold.
type Capture struct {
	HoldChange
	// IsRemainder means that the request named no amount, and IsFinal that it asked to release the rest.
	IsRemainder bool `json:"is_remainder"`
	IsFinal     bool `json:"final_capture"`
}

const (
	captureRemainder = 1 << iota
	captureFinal
)

func (c *Capture) appendTo(buffer []byte) []byte {
	return append(c.HoldChange.appendTo(buffer), getFlag(c.IsRemainder, captureRemainder)|getFlag(c.IsFinal, captureFinal))
}

func readCapture(input *decoder, updatedAmount uint64) *Capture {
	change, flags := readHoldChange(input, updatedAmount, 1), input.readBoundedUvarint("capture_flags", 0, captureRemainder|captureFinal)
	return &Capture{HoldChange: change, IsRemainder: flags&captureRemainder != 0, IsFinal: flags&captureFinal != 0}
}

// Release is the body of a TypeVoid or TypeExpiry record. Its Remaining is zero.
type Release struct {
	HoldChange
	DebitAccountID string `json:"debit_account_id"`
}

func readRelease(input *decoder, updatedAmount uint64) *Release {
	release := &Release{HoldChange: readHoldChange(input, updatedAmount, 1), DebitAccountID: input.readString("debit_account_id")}
	if release.Remaining != 0 {
		input.setError("remaining_amount=%d must be 0 in a void or an expiry", release.Remaining)
	}
	return release
}

// HoldUpdate is the body of a TypeHoldUpdate record. Its Remaining is positive, and is UpdatedAmount less Captured.
// Released is negative if the amount rises.
type HoldUpdate struct {
	HoldChange
	DebitAccountID string `json:"debit_account_id"`
}

func readHoldUpdate(input *decoder, updatedAmount uint64) *HoldUpdate {
	update := &HoldUpdate{HoldChange: readHoldChange(input, updatedAmount, -math.MaxInt64), DebitAccountID: input.readString("debit_account_id")}
	if update.Remaining == 0 || update.Remaining != update.UpdatedAmount-update.Captured {
		input.setError("remaining_amount=%d must be positive, and equal updated_amount=%d less captured_amount=%d", update.Remaining, update.UpdatedAmount, update.Captured)
	}
	return update
}
