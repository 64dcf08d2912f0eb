package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/versions"
)

// MaxImportPostingCount is the largest number of postings in one call of an import.
const MaxImportPostingCount = 4096

// importSegmentSize consecutive transfers of an import have adjacent request rows.
const importSegmentSize = 1 << 12

// ComputeImportDigest returns the request digest of the transfer at index, which must never change. It is
// a hash of the segment in 4 bytes, the
// offset in the segment in 2, and a hash of index in 10. A chain is thus mostly in one range, and a large import in all.
func ComputeImportDigest(importID string, index uint64) (digest txn.Digest) {
	input := append(append(make([]byte, 0, 192), "kalden import v1\n"...), importID...)
	segmentHash := sha256.Sum256(binary.BigEndian.AppendUint64(append(input, 0), index/importSegmentSize))
	indexHash := sha256.Sum256(binary.BigEndian.AppendUint64(append(input, 1), index))
	copy(digest[:txn.ChainPrefixSize], segmentHash[:])
	binary.BigEndian.PutUint16(digest[txn.ChainPrefixSize:], uint16(index%importSegmentSize))
	copy(digest[txn.ChainPrefixSize+2:], indexHash[:])
	return digest
}

func convertImportedTransfer(importID string, transfer *kaldenv1.ImportedTransfer) *kaldenv1.TransferRequest {
	return &kaldenv1.TransferRequest{
		RequestKey: importID, Postings: transfer.GetPostings(), ValueDate: transfer.GetValueDate(), Reference: transfer.GetReference(),
		OriginalTime: transfer.GetOriginalTime(), ExternalId: transfer.GetExternalId(), Force: true,
	}
}

// ValidateImportedTransfer returns an InvalidArgument error that names the first malformed field.
func ValidateImportedTransfer(transfer *kaldenv1.ImportedTransfer) error {
	return cmp.Or(validateTransfer(convertImportedTransfer("import", transfer)), validateOriginalYear(transfer.GetOriginalTime()))
}

type importCall struct {
	request      *kaldenv1.ImportTransfersRequest
	calls        []*transferCall
	transactions []*txn.Transaction
	// invalidErr is set if an original time or a value date is out of range.
	invalidErr error
}

// NewImportCall prepares a part of an import by the client identity caller.
func NewImportCall(caller string, request *kaldenv1.ImportTransfersRequest) Call[*kaldenv1.ImportTransfersResponse] {
	call := &importCall{request: request}
	if err := call.prepareTransfers(caller); err != nil {
		return &rejectedCall[*kaldenv1.ImportTransfersResponse]{err: err}
	}
	return call
}

// CountImportPostings returns the number of postings in request, and at least one for each transfer.
func CountImportPostings(request *kaldenv1.ImportTransfersRequest) (postingCount int) {
	for _, transfer := range request.GetTransfers() {
		postingCount += max(len(transfer.GetPostings()), 1)
	}
	return postingCount
}

func (c *importCall) prepareTransfers(caller string) error {
	request := c.request
	if err := requestKeySyntax.validateName("import_id", request.GetImportId()); err != nil {
		return err
	}
	if count := CountImportPostings(request); count == 0 || count > MaxImportPostingCount {
		return newFieldError("transfers has %d postings, expected 1 to %d", count, MaxImportPostingCount)
	}
	if request.StartIndex >= 1<<63 {
		return newFieldError("start_index=%d must be below 2^63", request.StartIndex)
	}
	// An account would reject these inversions too, but only after a part of the call has committed, and in whole seconds.
	lastIndexes := make(map[string]int, len(request.Transfers))
	for index, transfer := range request.Transfers {
		if transfer.GetOriginalTime() == "" {
			return newFieldError("transfers[%d].original_time is required", index)
		}
		call, err := prepareTransfer(caller, convertImportedTransfer(request.ImportId, transfer), transfer.SourceId)
		if err == nil {
			err = checkNetting(call.transaction.Adds)
		}
		if err != nil {
			return newFieldError("transfers[%d].%v", index, err)
		}
		for _, add := range call.transaction.Adds {
			if lastIndex, hasEntry := lastIndexes[add.AccountID]; hasEntry && call.body.OriginalTime < c.calls[lastIndex].body.OriginalTime {
				return newFieldError("transfers[%d].original_time=%q precedes that of transfers[%d], which also has account %q",
					index, transfer.OriginalTime, lastIndex, add.AccountID)
			}
			lastIndexes[add.AccountID] = index
		}
		digest := ComputeImportDigest(request.ImportId, request.StartIndex+uint64(index))
		call.header.RequestDigest, call.transaction.Digest = digest, digest
		c.calls, c.transactions = append(c.calls, call), append(c.transactions, &call.transaction)
	}
	return c.limitSequenceNumbers()
}

// ListImportAccounts returns the account IDs that request.EntryCounts refers to, in its order.
func ListImportAccounts(request *kaldenv1.ImportTransfersRequest) (accountIDs []string) {
	isListed := map[string]bool{}
	for _, transfer := range request.Transfers {
		for _, posting := range transfer.Postings {
			for _, accountID := range [...]string{posting.DebitAccountId, posting.CreditAccountId} {
				if !isListed[accountID] {
					isListed[accountID], accountIDs = true, append(accountIDs, accountID)
				}
			}
		}
	}
	return accountIDs
}

// limitSequenceNumbers applies request.EntryCounts. The limit of an Add is loose while earlier ones have not
// committed, but the first of those has an exact one, and the chain commits nothing after a refusal.
func (c *importCall) limitSequenceNumbers() error {
	entryCounts := c.request.EntryCounts
	if len(entryCounts) == 0 {
		return nil
	}
	accountIDs := ListImportAccounts(c.request)
	if len(entryCounts) != len(accountIDs) {
		return newFieldError("entry_counts has %d values, expected none or one for each of %d accounts", len(entryCounts), len(accountIDs))
	}
	sequenceNumbers := make(map[string]uint64, len(accountIDs))
	for index, entryCount := range entryCounts {
		if entryCount >= 1<<62 {
			return newFieldError("entry_counts[%d]=%d must be below 2^62", index, entryCount)
		}
		sequenceNumbers[accountIDs[index]] = entryCount
	}
	for _, transaction := range c.transactions {
		for index, add := range transaction.Adds {
			sequenceNumbers[add.AccountID]++
			modifiers := *add.Modifiers
			modifiers.MaxSequenceNumber = sequenceNumbers[add.AccountID]
			transaction.Adds[index].Modifiers = &modifiers
		}
	}
	return nil
}

// Start implements Call.
func (c *importCall) Start(ledger *Ledger, deadline time.Duration, done func()) {
	hasSourceID := slices.ContainsFunc(c.calls, func(call *transferCall) bool { return call.body.SourceID != "" })
	if err := ledger.transactions.RequireVersion(versions.SourceIDs); err != nil && hasSourceID && !c.request.CompareOnly {
		c.calls[0].result = txn.Result{Outcome: txn.OutcomeNotAttempted, Err: fmt.Errorf("source_id: %w", err)}
		done()
		return
	}
	var firstErr error
	pendingCount, failedIndex := len(c.calls), len(c.calls)
	for index, call := range c.calls {
		valueDate := call.body.ValueDate
		if c.request.CompareOnly {
			valueDate = "" // An importer learns from the comparison which value dates can still be corrected.
		}
		call.checkDates(ledger.transactions, c.request.Transfers[index].OriginalTime, valueDate, deadline, func(err error) {
			if err != nil && index < failedIndex {
				firstErr, failedIndex = err, index
			}
			switch pendingCount--; {
			case pendingCount > 0:
			case firstErr == nil:
				c.executeTransfers(ledger, deadline, done)
			case isFieldError(firstErr):
				c.invalidErr = newFieldError("transfers[%d].%v", failedIndex, firstErr)
				done()
			default:
				c.calls[0].result = txn.Result{Outcome: txn.OutcomeNotAttempted, Err: firstErr}
				done()
			}
		})
	}
}

func (c *importCall) executeTransfers(ledger *Ledger, deadline time.Duration, done func()) {
	pendingCount := len(c.calls)
	finishTransfer := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	for _, call := range c.calls {
		call.bindCall(ledger, deadline, finishTransfer)
	}
	if c.request.CompareOnly {
		for _, transaction := range c.transactions {
			ledger.transactions.LookUpTransaction(transaction)
		}
		return
	}
	importID, index := c.request.ImportId, c.request.StartIndex
	idHash := sha256.Sum256([]byte(importID))
	start := txn.ChainStart{ChainID: binary.BigEndian.Uint64(idHash[:]), Index: index, Predecessor: ComputeImportDigest(importID, index-1)}
	ledger.transactions.ExecuteChain(start, c.transactions)
}

// GetResult implements Call.
func (c *importCall) GetResult() (*kaldenv1.ImportTransfersResponse, error) {
	if c.invalidErr != nil {
		return nil, c.invalidErr
	}
	for index, call := range c.calls {
		if call.result.Outcome == txn.OutcomeCommitted {
			continue
		}
		failure := convertResult(call.header.Caller, "", &call.result)
		switch failure.IsFinal = false; {
		case call.result.Err != nil:
			failure.Message = fmt.Sprintf("%v; repeating the call is safe", call.result.Err)
		case call.result.Outcome == txn.OutcomeKeyReused:
			failure.Message = fmt.Sprintf("import_id=%q has a different transfer at index %d, as transfer_id=%d",
				c.request.ImportId, c.request.StartIndex+uint64(index), failure.OriginalTransferId)
		case call.result.Outcome != txn.OutcomeRefused:
			failure.Message = "the transfer has not committed"
		case failure.Reason == kaldenv1.Reason_IMPORT_OUT_OF_ORDER && len(c.request.EntryCounts) > 0:
			failure.Message += ", or more entries than entry_counts allows"
		}
		return &kaldenv1.ImportTransfersResponse{CommittedCount: uint32(index), Failure: failure}, nil
	}
	return &kaldenv1.ImportTransfersResponse{CommittedCount: uint32(len(c.calls))}, nil
}
