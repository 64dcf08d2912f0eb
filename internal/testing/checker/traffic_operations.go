package checker

import (
	"time"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// longHoldSeconds is the timeout of the holds that outlast a run.
const longHoldSeconds = 30 * 24 * 3600

// startOperation posts an operation other than a plain transfer, or several that race.
func (t *Traffic) startOperation() {
	switch choice := t.random.IntN(100); {
	case choice < 35:
		seconds := [...]uint32{1, 1, 2, longHoldSeconds}[t.random.IntN(4)]
		t.postOperation(Operation{Kind: KindHold, Seconds: seconds}, t.drawCardPosting())
	case choice < 43:
		t.postOperation(Operation{IsForced: t.drawChance(0.6)}, t.drawCardPosting(), t.drawCardPosting())
	case choice < 60:
		t.postOperation(Operation{IsForced: t.drawChance(0.3)}, t.drawCardPosting())
	case choice < 75:
		t.postOperation(t.drawUpdate())
	case choice < 82:
		t.startAccountLifecycle()
	case choice < 88:
		t.startImportChains()
	case len(t.operationIDs) > 0:
		t.followUpRecord(t.operationIDs[t.random.IntN(len(t.operationIDs))], t.drawChance(0.5))
	}
}

func (t *Traffic) postOperation(operation Operation, postings ...Posting) {
	key := t.addKey(postings)
	t.history.Keys.GetRow(key).Bodies[0].OperationNumber = t.history.Operations.Append(operation) + 1
	t.operationKeys[t.history.computeDigest(key)] = key
	t.startKey(key)
}

// drawCardPosting keeps the balances of the card accounts near their limits.
func (t *Traffic) drawCardPosting() Posting {
	debitOffset := t.random.Uint32N(cardCount)
	posting := Posting{Debit: firstCard + debitOffset, Credit: firstCard + (debitOffset+1+t.random.Uint32N(cardCount-1))%cardCount, Amount: 1 + t.random.Int64N(contendedFunds/2)}
	if t.drawChance(0.05) {
		posting.Credit = t.drawLateAccount()
	} else if t.drawChance(0.1) {
		posting.Debit = firstBank
	}
	return posting
}

func (t *Traffic) drawUpdate() Operation {
	update := Operation{Kind: KindUpdate, Account: firstCard + t.random.Uint32N(cardCount), Amount: t.random.Int64N(contendedFunds), HasAmount: true}
	switch choice := t.random.IntN(10); {
	case choice == 0:
		update.Account = merchant
	case choice < 4:
		update.HasAmount, update.Status = false, kaldenv1.Account_DEBITS_FROZEN+kaldenv1.Account_Status(t.random.IntN(2))
		t.scheduleCallback(t.drawDelay(200*time.Millisecond), func() {
			t.postOperation(Operation{Kind: KindUpdate, Account: update.Account, Status: kaldenv1.Account_OPEN})
		})
	case choice < 7:
		update.Status = kaldenv1.Account_OPEN
	}
	if t.drawChance(0.4) {
		// Half of them end the block, so that most debits still commit.
		update.HasBlocked, update.Blocked = true, max(0, t.random.Int64N(2*contendedFunds)-contendedFunds)
		if update.HasAmount = update.HasAmount && t.drawChance(0.5); update.Blocked%4 != 0 {
			update.HasAmount, update.Amount = true, 0 // Without this, most blocks would be refused.
		}
	}
	return update
}

// startAccountLifecycle opens an account, on which a close, a block, credits, holds and imports then race.
func (t *Traffic) startAccountLifecycle() {
	account := t.history.Accounts.Append(Account{})
	t.openAccount(0, account, Account{}, func(OpeningCall) {
		for range 2 + t.random.IntN(3) {
			t.scheduleCallback(t.drawDelay(100*time.Millisecond), func() {
				switch choice := t.random.IntN(8); {
				case choice == 6:
					t.postOperation(Operation{Kind: KindUpdate, Account: account, HasBlocked: true, Blocked: 1})
				case choice == 7:
					t.postOperation(Operation{Kind: KindHold, Seconds: 1}, Posting{Debit: firstBank, Credit: account, Amount: 1})
				case choice < 2:
					t.postOperation(Operation{Kind: KindUpdate, Account: account, Status: kaldenv1.Account_CLOSED})
				case choice == 2:
					t.postOperation(Operation{}, Posting{Debit: firstBank, Credit: account, Amount: 1})
				default:
					t.startImports(account)
				}
			})
		}
	})
}

// startImports imports between account and a new one, because every older account has live transfers.
func (t *Traffic) startImports(account uint32) {
	source := t.history.Accounts.Append(Account{})
	t.openAccount(0, source, Account{}, func(OpeningCall) {
		for range 1 + t.random.IntN(3) {
			t.scheduleCallback(t.drawDelay(100*time.Millisecond), func() {
				t.postOperation(Operation{IsForced: t.drawChance(0.9), Seconds: t.random.Uint32N(4)}, Posting{Debit: source, Credit: account, Amount: 1})
			})
		}
	})
}

// observeOperation follows the first acknowledgement of a committed operation.
func (t *Traffic) observeOperation(transferID uint64, body Body) {
	operation := t.history.getOperation(body)
	t.operationIDs = append(t.operationIDs, transferID)
	if (operation.Kind == KindTransfer || operation.Kind == KindCapture) && t.drawChance(0.25) {
		t.startPartialReversals(transferID, max(body.PostingCount, 1))
	}
	if operation.Kind != KindHold && t.drawChance(0.6) {
		return
	}
	baseDelay := time.Duration(0)
	if operation.Kind == KindHold && operation.Seconds != longHoldSeconds && t.drawChance(0.4) {
		// The calls race the deadline and the expiry that follows it.
		baseDelay = time.Duration(operation.Seconds)*time.Second - 150*time.Millisecond + time.Duration(t.random.Int64N(int64(time.Second))>>t.random.IntN(3))
	}
	for range 1 + t.random.IntN(4) {
		t.scheduleCallback(baseDelay+t.drawDelay(50*time.Millisecond), func() { t.followUpRecord(transferID, operation.Kind == KindHold) })
	}
}

// startPartialReversals races reversals whose sum often exceeds the transfer.
func (t *Traffic) startPartialReversals(transferID uint64, postingCount uint8) {
	maxAmount := int64(contendedFunds) >> (2 + t.random.IntN(3))
	for range 2 + t.random.IntN(4) {
		reversal := Operation{Kind: KindReversal, TargetID: transferID, AmountCount: postingCount, IsForced: t.drawChance(0.6), HasValueDate: t.drawChance(0.3)}
		for range postingCount {
			reversal.Amounts[t.random.IntN(int(postingCount))] = 1 + t.random.Int64N(maxAmount)
		}
		t.scheduleCallback(t.drawDelay(100*time.Millisecond), func() { t.postOperation(reversal) })
	}
	t.scheduleCallback(t.drawDelay(100*time.Millisecond), func() { t.readTransfer(transferID, ignoreCall) })
}

// followUpRecord treats the record with transferID as a hold or as a transfer, whatever it is.
func (t *Traffic) followUpRecord(transferID uint64, isHold bool) {
	if t.drawChance(0.02) {
		transferID++
	}
	switch choice := t.random.IntN(10); {
	case !isHold && choice < 3:
		t.readTransfer(transferID, ignoreCall)
	case !isHold:
		t.postOperation(Operation{Kind: KindReversal, TargetID: transferID, IsForced: t.drawChance(0.3), HasValueDate: t.drawChance(0.2)})
	case choice < 2:
		t.readHold(transferID, ignoreCall)
	case choice < 4:
		t.postOperation(Operation{Kind: KindVoid, TargetID: transferID})
	case t.drawChance(0.35):
		// With four amounts, some updates change nothing.
		t.postOperation(Operation{Kind: KindHoldUpdate, TargetID: transferID, Amount: 1 + t.random.Int64N(4)*contendedFunds/6})
	default:
		t.postOperation(Operation{Kind: KindCapture, TargetID: transferID, Amount: 1 + t.random.Int64N(contendedFunds/3), HasAmount: t.drawChance(0.8), IsFinal: t.drawChance(0.4)})
	}
}

// planLinks reads each committed operation, and waits until the holds with a short timeout have closed.
func (t *Traffic) planLinks() (int, step) {
	var calls []KeyCall
	isListed := map[uint32]bool{}
	for call := range t.history.KeyCalls.IterateRows() {
		if call.Outcome == kaldenv1.Outcome_COMMITTED && t.history.Keys.GetRow(call.Key).Bodies[0].OperationNumber != 0 && !isListed[call.Key] {
			calls, isListed[call.Key] = append(calls, *call), true
		}
	}
	return len(calls), func(index int, done func(bool)) {
		operation := t.history.getOperation(t.history.Keys.GetRow(calls[index].Key).Bodies[0])
		if operation.Kind != KindHold {
			t.readTransfer(calls[index].TransferID, func(call LinkCall) { done(!call.isUnanswered()) })
			return
		}
		t.readHold(calls[index].TransferID, func(call LinkCall) {
			done(call.Code == codes.NotFound || call.Code == codes.OK && (call.State != kaldenv1.Hold_PENDING || operation.Seconds == longHoldSeconds))
		})
	}
}
