package checker

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

const (
	// stepConcurrency and pageConcurrency bound the small and the large calls in flight.
	stepConcurrency = 1024
	pageConcurrency = 16
	// stepTimeout is how long one step of the preparation or the read-out is retried.
	stepTimeout       = time.Minute
	retryDelay        = 100 * time.Millisecond
	logPageSize       = 4096
	statementPageSize = 1000
	balancePageSize   = 1000
)

// step makes one attempt at item index, and reports whether the item is complete.
type step func(index int, done func(isComplete bool))

// phase is a list of independent steps. Its items are chosen when the preceding phase has ended.
type phase struct {
	name        string
	concurrency int
	plan        func() (itemCount int, run step)
}

// runPhases calls done without the mutex.
func (t *Traffic) runPhases(phases []phase, done func(error)) {
	if len(phases) == 0 {
		t.environment.After(0, func() { done(nil) })
		return
	}
	itemCount, run := phases[0].plan()
	nextIndex, workerCount := 0, max(1, min(itemCount, phases[0].concurrency))
	var err error
	var startNextItem func()
	var attemptItem func(index int, deadline time.Duration)
	attemptItem = func(index int, deadline time.Duration) {
		run(index, func(isComplete bool) {
			if !isComplete && t.environment.Now() < deadline {
				t.scheduleCallback(retryDelay, func() { attemptItem(index, deadline) })
				return
			}
			if !isComplete {
				err = fmt.Errorf("%s: item %d of %d did not succeed within %s", phases[0].name, index, itemCount, stepTimeout)
			}
			startNextItem()
		})
	}
	startNextItem = func() {
		if nextIndex < itemCount && err == nil {
			nextIndex++
			attemptItem(nextIndex-1, t.environment.Now()+stepTimeout)
		} else if workerCount--; workerCount == 0 && err == nil {
			t.runPhases(phases[1:], done)
		} else if workerCount == 0 {
			t.environment.After(0, func() { done(err) })
		}
	}
	for range workerCount {
		startNextItem()
	}
}

// Prepare opens and funds the accounts.
func (t *Traffic) Prepare(done func(error)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runPhases([]phase{{"open accounts", stepConcurrency, t.planOpenings}, {"fund accounts", stepConcurrency, t.planFunding}}, done)
}

func (t *Traffic) planOpenings() (int, step) {
	return int(t.history.Accounts.Length), func(index int, done func(bool)) {
		t.openAccount(0, uint32(index), *t.history.Accounts.GetRow(uint32(index)), func(call OpeningCall) { done(call.Code == codes.OK) })
	}
}

func (t *Traffic) planFunding() (int, step) {
	const postingsPerTransfer = 8
	var postings []Posting
	for account := uint32(firstContended); account < t.history.Accounts.Length; account++ {
		currency := t.history.Accounts.GetRow(account).Currency
		posting := Posting{Debit: firstBank + uint32(currency), Credit: account, Amount: ordinaryFunds, Currency: currency}
		if account < firstOrdinary {
			posting.Amount = contendedFunds
		}
		if postings = append(postings, posting); len(postings) == postingsPerTransfer || account == t.history.Accounts.Length-1 {
			t.addKey(postings)
			postings = nil
		}
	}
	return int(t.history.Keys.Length), func(index int, done func(bool)) {
		t.callKey(MethodPost, uint32(index), 0, func(call KeyCall) {
			t.observeResult(call)
			done(call.Outcome == kaldenv1.Outcome_COMMITTED)
		})
	}
}

// Finish waits for the calls in flight, makes every outcome final, and reads the whole ledger. No
// other method may be called afterwards. With an error, the history is incomplete.
func (t *Traffic) Finish(done func(*History, error)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.Progress.End, t.isFinishing = min(t.history.Progress.End, t.environment.Now()), true
	t.runPhases([]phase{
		{"wait for calls in flight", 1, t.planDrain},
		{"settle request keys", stepConcurrency, t.planCancellations},
		{"settle openings", stepConcurrency, t.planOpeningRetries},
		{"complete imports", pageConcurrency, t.planImportCompletions},
		{"wait for expiries", stepConcurrency, t.planLinks},
		{"read the final checkpoint", 1, t.planFinalCheckpoint},
		{"read the sealed log", pageConcurrency, t.planLog},
		{"read balances", pageConcurrency, t.planBalances},
		{"read statements", 4 * pageConcurrency, t.planStatements},
		{"read request keys again", stepConcurrency, t.planLookups},
		{"read evidence again", stepConcurrency, t.planEvidence},
	}, func(err error) { done(t.history, err) })
}

func (t *Traffic) planDrain() (int, step) {
	return 1, func(_ int, done func(bool)) {
		t.scheduleCallback(0, func() { done(t.pendingCount == 1) })
	}
}

func (t *Traffic) planCancellations() (int, step) {
	var keys []uint32
	for key, isSettled := range t.isSettled {
		if !isSettled {
			keys = append(keys, uint32(key))
		}
	}
	return len(keys), func(index int, done func(bool)) {
		t.callKey(MethodCancel, keys[index], 0, func(call KeyCall) { done(call.isFinal()) })
	}
}

// planOpeningRetries repeats the unanswered openings, and those of the accounts that may have been closed.
func (t *Traffic) planOpeningRetries() (int, step) {
	mayBeClosed := map[uint32]bool{}
	for operation := range t.history.Operations.IterateRows() {
		if operation.Status == kaldenv1.Account_CLOSED {
			mayBeClosed[operation.Account] = true
		}
	}
	var calls []OpeningCall
	for call := range t.history.OpeningCalls.IterateRows() {
		if call.isUnanswered() || mayBeClosed[call.Account] {
			calls = append(calls, *call)
		}
	}
	return len(calls), func(index int, done func(bool)) {
		t.openAccount(0, calls[index].Account, calls[index].Settings, func(call OpeningCall) { done(!call.isUnanswered()) })
	}
}

func (t *Traffic) planFinalCheckpoint() (int, step) {
	return 1, func(_ int, done func(bool)) {
		t.readCheckpoint(true, func(call CheckpointCall) {
			t.history.Log = make([]Leaf, call.TreeSize)
			done(call.Code == codes.OK)
		})
	}
}

// getSampleInterval returns n such that every nth of count items is in the sample.
func (t *Traffic) getSampleInterval(count int) int {
	return max(1, count/cmp.Or(t.options.SampleSize, count+1))
}

func (t *Traffic) planLog() (int, step) {
	size := len(t.history.Log)
	return (size + logPageSize - 1) / logPageSize, func(index int, done func(bool)) {
		t.readLeaves(index*logPageSize, min((index+1)*logPageSize, size), done)
	}
}

func (t *Traffic) readLeaves(startIndex, endIndex int, done func(bool)) {
	request := &kaldenv1.ListSealedRecordsRequest{StartIndex: uint64(startIndex), PageSize: uint32(endIndex - startIndex), LeavesOnly: true}
	sendRequest(&t.recorder, 0, request, func(_ Call, response *kaldenv1.ListSealedRecordsResponse) {
		records := response.GetRecords()
		if len(records) == 0 || len(records) > endIndex-startIndex {
			done(false)
			return
		}
		for _, record := range records {
			leaf, err := t.convertLeaf(record.Leaf)
			if err != nil || record.Index != uint64(startIndex) {
				t.addMalformed("record %d of the log has index=%d and error=%v", startIndex, record.Index, err)
			}
			if leaf.Type == evidence.TypeKeyChange || leaf.Type == evidence.TypeAdminAction || startIndex%t.getSampleInterval(len(t.history.Log)) == 0 {
				t.history.SampledLeaves[startIndex] = record.Leaf
			}
			t.history.Log[startIndex] = leaf
			startIndex++
		}
		if startIndex < endIndex {
			t.readLeaves(startIndex, endIndex, done)
		} else {
			done(true)
		}
	})
}

func (t *Traffic) planBalances() (int, step) {
	var pages [][]uint32
	for _, leaf := range t.history.Log {
		if leaf.Type != evidence.TypeOpening || leaf.Subject >= t.history.Accounts.Length {
			continue
		}
		if len(pages) == 0 || len(pages[len(pages)-1]) == balancePageSize {
			pages = append(pages, nil)
		}
		pages[len(pages)-1] = append(pages[len(pages)-1], leaf.Subject)
	}
	return len(pages), func(index int, done func(bool)) {
		t.readBalances(pages[index], 0, func(call SnapshotCall) { done(!call.isUnanswered()) })
	}
}

// planStatements includes the accounts that the log lacks: their statements must not be found.
func (t *Traffic) planStatements() (int, step) {
	var readPages func(cursor statementCursor, done func(bool))
	readPages = func(cursor statementCursor, done func(bool)) {
		t.readPage(cursor, func(page StatementCall, next statementCursor) {
			if page.HasNextPage && int(next.PrecedingCount) <= len(t.history.Log) {
				readPages(next, done)
			} else {
				done(!page.isUnanswered())
			}
		})
	}
	return int(t.history.Accounts.Length), func(index int, done func(bool)) {
		readPages(statementCursor{StatementCall: StatementCall{Account: uint32(index), PageSize: statementPageSize}}, done)
	}
}

func (t *Traffic) planLookups() (int, step) {
	interval := t.getSampleInterval(len(t.isSettled))
	return len(t.isSettled) / interval, func(index int, done func(bool)) {
		t.callKey(MethodLookup, uint32(index*interval), 0, func(call KeyCall) { done(!call.isUnanswered()) })
	}
}

func (t *Traffic) planEvidence() (int, step) {
	interval := t.getSampleInterval(len(t.history.Log))
	return len(t.history.Log) / interval, func(index int, done func(bool)) {
		t.readEvidence(t.history.Log[index*interval].TransferID, func(call Call) { done(!call.isUnanswered()) })
	}
}
