package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/domain/ledger"
)

const (
	openingBatchSize = 2000
	// maxCallCount calls that open accounts or compare transfers are in flight.
	maxCallCount = 6
)

// retryCall repeats call while it fails with a transient error, for up to RetryTimeout.
// The first attempt has the client's timeout. One that exceeds it, as on a slow link, gives the next twice as long.
func (i *importer) retryCall(ctx context.Context, call func(context.Context) error) error {
	var timeout time.Duration
	attemptCall := func() error {
		attemptCtx, startTime := ctx, time.Now()
		if timeout > 0 {
			var cancel context.CancelFunc
			attemptCtx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		err := call(attemptCtx)
		if duration := time.Since(startTime); status.Code(err) == codes.DeadlineExceeded {
			timeout = max(timeout, duration, min(2*duration, i.RetryTimeout))
		}
		return err
	}
	if err := attemptCall(); !client.IsTransient(err) {
		return err
	}
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := attemptCall()
		if err != nil && !client.IsTransient(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(i.RetryTimeout), backoff.WithBackOff(&backoff.ExponentialBackOff{
		InitialInterval: 10 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: time.Second,
	}))
	return err
}

func (i *importer) listMissingAccounts() (missing []*account) {
	for _, candidate := range i.accounts {
		if !candidate.exists {
			missing = append(missing, candidate)
		}
	}
	slices.SortFunc(missing, func(left, right *account) int { return cmp.Compare(left.openingLine, right.openingLine) })
	return missing
}

func (i *importer) openAccounts(ctx context.Context) error {
	missing := i.listMissingAccounts()
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallCount)
	var openedCount atomic.Int64
	for accounts := range slices.Chunk(missing, openingBatchSize) {
		calls.Go(func() error {
			err := i.retryCall(ctx, func(ctx context.Context) error { return i.openBatch(ctx, accounts) })
			i.OnProgress("opening accounts", openedCount.Add(int64(len(accounts))), int64(len(missing)))
			return err
		})
	}
	return calls.Wait()
}

func (i *importer) openBatch(ctx context.Context, accounts []*account) error {
	request := &kaldenv1.BatchOpenAccountsRequest{}
	for _, opened := range accounts {
		request.Accounts = append(request.Accounts, opened.opening)
	}
	response, err := i.Ledger.BatchOpenAccounts(ctx, request)
	for index, result := range response.GetResults() {
		if result.Error != nil {
			return status.Errorf(codes.Code(result.Error.Code), "line %d: %s", accounts[index].openingLine, result.Error.Message)
		}
	}
	return err
}

// batch is the transfers of one call that are not known to have committed, and their lines.
type batch struct {
	request *kaldenv1.ImportTransfersRequest
	lines   []int
	// otherSourceIDs has what each transfer would store under the other value of AllowRepeatedIDs.
	// An earlier run may have had that value, or been of a release that stored no id.
	otherSourceIDs []string
}

func (b *batch) swapSourceIDs() {
	for index, transfer := range b.request.Transfers {
		transfer.SourceId, b.otherSourceIDs[index] = b.otherSourceIDs[index], transfer.SourceId
	}
}

// readBatches calls visit for the transfers from startIndex on, until it returns false.
func (i *importer) readBatches(ctx context.Context, stage string, startIndex int, visit func(*batch) bool) error {
	var current *batch
	index, postingCount, needsMore := 0, 0, true
	err := i.readRecords(ctx, stage, func(next record) bool {
		if next.transfer == nil {
			return true
		}
		if index++; index <= startIndex {
			return true
		}
		if postingCount += len(next.transfer.Postings); postingCount > ledger.MaxImportPostingCount {
			needsMore, current, postingCount = visit(current), nil, len(next.transfer.Postings)
		}
		if current == nil {
			current = &batch{request: &kaldenv1.ImportTransfersRequest{ImportId: i.report.ImportID, StartIndex: uint64(index - 1)}}
		}
		current.request.Transfers, current.lines = append(current.request.Transfers, next.transfer), append(current.lines, next.line)
		otherSourceID := ""
		if i.AllowRepeatedIDs {
			otherSourceID = next.getSourceID()
		}
		current.otherSourceIDs = append(current.otherSourceIDs, otherSourceID)
		return needsMore
	})
	if err == nil && needsMore && current != nil {
		visit(current)
	}
	return err
}

// errUncommitted is the first transfer of a comparison that has not committed.
var errUncommitted = errors.New("the transfer has not committed")

// callImport makes a write conditional on the entries that the checks have seen.
func (i *importer) callImport(ctx context.Context, request *kaldenv1.ImportTransfersRequest) (*kaldenv1.ImportTransfersResponse, error) {
	if request.CompareOnly || i.AllowEqualRows && !i.hasIDs {
		return i.Import.ImportTransfers(ctx, request)
	}
	conditional := &kaldenv1.ImportTransfersRequest{ImportId: request.ImportId, StartIndex: request.StartIndex, Transfers: request.Transfers}
	for _, accountID := range ledger.ListImportAccounts(request) {
		conditional.EntryCounts = append(conditional.EntryCounts, i.accounts[accountID].entryCount)
	}
	response, err := i.Import.ImportTransfers(ctx, conditional)
	for _, transfer := range request.Transfers[:response.GetCommittedCount()] {
		entries, _ := convertTransfer(transfer).ComputeEntries(nil) // checkFile has reported any error.
		for _, entry := range entries {
			i.accounts[entry.AccountID].entryCount++
		}
	}
	if response.GetFailure().GetReason() == kaldenv1.Reason_IMPORT_OUT_OF_ORDER {
		i.conflictingRequest = conditional
	}
	return response, err
}

// advanceBatch makes one call, and removes the transfers that have committed from b.
func (i *importer) advanceBatch(ctx context.Context, b *batch) (*kaldenv1.ImportTransfersResponse, error) {
	response, err := i.callImport(ctx, b.request)
	count := response.GetCommittedCount()
	b.request.StartIndex += uint64(count)
	b.request.Transfers, b.lines, b.otherSourceIDs = b.request.Transfers[count:], b.lines[count:], b.otherSourceIDs[count:]
	return response, err
}

// sendBatch removes the transfers that have committed from b. A comparison leaves each with the source ID that it has in the ledger.
func (i *importer) sendBatch(ctx context.Context, b *batch) error {
	response, err := i.advanceBatch(ctx, b)
	for hasProgress := true; hasProgress && b.request.CompareOnly && response.GetFailure().GetReason() == kaldenv1.Reason_REQUEST_KEY_REUSED; {
		b.swapSourceIDs()
		response, err = i.advanceBatch(ctx, b)
		hasProgress = response.GetCommittedCount() > 0
	}
	if err != nil {
		return err
	}
	failure := response.Failure
	switch {
	case failure == nil:
		return nil
	case failure.Outcome == kaldenv1.Outcome_NOT_FOUND:
		return errUncommitted
	case failure.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED && b.request.StartIndex == 0:
		return newLineError(b.lines[0], "an earlier run has imported another transfer at this position, as transfer_id=%d; imported rows cannot change, "+
			"so if this is another file, give it a new --import-id", failure.OriginalTransferId)
	case failure.Reason == kaldenv1.Reason_REQUEST_KEY_REUSED:
		return newLineError(b.lines[0], "an earlier run has imported another transfer at this position, as transfer_id=%d; imported rows cannot change", failure.OriginalTransferId)
	case failure.Outcome == kaldenv1.Outcome_REFUSED:
		return newLineError(b.lines[0], "%s: %s", failure.Reason, failure.Message)
	}
	return status.Errorf(codes.Unavailable, "line %d: %s", b.lines[0], failure.Message)
}

// compareTransfers finds the transfers that earlier runs have imported. It waits for those that a killed run has left in flight.
func (i *importer) compareTransfers(ctx context.Context) error {
	err := i.sendBatches(ctx, "comparing with the ledger", true, func(transfer *kaldenv1.ImportedTransfer, line int) {
		for _, posting := range transfer.Postings {
			for _, changed := range [...]*account{i.accounts[posting.DebitAccountId], i.accounts[posting.CreditAccountId]} {
				if changed.committedLine != line {
					changed.addCommittedEntry(line, i.getIDKinds(transfer.SourceId, transfer.ExternalId), transfer.OriginalTime)
				}
			}
		}
		i.report.ExistingTransferCount++
	})
	if errors.Is(err, errUncommitted) {
		return nil
	}
	return err
}

func (i *importer) postTransfers(ctx context.Context) error {
	lastLine := 0
	err := i.sendBatches(ctx, "importing transfers", false, func(_ *kaldenv1.ImportedTransfer, line int) { lastLine = line })
	if err != nil && lastLine > 0 {
		return fmt.Errorf("%w; the transfers up to line %d are imported", err, lastLine)
	}
	return err
}

// sendBatches sends the transfers that are not known to exist, and calls onCommitted for them in order. Only comparisons overlap:
// the cluster would commit a later call after the rows of another version of the file. A call that fails is repeated once its predecessor has succeeded.
func (i *importer) sendBatches(ctx context.Context, stage string, isComparison bool, onCommitted func(_ *kaldenv1.ImportedTransfer, line int)) error {
	if i.report.ExistingTransferCount == i.report.TransferCount {
		return nil
	}
	calls, callCtx := errgroup.WithContext(ctx)
	// A gateway may admit overlapping calls out of order until it has measured its capacity, so their number grows by one per call.
	permits, permitCount := make(chan struct{}, maxCallCount), 1
	permits <- struct{}{}
	previousDone := make(chan struct{})
	close(previousDone)
	readErr := i.readBatches(callCtx, stage, i.report.ExistingTransferCount, func(b *batch) bool {
		select {
		case <-permits:
		case <-callCtx.Done():
			return false
		}
		transfers, lines, predecessorDone, done := b.request.Transfers, b.lines, previousDone, make(chan struct{})
		b.request.CompareOnly, previousDone = isComparison, done
		calls.Go(func() error {
			err := i.sendBatch(callCtx, b)
			select {
			case <-predecessorDone:
			case <-callCtx.Done():
				return callCtx.Err()
			}
			if client.IsTransient(err) {
				err = i.retryCall(callCtx, func(ctx context.Context) error { return i.sendBatch(ctx, b) })
			}
			for index, transfer := range transfers[:len(transfers)-len(b.lines)] {
				onCommitted(transfer, lines[index])
			}
			if err != nil {
				return err
			}
			if permits <- struct{}{}; isComparison && permitCount < maxCallCount {
				permitCount++
				permits <- struct{}{}
			}
			close(done)
			return nil
		})
		return true
	})
	return cmp.Or(calls.Wait(), readErr, ctx.Err())
}
