package checker

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
)

const (
	importAccountCount    = 3
	maxImportLength       = 16
	maxImportPageSize     = 6
	importReferenceFormat = "import %d"
)

// ImportedTransfer is one position of an import. The rows of an import are consecutive.
type ImportedTransfer struct {
	// Index is the position in the import, and Length the number of its positions.
	Index, Length uint32
	// Posting is that of the original. An altered version of the import moves one unit more.
	Posting Posting
	Seconds uint32
	// RequestDigest is that of the record in the log, if there is one.
	RequestDigest [evidence.DigestSize]byte
}

// ImportCall is an ImportTransfers call for Count rows of History.ImportedTransfers, of which the last AlteredCount are altered.
type ImportCall struct {
	Call
	FirstRow, Count, AlteredCount uint32
	CallerIndex                   uint32
	IsCompareOnly                 bool
	CommittedCount                uint32
	// Failure is the zero value if the response has none.
	Failure Result
}

func (c *ImportCall) isAltered(row uint32) bool { return row >= c.FirstRow+c.Count-c.AlteredCount }

func (h *History) buildImportedTransfer(row uint32, isAltered bool) (Posting, *kaldenv1.ImportedTransfer) {
	imported := h.ImportedTransfers.GetRow(row)
	posting, operation := imported.Posting, Operation{Seconds: imported.Seconds}
	if isAltered {
		posting.Amount++
	}
	return posting, &kaldenv1.ImportedTransfer{
		Postings: formatPostings([]Posting{posting}), Reference: fmt.Sprintf(importReferenceFormat, row), OriginalTime: operation.formatOriginalTime(),
		SourceId: h.formatExternalID(row),
	}
}

// callImport ignores the response fields of planned.
func (r *recorder) callImport(planned ImportCall, done func(ImportCall)) {
	index := r.history.ImportedTransfers.GetRow(planned.FirstRow).Index
	request := &kaldenv1.ImportTransfersRequest{ImportId: fmt.Sprint("import-", planned.FirstRow-index), StartIndex: uint64(index), CompareOnly: planned.IsCompareOnly}
	for row := planned.FirstRow; row < planned.FirstRow+planned.Count; row++ {
		_, transfer := r.history.buildImportedTransfer(row, planned.isAltered(row))
		request.Transfers = append(request.Transfers, transfer)
	}
	sendRequest(r, int(planned.CallerIndex), request, func(call Call, response *kaldenv1.ImportTransfersResponse) {
		failure := response.GetFailure()
		planned.Call, planned.CommittedCount = call, min(response.GetCommittedCount(), planned.Count)
		planned.Failure = Result{Outcome: failure.GetOutcome(), Reason: failure.GetReason(), OriginalTransferID: failure.GetOriginalTransferId()}
		if planned.Failure.Outcome == kaldenv1.Outcome_REFUSED {
			planned.Failure.Account = parseRefusedAccount(failure.Message)
		}
		if response != nil && (response.CommittedCount > planned.Count || (failure == nil) != (response.CommittedCount == planned.Count) || failure.GetIsFinal()) {
			r.addMalformed("the import {%v} returned {%v}", request, response)
		}
		r.history.ImportCalls.Append(planned)
		done(planned)
	})
}

// findImportedRow returns the row of History.ImportedTransfers that record claims to be.
func (h *History) findImportedRow(record *evidence.Record) (row uint32, found bool) {
	if record.Transfer.OriginalTime == "" {
		return 0, false
	}
	_, err := fmt.Sscanf(record.Transfer.Reference, importReferenceFormat, &row)
	return row, err == nil && row < h.ImportedTransfers.Length
}

// startImportChains opens new accounts, on which one or two imports race with each other, a transfer or a close.
func (t *Traffic) startImportChains() {
	firstAccount, pendingCount := t.history.Accounts.Length, importAccountCount
	for range importAccountCount {
		t.openAccount(0, t.history.Accounts.Append(Account{}), Account{}, func(OpeningCall) {
			if pendingCount--; pendingCount > 0 {
				return
			}
			t.continueImport(t.addImport(firstAccount), 1)
			t.scheduleCallback(t.drawDelay(100*time.Millisecond), func() {
				switch account := firstAccount + t.random.Uint32N(importAccountCount); t.random.IntN(8) {
				case 0, 1:
					t.continueImport(t.addImport(firstAccount), 1)
				case 2:
					t.postOperation(Operation{}, Posting{Debit: firstBank, Credit: account, Amount: 1})
				case 3:
					t.postOperation(Operation{Kind: KindUpdate, Account: account, Status: kaldenv1.Account_CLOSED})
				}
			})
		})
	}
}

// addImport returns the first row of a new import.
func (t *Traffic) addImport(firstAccount uint32) uint32 {
	firstRow, length, seconds := t.history.ImportedTransfers.Length, 2+t.random.Uint32N(maxImportLength-1), 1+t.random.Uint32N(3)
	for index := range length {
		debitOffset := t.random.Uint32N(importAccountCount)
		creditOffset := (debitOffset + 1 + t.random.Uint32N(importAccountCount-1)) % importAccountCount
		seconds += t.random.Uint32N(3) / 2
		t.history.ImportedTransfers.Append(ImportedTransfer{
			Index: index, Length: length, Seconds: seconds,
			Posting: Posting{Debit: firstAccount + debitOffset, Credit: firstAccount + creditOffset, Amount: 1 + t.random.Int64N(contendedFunds)},
		})
	}
	return firstRow
}

// planImportPage returns a call without transfers if row is endRow.
func (t *Traffic) planImportPage(row, endRow uint32) ImportCall {
	return ImportCall{FirstRow: row, Count: min(1+t.random.Uint32N(maxImportPageSize), endRow-row), CallerIndex: uint32(t.random.IntN(len(t.options.Callers)))}
}

// continueImport posts the page that starts at row. Calls for the next page, and for other versions of this one, overlap with it.
func (t *Traffic) continueImport(row uint32, attemptNumber int) {
	imported := *t.history.ImportedTransfers.GetRow(row)
	endRow := row - imported.Index + imported.Length
	page := t.planImportPage(row, endRow)
	startCall := func(planned ImportCall) {
		t.scheduleCallback(t.drawDelay(10*time.Millisecond), func() { t.callImport(planned, ignoreCall) })
	}
	if next := t.planImportPage(row+page.Count, endRow); next.Count > 0 && t.drawChance(0.5) {
		startCall(next)
	}
	if other := t.planImportPage(row-t.random.Uint32N(min(imported.Index, 2)+1), endRow); t.drawChance(0.5) {
		if other.IsCompareOnly = t.drawChance(0.3); t.drawChance(0.4) {
			other.AlteredCount = 1 + t.random.Uint32N(other.Count)
		}
		startCall(other)
	}
	t.callImport(page, func(call ImportCall) {
		switch nextRow := call.getNextRow(); {
		case nextRow == endRow, call.Failure.Outcome == kaldenv1.Outcome_REFUSED, t.isFinishing:
		case nextRow > row:
			t.continueImport(nextRow, 1)
		case attemptNumber < maxPostAttempts:
			t.scheduleCallback(t.drawDelay(time.Second), func() { t.continueImport(row, attemptNumber+1) })
		}
	})
}

// getNextRow returns the first row that the response does not show to be committed, in any version.
func (c *ImportCall) getNextRow() uint32 {
	if c.Failure.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED {
		return c.FirstRow + c.CommittedCount + 1
	}
	return c.FirstRow + c.CommittedCount
}

// planImportCompletions runs each import to its end or to a refusal, which is permanent, so that no earlier attempt can commit later.
func (t *Traffic) planImportCompletions() (int, step) {
	var firstRows []uint32
	for row := uint32(0); row < t.history.ImportedTransfers.Length; row += t.history.ImportedTransfers.GetRow(row).Length {
		firstRows = append(firstRows, row)
	}
	nextRows := slices.Clone(firstRows)
	return len(firstRows), func(index int, done func(bool)) {
		endRow := firstRows[index] + t.history.ImportedTransfers.GetRow(firstRows[index]).Length
		t.callImport(ImportCall{FirstRow: nextRows[index], Count: endRow - nextRows[index]}, func(call ImportCall) {
			nextRows[index] = call.getNextRow()
			done(call.Code == codes.OK && (nextRows[index] == endRow || call.Failure.Outcome == kaldenv1.Outcome_REFUSED))
		})
	}
}
