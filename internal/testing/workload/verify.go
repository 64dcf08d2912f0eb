package workload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// concurrentCallCount single-item calls are in flight during verification. The client batches them.
const concurrentCallCount = 512

// statementSegmentCount pages of a shared merchant's statement are in flight.
const statementSegmentCount = 16

// Verification is the comparison of the ledger with everything that the benchmark was told.
type Verification struct {
	// CommittedCount transfers committed in all runs. SettledCount had an unknown outcome at first.
	CommittedCount int64 `json:"committed_count"`
	SettledCount   int64 `json:"settled_count"`
	// BalanceCount balances were compared at one snapshot.
	BalanceCount int `json:"balance_count"`
	// EvidenceCount of the committed transfers, a random sample, had their evidence checked.
	EvidenceCount int `json:"evidence_count"`
	// EntryCount entries of statement pages had their counterparty and reference compared with a sent transfer.
	EntryCount     int64 `json:"entry_count"`
	ViolationCount int64 `json:"violation_count"`
	// Violations describes the first few.
	Violations []string `json:"violations"`
}

// GetError returns nil if every answer was right, and otherwise the violations.
func (v *Verification) GetError() error {
	if v.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("verification found %d violations:\n%s", v.ViolationCount, strings.Join(v.Violations, "\n"))
}

// Verify checks the balances and the evidence. An error means that the check could not be
// completed; wrong answers, also those during the runs, are in the Verification.
func (b *Benchmark) Verify(ctx context.Context) (*Verification, error) {
	balanceCount, err := b.verifyBalances(ctx)
	if err != nil {
		return nil, fmt.Errorf("verify balances: %w", err)
	}
	sample := b.history.getSample()
	if err := b.verifyEvidence(ctx, sample); err != nil {
		return nil, fmt.Errorf("verify evidence: %w", err)
	}
	if b.options.SharedMerchant != "" {
		if err := b.verifyMerchantStatement(ctx, sample); err != nil {
			return nil, fmt.Errorf("verify the statement of %q: %w", b.accounts.merchantID, err)
		}
	}
	return &Verification{
		CommittedCount: b.history.committedCount, SettledCount: b.history.settledCount,
		BalanceCount: balanceCount, EvidenceCount: len(sample), EntryCount: b.history.checkedEntryCount.Load(),
		ViolationCount: b.history.violationCount, Violations: slices.Clone(b.history.violations),
	}, nil
}

// settleUnknownOutcomes looks up each transfer with an unknown outcome, and cancels it if that is not final.
func (b *Benchmark) settleUnknownOutcomes(ctx context.Context) error {
	unsettled := b.history.unsettled
	b.history.unsettled = nil
	var doneCount, committedCount atomic.Int64
	err := forEachIndex(ctx, len(unsettled), concurrentCallCount, func(ctx context.Context, index int) error {
		requestKey := unsettled[index].getRequestKey()
		result, err := callUntilAvailable(ctx, b.client.Ledger.GetRequest, &kaldenv1.GetRequestRequest{RequestKey: requestKey})
		if err == nil && !isFinal(result) {
			result, err = callUntilAvailable(ctx, b.client.Ledger.CancelRequest, &kaldenv1.CancelRequestRequest{RequestKey: requestKey})
		}
		switch {
		case err != nil:
			return fmt.Errorf("settle request_key=%q: %w", requestKey, err)
		case !isFinal(result):
			b.history.addViolation("cancel returned the result {%v}, which is not final", result)
		case result.Outcome != kaldenv1.Outcome_CANCELLED && b.history.recordResult(&unsettled[index], result):
			committedCount.Add(1)
		}
		b.options.OnProgress("settling unknown outcomes", doneCount.Add(1), int64(len(unsettled)))
		return nil
	})
	b.history.settledCount += doneCount.Load()
	b.history.committedCount += committedCount.Load()
	return err
}

// verifyBalances compares the sampled balances at one snapshot, and returns their number. Other
// benchmarks change a shared merchant's balance, so that one is then left out. The sum needs every balance.
func (b *Benchmark) verifyBalances(ctx context.Context) (int, error) {
	first, err := b.readBalances(ctx, []int{0}, 0)
	if err != nil {
		return 0, err
	}
	var sum, balanceCount atomic.Int64
	err = b.readSample(ctx, "verifying balances", first.Timestamp, func(index int, actual *kaldenv1.Balance) {
		if b.options.SharedMerchant != "" && index == b.accounts.getMerchantIndex() {
			return
		}
		if expected := b.accounts.findBalance(index).Load(); actual.Balance != expected || actual.AccountId != b.accounts.getID(index) {
			b.history.addViolation("account %q has {%v} at timestamp=%d; the acknowledged transfers give balance=%d",
				b.accounts.getID(index), actual, first.Timestamp, expected)
		}
		sum.Add(actual.Balance)
		balanceCount.Add(1)
	})
	if err == nil && int(balanceCount.Load()) > b.accounts.getSourceIndex() && sum.Load() != 0 {
		b.history.addViolation("the balances at timestamp=%d sum to %d instead of zero", first.Timestamp, sum.Load())
	}
	return int(balanceCount.Load()), err
}

// verifyMerchantStatement checks that the merchant's statement is gapless from the first to the last of its
// sampled transfers, and has each of them exactly once. It reads statementSegmentCount periods concurrently.
func (b *Benchmark) verifyMerchantStatement(ctx context.Context, sample []transfer) error {
	expectedAmounts, entryCounts := map[uint64]int64{}, map[uint64]int{}
	minTimestamp, maxTimestamp := uint64(math.MaxUint64), uint64(0)
	for _, t := range sample {
		switch b.accounts.getMerchantIndex() {
		case int(t.creditIndex):
			expectedAmounts[t.transferID] = t.amount
		case int(t.debitIndex):
			expectedAmounts[t.transferID] = -t.amount
		default:
			continue
		}
		minTimestamp, maxTimestamp = min(minTimestamp, t.transferID), max(maxTimestamp, t.commitTimestamp)
	}
	if len(expectedAmounts) == 0 {
		return nil
	}
	// Segments are in descending order. The first has no upper bound, so it also has a late duplicate.
	var segments [statementSegmentCount]statementSegment
	segmentLength := (maxTimestamp - minTimestamp) / statementSegmentCount
	err := forEachIndex(ctx, len(segments), len(segments), func(ctx context.Context, index int) (err error) {
		request := &kaldenv1.ListEntriesRequest{Id: b.accounts.merchantID, PageSize: 1000, Descending: true, AmountsOnly: true}
		if request.MinTimestamp = minTimestamp + uint64(len(segments)-1-index)*segmentLength; index > 0 {
			request.MaxTimestamp = request.MinTimestamp + segmentLength - 1
		}
		if index == 0 || segmentLength > 0 {
			segments[index], err = b.readStatementSegment(ctx, request, expectedAmounts)
		}
		return err
	})
	if err != nil {
		return err
	}
	var oldest *kaldenv1.Entry
	for _, segment := range segments {
		if oldest != nil && segment.newest != nil && !isStatementConsistent([]*kaldenv1.Entry{oldest, segment.newest}) {
			b.history.addViolation("statement of %q is inconsistent below sequence_number=%d", b.accounts.merchantID, oldest.SequenceNumber)
		}
		oldest = cmp.Or(segment.oldest, oldest)
		for _, transferID := range segment.sampledIDs {
			entryCounts[transferID]++
		}
	}
	for transferID, amount := range expectedAmounts {
		if entryCounts[transferID] != 1 {
			b.history.addViolation("statement of %q has %d entries with transfer_id=%d amount=%d", b.accounts.merchantID, entryCounts[transferID], transferID, amount)
		}
	}
	return nil
}

// statementSegment summarizes the entries of a period. newest and oldest are nil if there are none.
type statementSegment struct {
	newest, oldest *kaldenv1.Entry
	// sampledIDs has the transfer ID of each entry that has its expected amount.
	sampledIDs []uint64
}

// readStatementSegment reads all pages of a descending request, and checks that they are gapless.
func (b *Benchmark) readStatementSegment(ctx context.Context, request *kaldenv1.ListEntriesRequest, expectedAmounts map[uint64]int64) (segment statementSegment, err error) {
	for hasNextPage := true; hasNextPage; hasNextPage = request.PageToken != "" {
		page, err := callUntilAvailable(ctx, b.client.Ledger.ListEntries, request)
		if err != nil {
			return segment, err
		}
		request.PageToken = page.NextPageToken
		for _, entry := range page.Entries {
			if segment.oldest != nil && !isStatementConsistent([]*kaldenv1.Entry{segment.oldest, entry}) {
				b.history.addViolation("statement of %q is inconsistent below sequence_number=%d", request.Id, segment.oldest.SequenceNumber)
			}
			segment.newest, segment.oldest = cmp.Or(segment.newest, entry), entry
			if amount, isSampled := expectedAmounts[entry.TransferId]; isSampled && amount == entry.Amount {
				segment.sampledIDs = append(segment.sampledIDs, entry.TransferId)
			}
		}
	}
	return segment, nil
}
