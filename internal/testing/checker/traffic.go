package checker

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

// Options configures a Traffic.
type Options struct {
	Seed uint64
	// AccountCount is the number of ordinary, well funded accounts.
	AccountCount int
	// Callers are the client identities. At least one is required.
	Callers []string
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// ContentionRate is the fraction of transfers between nearly empty or nearly overflowing accounts.
	ContentionRate float64
	// OperationRate is the fraction of transfers beside which a hold, an account update or another operation starts.
	// Their follow-ups make about three times as many. Callers need the roles for all of them.
	OperationRate float64
	// OldKeyRate is the fraction of transfers beside which any earlier key is retried, looked up or cancelled. Default: 0.01.
	OldKeyRate float64
	// HasHiddenRetries means that Environment.Send can repeat a request, so that a call can be told
	// that its own outcome is a replay.
	HasHiddenRetries bool
	// HasSearchFields gives each account an owner ID, and most transfers an external ID or, if imported, a source ID.
	HasSearchFields bool
	// SearchRate is the fraction of reads beside which a search starts, up to maxSearchCallCount pages.
	SearchRate float64
	// SampleSize bounds the request keys and records that the read-out reads a second time, and the
	// signatures that are checked. Zero selects all. The log and all statements are always read.
	SampleSize int
}

// Account indexes. Accounts that are opened during the run follow the ordinary ones.
const (
	// firstBank + c is the source of money in currency c.
	firstBank      = 0
	merchant       = 3
	firstOverflow  = 4 // Two accounts that allow any balance and exchange huge amounts.
	firstContended = 6
	contendedCount = 4
	// Operations use the card accounts, which are nearly empty too.
	firstCard     = firstContended + contendedCount
	cardCount     = 3
	firstOrdinary = firstCard + cardCount
)

const (
	ordinaryFunds   = 1 << 40
	contendedFunds  = 100
	merchantRate    = 0.12
	maxPostAttempts = 4
	recentCount     = 64
)

// Traffic generates and records calls to a cluster that has no other clients. Its methods are safe
// for concurrent use and do not block.
type Traffic struct {
	recorder
	options Options
	random  *rand.Rand
	// isSettled holds, for each key, whether a call has returned its final outcome.
	isSettled []bool
	// recentCommits and pastCommits hold acknowledged transfers: the newest, and a uniform sample.
	recentCommits, pastCommits []KeyCall
	commitCount                int
	// newestTimestamp is the highest timestamp that an acknowledgement held.
	newestTimestamp uint64
	// operationKeys holds, by request digest, the keys whose first body is an Operation. operationIDs holds their transfer IDs.
	operationKeys map[[evidence.DigestSize]byte]uint32
	operationIDs  []uint64
	// isFinishing ends the follow-ups of operations.
	isFinishing bool
	feed        feedState
}

// NewTraffic returns a Traffic that has made no call yet.
func NewTraffic(environment Environment, options Options) *Traffic {
	t := &Traffic{options: options, random: rand.New(rand.NewPCG(options.Seed, 1)), operationKeys: map[[evidence.DigestSize]byte]uint32{}}
	t.environment = environment
	t.history = &History{
		Version: historyVersion, Callers: options.Callers, RootKey: options.RootKey,
		HasHiddenRetries: options.HasHiddenRetries, HasSearchFields: options.HasSearchFields, SampledLeaves: map[int][]byte{},
		ClockOrigin: environment.GetWallTime().Add(-environment.Now()).UnixNano(),
	}
	for currency := range currencies {
		t.history.Accounts.Append(Account{Currency: uint8(currency), AllowNegative: true})
	}
	for account := merchant; account < firstOrdinary; account++ {
		t.history.Accounts.Append(Account{AllowNegative: account >= firstOverflow && account < firstContended})
	}
	t.options.AccountCount = max(options.AccountCount, 2*len(currencies))
	for index := range t.options.AccountCount {
		t.history.Accounts.Append(Account{Currency: uint8(index % len(currencies))})
	}
	return t
}

// RequireProgress starts the period, which Finish ends, in which every call must get an answer.
func (t *Traffic) RequireProgress() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.Progress = Span{Start: t.environment.Now(), End: math.MaxInt64}
}

// ExcuseCalls lets the calls that are in flight within duration end without an answer. Call it at most once.
func (t *Traffic) ExcuseCalls(duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.Excused = Span{Start: t.environment.Now(), End: t.environment.Now() + duration}
}

func (t *Traffic) drawChance(probability float64) bool { return t.random.Float64() < probability }

func (t *Traffic) drawDelay(maximum time.Duration) time.Duration {
	return time.Duration(t.random.Int64N(int64(maximum)) >> t.random.IntN(8))
}

// StartTransfer posts a new request key. Retries, duplicates, lookups and cancellations follow.
func (t *Traffic) StartTransfer() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startKey(t.addKey(t.drawPostings())); t.drawChance(t.options.OperationRate) {
		t.startOperation()
	}
}

func (t *Traffic) startKey(key uint32) {
	t.postTransfer(key, 0, 1)
	// Concurrent calls on one key are as frequent as contention on accounts.
	for t.drawChance(min(0.02+t.options.ContentionRate/2, 0.5)) {
		t.scheduleCallback(t.drawDelay(50*time.Millisecond), func() { t.revisitKey(key) })
	}
	if t.drawChance(cmp.Or(t.options.OldKeyRate, 0.01)) {
		t.revisitKey(t.random.Uint32N(key + 1))
	}
}

func (t *Traffic) addKey(postings []Posting) uint32 {
	t.isSettled = append(t.isSettled, false)
	return t.history.Keys.Append(Key{Bodies: [2]Body{t.addBody(postings, uint8(t.random.IntN(len(styles))))}})
}

func (t *Traffic) addBody(postings []Posting, style uint8) Body {
	body := Body{FirstPosting: t.history.Postings.Length, PostingCount: uint8(len(postings)), Style: style}
	for _, posting := range postings {
		t.history.Postings.Append(posting)
	}
	return body
}

// addSecondBody gives key a body that differs from its first in one amount, or only in its style. That of an
// operation is a plain transfer.
func (t *Traffic) addSecondBody(key uint32) {
	bodies := &t.history.Keys.GetRow(key).Bodies
	if bodies[1].PostingCount > 0 {
		return
	}
	if bodies[0].OperationNumber != 0 {
		postings := []Posting{t.drawCardPosting()}
		for len(postings) < int(bodies[0].PostingCount) {
			postings = append(postings, t.drawCardPosting()) // The amounts of a reversal must fit either body.
		}
		if slices.Equal(postings, t.history.listPostings(bodies[0])) {
			postings[0].Amount++ // The operation can be a plain transfer.
		}
		bodies[1] = t.addBody(postings, bodies[0].Style)
		return
	}
	bodies[1] = bodies[0]
	if t.drawChance(0.5) {
		bodies[1].Style = (bodies[0].Style + 1) % uint8(len(styles))
		return
	}
	postings := t.history.listPostings(bodies[0])
	postings[0].Amount++
	bodies[1] = t.addBody(postings, bodies[0].Style)
}

func (t *Traffic) revisitKey(key uint32) {
	switch t.random.IntN(6) {
	case 0:
		t.callKey(MethodCancel, key, 0, t.observeResult)
	case 1:
		t.addSecondBody(key)
		t.postTransfer(key, 1, 1)
	case 2, 3:
		t.postTransfer(key, 0, 1)
	default:
		t.callKey(MethodLookup, key, 0, t.observeResult)
	}
}

func (t *Traffic) postTransfer(key uint32, bodyIndex uint8, attemptNumber int) {
	t.callKey(MethodPost, key, bodyIndex, func(call KeyCall) {
		t.observeResult(call)
		switch {
		case call.Outcome == kaldenv1.Outcome_COMMITTED && t.drawChance(0.02+t.options.ContentionRate/2):
			t.readOwnWrite(call)
		case call.isRetryable() && attemptNumber < maxPostAttempts:
			t.scheduleCallback(t.drawDelay(time.Second), func() {
				if t.drawChance(0.6) {
					t.postTransfer(key, bodyIndex, attemptNumber+1)
				} else if t.drawChance(0.7) {
					t.revisitKey(key)
				}
			})
		}
	})
}

func (t *Traffic) observeResult(call KeyCall) {
	if t.isSettled[call.Key] || !call.isFinal() {
		return
	}
	t.isSettled[call.Key] = true
	if call.Outcome != kaldenv1.Outcome_COMMITTED {
		return
	}
	if body := t.history.Keys.GetRow(call.Key).Bodies[0]; body.OperationNumber != 0 && !t.isFinishing {
		t.observeOperation(call.TransferID, body)
	}
	t.newestTimestamp = max(t.newestTimestamp, call.CommitTimestamp)
	if t.commitCount < recentCount {
		t.recentCommits, t.pastCommits = append(t.recentCommits, call), append(t.pastCommits, call)
	}
	t.recentCommits[t.commitCount%recentCount] = call
	t.commitCount++
	if index := t.random.IntN(t.commitCount); index < len(t.pastCommits) {
		t.pastCommits[index] = call
	}
}

func (t *Traffic) drawOrdinaryAccount(currency uint8) uint32 {
	return firstOrdinary + uint32(t.random.IntN(t.options.AccountCount/len(currencies))*len(currencies)) + uint32(currency)
}

// drawLateAccount returns one of the newest accounts, whose opening may still be in flight.
func (t *Traffic) drawLateAccount() uint32 {
	return t.history.Accounts.Length - 1 - t.random.Uint32N(2)
}

func (t *Traffic) drawPostings() []Posting {
	switch {
	case t.drawChance(0.05 * t.options.ContentionRate):
		side := t.random.Uint32N(2)
		return []Posting{{Debit: firstOverflow + side, Credit: firstOverflow + 1 - side, Amount: 1<<61 + t.random.Int64N(1<<62)}}
	case t.drawChance(0.002 + 0.1*t.options.ContentionRate):
		return []Posting{{Debit: firstBank, Credit: t.startOpening(), Amount: 1 + t.random.Int64N(100)}}
	}
	postings := []Posting{t.drawPosting()}
	for len(postings) < 6 && t.drawChance(0.03+t.options.ContentionRate/3) {
		postings = append(postings, t.drawPosting())
	}
	if first := postings[0]; t.drawChance(0.01) {
		postings = append(postings, Posting{Debit: first.Credit, Credit: first.Debit, Amount: first.Amount, Currency: first.Currency})
	}
	return postings
}

func (t *Traffic) drawPosting() Posting {
	currency := uint8(t.random.IntN(len(currencies)))
	posting := Posting{Debit: t.drawOrdinaryAccount(currency), Credit: t.drawOrdinaryAccount(currency), Amount: 1 + t.random.Int64N(contendedFunds), Currency: currency}
	switch {
	case t.drawChance(t.options.ContentionRate):
		debitOffset := t.random.Uint32N(contendedCount)
		posting.Debit, posting.Currency = firstContended+debitOffset, 0
		posting.Credit = firstContended + (debitOffset+1+t.random.Uint32N(contendedCount-1))%contendedCount
	case t.drawChance(merchantRate):
		posting.Debit, posting.Credit, posting.Currency = t.drawOrdinaryAccount(0), merchant, 0
	case t.drawChance(0.002):
		posting.Debit, posting.Credit, posting.Currency = merchant, firstBank, 0
	case t.drawChance(0.005):
		posting.Debit, posting.Credit, posting.Currency = t.drawLateAccount(), firstBank, 0
	case t.drawChance(0.005):
		posting.Credit = t.drawOrdinaryAccount(uint8(t.random.IntN(len(currencies))))
	case t.drawChance(0.003):
		posting.Amount = -t.random.Int64N(2)
	case posting.Debit == posting.Credit && t.drawChance(0.95):
		posting.Credit = firstBank + uint32(currency)
	}
	return posting
}

// startOpening returns a new account, which up to two concurrent calls open, possibly differently.
func (t *Traffic) startOpening() uint32 {
	account := t.history.Accounts.Append(Account{})
	for range t.random.IntN(3) {
		t.scheduleCallback(t.drawDelay(2*time.Millisecond), func() {
			t.openAccount(t.random.IntN(len(t.options.Callers)), account, Account{AllowNegative: t.drawChance(0.3)}, func(call OpeningCall) {
				if !call.isUnanswered() {
					t.readAccount(account, 0, ignoreCall)
					t.postTransfer(t.addKey([]Posting{{Debit: firstBank, Credit: account, Amount: contendedFunds}}), 0, 1)
				}
			})
		})
	}
	return account
}

func ignoreCall[T any](T) {}
