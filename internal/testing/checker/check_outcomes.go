package checker

import (
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

const never = time.Duration(math.MaxInt64)

// keyState is what the history shows about one request key.
type keyState struct {
	// leaf is nil unless the key committed.
	leaf *Leaf
	// final is the earliest response with a final outcome.
	final *KeyCall
	// origin is the earliest call that can have stored the final outcome.
	origin *KeyCall
	// excludedBodies marks the bodies to which the final outcome cannot belong.
	excludedBodies [2]bool
}

func (k *keyState) getFinalTime() time.Duration {
	if k.final == nil {
		return never
	}
	return k.final.End
}

// collectOutcomes finds each key's final outcome, and checks it against the log.
func (c *checker) collectOutcomes() {
	for call := range c.KeyCalls.IterateRows() {
		key := &c.keys[call.Key]
		if call.isFinal() && key.final != nil && key.final.Result != call.Result {
			c.addViolation(CheckOutcomes, "the final outcome of key %d changed from %+v to %+v", call.Key, *key.final, *call)
		}
		if call.isFinal() && call.End < key.getFinalTime() {
			key.final = call
		}
		switch {
		case call.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED:
			key.excludedBodies[call.BodyIndex] = true
		case call.Method == MethodPost && call.isFinal() && call.Outcome != kaldenv1.Outcome_CANCELLED:
			key.excludedBodies[1-call.BodyIndex] = true
		}
	}
	for index, key := range c.keys {
		switch {
		case key.final == nil:
			c.addViolation(CheckProgress, "key %d has no final outcome", index)
		case (key.final.Outcome == kaldenv1.Outcome_COMMITTED) != (key.leaf != nil),
			key.leaf != nil && (key.leaf.TransferID != key.final.TransferID || key.leaf.CommitTimestamp != key.final.CommitTimestamp):
			c.addViolation(CheckOutcomes, "key %d has the result %+v, but its record in the log is %+v", index, *key.final, key.leaf)
		}
	}
}

// canBeOrigin reports whether call can have stored the final outcome of its key. A call that
// returned NOT_ATTEMPTED cannot have moved money, but it can have stored a refusal.
func (c *checker) canBeOrigin(call *KeyCall, key *keyState) bool {
	switch {
	case key.final == nil || call.Start > key.final.End:
		return false
	case key.final.Outcome == kaldenv1.Outcome_CANCELLED:
		return call.Method == MethodCancel
	case call.Method != MethodPost || key.excludedBodies[call.BodyIndex]:
		return false
	case call.isFinal():
		return !call.IsReplayed || c.HasHiddenRetries
	}
	return call.Outcome == kaldenv1.Outcome_UNKNOWN || call.Outcome == kaldenv1.Outcome_NOT_ATTEMPTED && key.final.Outcome == kaldenv1.Outcome_REFUSED
}

// checkOrigins checks that some call, and at most one, accounts for each final outcome and opening.
func (c *checker) checkOrigins() {
	isClaimed := make([]bool, len(c.keys))
	for call := range c.KeyCalls.IterateRows() {
		key := &c.keys[call.Key]
		if !c.canBeOrigin(call, key) {
			continue
		}
		claims := call.Method == MethodPost && call.isFinal() && !call.IsReplayed
		if claims && isClaimed[call.Key] {
			c.addViolation(CheckAtMostOnce, "calls %+v and %+v both have replayed=false", *key.origin, *call)
		}
		if claims || !isClaimed[call.Key] && (key.origin == nil || call.Start < key.origin.Start) {
			key.origin, isClaimed[call.Key] = call, claims
		}
	}
	for index, key := range c.keys {
		if key.final != nil && key.origin == nil {
			c.addViolation(CheckOutcomes, "no call can have stored the outcome %+v of key %d", *key.final, index)
		} else if key.leaf != nil && key.origin != nil {
			c.order.addCommit(key.origin.Start, key.leaf)
		}
	}

	startTimes := slices.Repeat([]time.Duration{never}, len(c.ledger.accounts))
	for call := range c.OpeningCalls.IterateRows() {
		if opening := c.ledger.accounts[call.Account].opening; opening != nil && opening.Settings == call.Settings {
			startTimes[call.Account] = min(startTimes[call.Account], call.Start)
		}
	}
	for index, account := range c.ledger.accounts {
		if account.opening != nil && startTimes[index] == never {
			c.addViolation(CheckOpenings, "no call opened account %d with settings=%+v", index, account.opening.Settings)
		} else if account.opening != nil {
			c.order.addCommit(startTimes[index], account.opening)
		}
	}
}

var (
	methodNames  = [...]string{MethodPost: "transfer", MethodLookup: "lookup", MethodCancel: "cancel"}
	postOutcomes = []kaldenv1.Outcome{kaldenv1.Outcome_INVALID, kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Outcome_UNKNOWN}
)

func (c *checker) checkKeyCalls() {
	hasProgress := c.Progress.Start >= c.Progress.End
	outcomeCounts := map[kaldenv1.Outcome]int{}
	for call := range c.KeyCalls.IterateRows() {
		if !c.checkStatus(methodNames[call.Method], call.Call) {
			continue
		}
		key := &c.keys[call.Key]
		switch {
		case call.Method == MethodPost:
			outcomeCounts[call.Outcome]++
			hasProgress = hasProgress || c.requiresProgress(call.Call) && call.Outcome == kaldenv1.Outcome_COMMITTED
			c.checkPost(call, key)
		case call.isFinal():
		case call.Method == MethodCancel || call.Outcome != kaldenv1.Outcome_PENDING && call.Outcome != kaldenv1.Outcome_NOT_FOUND:
			c.addViolation(CheckResponses, "call %+v has an outcome that its method cannot return", *call)
		case key.getFinalTime() < call.Start:
			c.addViolation(CheckOutcomes, "lookup %+v missed the final outcome of %+v", *call, *key.final)
		case call.Outcome == kaldenv1.Outcome_NOT_FOUND && key.leaf != nil && key.leaf.CommitTimestamp <= c.order.getLowerBound(call.Start):
			c.addViolation(CheckOutcomes, "lookup %+v missed commit_timestamp=%d, which preceded it", *call, key.leaf.CommitTimestamp)
		}
	}
	for outcome, count := range outcomeCounts {
		c.report.Counts["transfer_"+strings.ToLower(outcome.String())] = count
	}
	if !hasProgress {
		c.addViolation(CheckProgress, "no transfer committed in %+v, after faults had ended", c.Progress)
	}
}

func (c *checker) checkPost(call *KeyCall, key *keyState) {
	isValid := c.isValid(c.Keys.GetRow(call.Key).Bodies[call.BodyIndex])
	switch {
	case !call.isFinal() && !slices.Contains(postOutcomes, call.Outcome), call.Outcome != kaldenv1.Outcome_COMMITTED && call.TransferID|call.CommitTimestamp != 0,
		call.Reason != kaldenv1.Reason_REQUEST_KEY_REUSED && (call.OriginalOutcome != 0 || call.OriginalTransferID != 0):
		c.addViolation(CheckResponses, "transfer %+v has an undocumented result", *call)
	case call.isRetryable():
		if c.requiresProgress(call.Call) {
			c.addViolation(CheckProgress, "transfer %+v has no definite outcome although faults ended before %s", *call, c.Progress.Start)
		}
	case isValid == (call.Reason == kaldenv1.Reason_INVALID_FIELD):
		c.addViolation(CheckOutcomes, "transfer %+v has a body with is_valid=%t", *call, isValid)
	case call.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED:
		if key.origin == nil || key.origin.Method != MethodPost || key.origin.Start > call.End {
			c.addViolation(CheckOutcomes, "transfer %+v was rejected, but no other body had a final outcome", *call)
		} else if call.OriginalOutcome != key.final.Outcome || call.OriginalTransferID != key.final.TransferID {
			c.addViolation(CheckOutcomes, "transfer %+v misreports the original outcome %+v", *call, *key.final)
		}
	case call.isFinal() && call.Outcome != kaldenv1.Outcome_CANCELLED && key.excludedBodies[call.BodyIndex]:
		c.addViolation(CheckAtMostOnce, "transfer %+v got the outcome of a different body", *call)
	}
}

// checkRefusals requires a state, within the call that stored a refusal, in which its reason held.
func (c *checker) checkRefusals() {
	for index, key := range c.keys {
		if key.origin == nil || key.final.Outcome != kaldenv1.Outcome_REFUSED {
			continue
		}
		minimum, maximum := c.order.getLowerBound(key.origin.Start), c.order.getUpperBound(key.final.End)
		isJustified := false
		for bodyIndex, body := range c.Keys.GetRow(uint32(index)).Bodies {
			isJustified = isJustified || !key.excludedBodies[bodyIndex] && c.isValid(body) && c.justifiesRefusal(uint32(index), body, key.final.Result, minimum, maximum)
		}
		if !isJustified {
			c.addViolation(CheckRefusals, "the reason of %+v held at no timestamp from %d to %d", *key.final, minimum, maximum)
		}
	}
}

func (c *checker) checkOpenings() {
	for call := range c.OpeningCalls.IterateRows() {
		if !c.checkStatus(evidence.TypeOpening.String(), call.Call, codes.AlreadyExists) {
			continue
		}
		account := &c.ledger.accounts[call.Account]
		// A close is final, so a success must not follow it and a refusal must not precede it.
		statusTimestamp := c.order.getLowerBound(call.Start)
		if call.Code != codes.OK {
			statusTimestamp = c.order.getUpperBound(call.End) - 1
		}
		opening, isClosed := account.opening, account.getTerms(statusTimestamp).Status == kaldenv1.Account_CLOSED
		if opening == nil || (call.Code == codes.OK) != (opening.Settings == call.Settings && !isClosed) ||
			call.Code == codes.OK && call.Timestamp != opening.CommitTimestamp || opening.CommitTimestamp >= c.order.getUpperBound(call.End) {
			c.addViolation(CheckOpenings, "opening %+v disagrees with the record %+v", *call, opening)
		}
	}
}
