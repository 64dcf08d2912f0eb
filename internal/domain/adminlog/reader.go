package adminlog

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// lookAheadCount consecutive free numbers end a listing.
const lookAheadCount = 32

// Page is a part of the committed actions, in the order of their numbers.
type Page struct {
	Leaves []evidence.Leaf
	// NextNumber starts the next page. It is 0 after the last.
	NextNumber uint64
}

// ReadPage returns the actions with the count numbers from startNumber on.
func ReadPage(task *eventloop.Task, transactions *txn.Client, startNumber uint64, count int, deadline time.Duration) (page Page, err error) {
	results := make([]*txn.Result, count+lookAheadCount)
	if err := lookUpNumbers(task, transactions, startNumber, results, deadline); err != nil {
		return page, err
	}
	for len(results) > 0 && results[len(results)-1] == nil {
		results = results[:len(results)-1]
	}
	if len(results) > count {
		results, page.NextNumber = results[:count], startNumber+uint64(count)
	}
	// The lookups were no snapshot, so a number may have been read before its commit, and a higher one after its own.
	if err := lookUpNumbers(task, transactions, startNumber, results, deadline); err != nil {
		return page, err
	}
	var transferIDs []uint64
	for _, result := range results {
		if result != nil && result.Outcome == txn.OutcomeCommitted {
			transferIDs = append(transferIDs, result.StartTimestamp)
		}
	}
	rows, err := eventloop.Await(task, func(done func([]txn.Evidence, error)) { transactions.ReadEvidenceBatch(transferIDs, deadline, done) })
	for _, row := range rows {
		leaf, err := evidence.ParseLeaf(evidence.AppendLeaf(nil, row.CommitTimestamp, row.Value))
		if err != nil {
			return page, fmt.Errorf("decode the administrative action with transfer_id=%d: %w", row.StartTimestamp, err)
		}
		page.Leaves = append(page.Leaves, leaf)
	}
	return page, err
}

// lookUpNumbers concurrently sets each nil results[index] to the outcome of number startNumber+index, if that is final.
func lookUpNumbers(task *eventloop.Task, transactions *txn.Client, startNumber uint64, results []*txn.Result, deadline time.Duration) (firstErr error) {
	task.Wait(func(done func()) {
		pendingCount := 1
		finishLookup := func(err error) {
			if firstErr, pendingCount = cmp.Or(firstErr, err), pendingCount-1; pendingCount == 0 {
				done()
			}
		}
		for index := range results {
			if results[index] != nil {
				continue
			}
			pendingCount++
			transactions.LookUpRequest(evidence.ComputeAdminActionDigest(startNumber+uint64(index)), deadline, func(result txn.Result, err error) {
				if err == nil && result.Outcome != txn.OutcomeNotFound && result.Outcome != txn.OutcomePending {
					results[index] = &result
				}
				finishLookup(err)
			})
		}
		finishLookup(nil)
	})
	return firstErr
}

// findFreeNumber returns a number without a final outcome that is 1 or follows a used one. Its exponential search
// starts at lastNumber, which may be 0, unless a range recovery has lost that action.
func findFreeNumber(task *eventloop.Task, transactions *txn.Client, lastNumber uint64) (freeNumber uint64, err error) {
	isUsed := func(number uint64) bool {
		results := make([]*txn.Result, 1)
		err = lookUpNumbers(task, transactions, number, results, transactions.GetLoop().Now()+operationTimeout)
		return results[0] != nil
	}
	if lastNumber != 0 && !isUsed(lastNumber) {
		lastNumber = 0
	}
	for usedNumber := lastNumber; err == nil && freeNumber != usedNumber+1; {
		number := 2*usedNumber - lastNumber + 1
		if freeNumber != 0 {
			number = (usedNumber + freeNumber) / 2
		}
		if isUsed(number) {
			usedNumber = number
		} else {
			freeNumber = number
		}
	}
	return freeNumber, err
}
