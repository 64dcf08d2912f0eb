package checker

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// recordModel is a hold, or a transfer that later records can refer to.
type recordModel struct {
	postings  []Posting
	valueDate string
	// The next three fields belong to a hold.
	reference, externalID string
	expireTimestamp       uint64
	// versions starts with that of the record itself.
	versions []recordVersion
}

type recordVersion struct {
	Link
	leaf      *Leaf
	remaining int64
	// updatedAmount is zero until the first update of a hold.
	updatedAmount int64
	// reversedAmounts has the sum of reversalCount reversals for each posting, or is nil.
	reversedAmounts []int64
	reversalCount   uint64
}

func (r *recordModel) isHold() bool { return r.expireTimestamp != 0 }

// findVersion returns nil if r is nil or had not committed at timestamp.
func (r *recordModel) findVersion(timestamp uint64) *recordVersion {
	if r == nil {
		return nil
	}
	count := sort.Search(len(r.versions), func(index int) bool { return r.versions[index].leaf.CommitTimestamp > timestamp })
	if count == 0 {
		return nil
	}
	return &r.versions[count-1]
}

// listTimestamps returns minimum, and the timestamps up to maximum at which r changed.
func (r *recordModel) listTimestamps(minimum, maximum uint64) []uint64 {
	timestamps := []uint64{minimum}
	for index := 0; r != nil && index < len(r.versions); index++ {
		if commit := r.versions[index].leaf.CommitTimestamp; minimum < commit && commit <= maximum {
			timestamps = append(timestamps, commit)
		}
	}
	return timestamps
}

// plan is what a request does at some timestamp, if its accounts allow it.
type plan struct {
	// reason is not zero if the hold or the transfer that the request names rules it out.
	reason   kaldenv1.Reason
	record   evidence.Record
	postings []Posting
	changes  []change
	// version follows the newest one of target, unless target is nil.
	target  *recordModel
	version recordVersion
}

var closedHoldReasons = map[kaldenv1.Hold_State]kaldenv1.Reason{
	kaldenv1.Hold_CAPTURED: kaldenv1.Reason_HOLD_CAPTURED, kaldenv1.Hold_VOIDED: kaldenv1.Reason_HOLD_VOIDED, kaldenv1.Hold_EXPIRED: kaldenv1.Reason_HOLD_EXPIRED,
}

// planBody ignores the deadline of a hold, which applies to the transfer ID.
func (c *checker) planBody(key uint32, body Body, timestamp uint64) plan {
	operation := c.getOperation(body)
	p := plan{record: c.buildRecord(key, body), postings: c.listPostings(body)}
	switch operation.Kind {
	case KindHold:
		posting := p.postings[0]
		p.record.Type, p.record.Hold = evidence.TypeHold, &evidence.Hold{Posting: p.record.Transfer.Postings[0], TimeoutSeconds: operation.Seconds, Reference: p.record.Transfer.Reference}
		p.record.Hold.ExternalID = c.formatExternalID(key)
		p.changes = []change{
			{account: posting.Debit, currencyMask: 1 << posting.Currency, heldChange: posting.Amount},
			{account: posting.Credit, currencyMask: 1 << posting.Currency, isCheck: true},
		}
	case KindCapture, KindVoid, KindHoldUpdate:
		c.planHoldChange(&p, operation, timestamp)
	case KindReversal:
		c.planReversal(&p, operation, timestamp)
	case KindUpdate:
		p.record.Type = evidence.TypeAccountUpdate
		p.record.Update = operation.buildUpdate(p.record.Transfer.Reference)
		p.changes = []change{{account: operation.Account, update: new(operation)}}
	default:
		p.record.Transfer.Force, p.record.Transfer.OriginalTime = operation.IsForced, operation.formatOriginalTime()
		p.record.Transfer.ExternalID = c.formatExternalID(key)
		p.changes = netPostings(p.postings, operation)
	}
	return p
}

func (c *checker) planHoldChange(p *plan, operation Operation, timestamp uint64) {
	hold := c.ledger.records[operation.TargetID]
	previous := hold.findVersion(timestamp)
	if previous == nil || !hold.isHold() {
		p.reason = kaldenv1.Reason_HOLD_NOT_FOUND
		return
	} else if p.reason = closedHoldReasons[previous.State]; p.reason != 0 {
		return
	} else if operation.Kind == KindHoldUpdate {
		planHoldUpdate(p, operation, hold, previous)
		return
	}
	posting := hold.postings[0]
	switch {
	case operation.Kind == KindVoid:
		posting.Amount, operation.IsFinal = 0, true
	case operation.HasAmount:
		posting.Amount = operation.Amount
	default:
		posting.Amount = previous.remaining
	}
	p.target, p.version = hold, recordVersion{Link: Link{State: kaldenv1.Hold_CAPTURED, Captured: previous.Captured + posting.Amount}}
	p.version.Amount, p.version.updatedAmount = previous.Amount, previous.updatedAmount
	if !operation.IsFinal && posting.Amount < previous.remaining {
		p.version.State, p.version.remaining = kaldenv1.Hold_PENDING, previous.remaining-posting.Amount
	}
	holdChange := evidence.HoldChange{
		HoldID: operation.TargetID, ExpireTimestamp: hold.expireTimestamp, PreviousID: previous.leaf.TransferID,
		Released: previous.remaining - p.version.remaining, Remaining: p.version.remaining, Captured: p.version.Captured, UpdatedAmount: previous.updatedAmount,
	}
	p.changes = netPostings([]Posting{posting}, Operation{})
	if p.changes[0].heldChange = -holdChange.Released; operation.Kind == KindVoid {
		p.record.Type, p.record.Release = evidence.TypeVoid, &evidence.Release{HoldChange: holdChange, DebitAccountID: formatAccountID(posting.Debit)}
		p.changes, p.version.State = p.changes[:1], kaldenv1.Hold_VOIDED
		return
	}
	p.postings = []Posting{posting}
	p.record.Transfer = convertTransfer(formatPostings(p.postings), "", hold.reference)
	p.record.Transfer.ExternalID = hold.externalID
	p.record.Transfer.Capture = &evidence.Capture{HoldChange: holdChange, IsRemainder: !operation.HasAmount, IsFinal: operation.IsFinal}
}

func planHoldUpdate(p *plan, operation Operation, hold *recordModel, previous *recordVersion) {
	if p.target, p.version = hold, *previous; operation.Amount <= previous.Captured {
		p.reason = kaldenv1.Reason_AMOUNT_ALREADY_CAPTURED
		return
	}
	posting, increase := hold.postings[0], operation.Amount-previous.Amount
	p.version.Amount, p.version.updatedAmount, p.version.remaining = operation.Amount, operation.Amount, previous.remaining+increase
	p.record.Type, p.record.HoldUpdate = evidence.TypeHoldUpdate, &evidence.HoldUpdate{DebitAccountID: formatAccountID(posting.Debit), HoldChange: evidence.HoldChange{
		HoldID: operation.TargetID, ExpireTimestamp: hold.expireTimestamp, PreviousID: previous.leaf.TransferID,
		Released: -increase, Remaining: p.version.remaining, Captured: previous.Captured, UpdatedAmount: operation.Amount,
	}}
	if increase != 0 {
		p.changes = []change{{account: posting.Debit, currencyMask: 1 << posting.Currency, heldChange: increase}}
	}
}

// listTargets creates an empty entry of ledgerModel.records for each ID that a call names.
func (c *checker) listTargets() {
	c.ledger.records = map[uint64]*recordModel{}
	for operation := range c.Operations.IterateRows() {
		c.ledger.records[operation.TargetID] = &recordModel{}
	}
	for call := range c.LinkCalls.IterateRows() {
		c.ledger.records[call.ID] = &recordModel{}
	}
}

// replayLinks applies p, which leaf has committed, to holds and reversals.
func (c *checker) replayLinks(leaf *Leaf, p *plan) {
	if target := p.target; target != nil {
		if p.version.leaf = leaf; !target.isHold() {
			p.version.ReversedBy = leaf.TransferID
		} else if (leaf.TransferID >= target.expireTimestamp) != (leaf.Type == evidence.TypeExpiry) {
			c.addViolation(CheckHolds, "transfer_id=%d of type=%s is on the wrong side of expire_timestamp=%d", leaf.TransferID, leaf.Type, target.expireTimestamp)
		}
		target.versions = append(target.versions, p.version)
	}
	hold := p.record.Hold
	if hold == nil && c.ledger.records[leaf.TransferID] == nil {
		return
	}
	record := &recordModel{postings: p.postings, valueDate: p.record.Transfer.ValueDate, versions: []recordVersion{{leaf: leaf}}}
	record.versions[0].PreviousReversalID = p.record.Transfer.GetReversal().PreviousID
	if c.ledger.records[leaf.TransferID] = record; hold != nil {
		record.reference, record.externalID, record.expireTimestamp = hold.Reference, hold.ExternalID, leaf.TransferID+uint64(hold.TimeoutSeconds)*uint64(time.Second)
		record.versions[0].State, record.versions[0].Amount, record.versions[0].remaining = kaldenv1.Hold_PENDING, hold.Amount, hold.Amount
	}
}

func (c *checker) replayExpiry(leaf *Leaf) (p plan) {
	if c.planHoldChange(&p, Operation{Kind: KindVoid, TargetID: leaf.TargetID}, math.MaxUint64); p.reason == 0 {
		p.record.Type, p.record.RequestDigest, p.version.State = evidence.TypeExpiry, evidence.ComputeExpiryDigest(leaf.TargetID), kaldenv1.Hold_EXPIRED
	}
	if p.reason != 0 || computeFingerprint(&p.record) != leaf.Fingerprint {
		c.addViolation(CheckHolds, "the expiry with transfer_id=%d does not release the remainder of a pending hold_id=%d: reason=%s", leaf.TransferID, leaf.TargetID, p.reason)
		return plan{}
	}
	return p
}

// justifiesRefusal reports whether body had the reason of refusal at some timestamp from minimum to maximum.
func (c *checker) justifiesRefusal(key uint32, body Body, refusal Result, minimum, maximum uint64) bool {
	timestamps := c.ledger.records[c.getOperation(body).TargetID].listTimestamps(minimum, maximum)
	for index, timestamp := range timestamps {
		p, lastTimestamp := c.planBody(key, body, timestamp), maximum
		if index+1 < len(timestamps) {
			lastTimestamp = timestamps[index+1] - 1
		}
		isLate := p.target != nil && p.target.isHold() && maximum >= p.target.expireTimestamp
		if p.reason == refusal.Reason || isLate && refusal.Reason == kaldenv1.Reason_HOLD_EXPIRED || slices.ContainsFunc(p.changes, func(change change) bool {
			return change.account == refusal.Account && c.ledger.accounts[change.account].justifiesRefusal(refusal.Reason, change, timestamp, lastTimestamp)
		}) {
			return true
		}
	}
	return false
}

// checkLinks requires each read of a hold or a transfer to show its state at some time within the call.
func (c *checker) checkLinks() {
	for call := range c.LinkCalls.IterateRows() {
		if !c.checkStatus("link", call.Call, codes.NotFound) {
			continue
		}
		record := c.ledger.records[call.ID]
		if !slices.ContainsFunc(record.listTimestamps(c.order.getLowerBound(call.Start), c.order.getUpperBound(call.End)), func(timestamp uint64) bool {
			version := record.findVersion(timestamp)
			if version == nil || call.IsHold != record.isHold() || !call.IsHold && record.versions[0].leaf.Type != evidence.TypeTransfer {
				return call.Code == codes.NotFound
			}
			return call.Code == codes.OK && call.Link == version.Link
		}) {
			c.addViolation(CheckHolds, "read %+v shows no state that the record had during the call", *call)
		}
	}
}

// countOperations shows which records and refusals a run has exercised.
func (c *checker) countOperations() {
	for _, leaf := range c.Log {
		if leaf.Type > evidence.TypeKeyChange {
			c.report.Counts["record_"+leaf.Type.String()]++
		}
	}
	for _, key := range c.keys {
		if key.final != nil && key.final.Reason >= kaldenv1.Reason_ACCOUNT_FROZEN {
			c.report.Counts["refusal_"+strings.ToLower(key.final.Reason.String())]++
		}
	}
}
