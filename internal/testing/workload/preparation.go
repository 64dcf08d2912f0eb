package workload

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// readChunkSize balances are read together.
	readChunkSize = 1000
	// The customers form stripeCount stripes of chunks. A chunk is opened by one call and funded by one transfer,
	// after the previous chunk of its stripe, so a binary search finds where an earlier benchmark has stopped.
	// A larger batch of openings would be bulk work, which a gateway holds back in favour of the fundings.
	stripeCount      = 1024
	openingChunkSize = postingsPerFunding
	// stripesPerCPU stripes are in progress for each CPU of the load generator.
	stripesPerCPU = 32
)

// prepareAccounts opens and funds the missing accounts, and then loads the balances of the sample.
func (b *Benchmark) prepareAccounts(ctx context.Context) error {
	accounts := b.accounts
	if err := b.openAccounts(ctx, listIndexes(accounts.getMerchantIndex(), accounts.getSourceIndex()+1)); err != nil {
		return err
	}
	stripeSize := divideRoundingUp(accounts.customerCount, stripeCount*openingChunkSize) * openingChunkSize
	var doneCount atomic.Int64
	addProgress := func(count int) {
		b.options.OnProgress("opening accounts", doneCount.Add(int64(count)), int64(accounts.customerCount))
	}
	workerCount := min(stripesPerCPU*runtime.GOMAXPROCS(0), stripeCount/4)
	err := forEachIndex(ctx, divideRoundingUp(accounts.customerCount, stripeSize), workerCount, func(ctx context.Context, stripe int) error {
		return b.prepareStripe(ctx, stripe*stripeSize, min((stripe+1)*stripeSize, accounts.customerCount), addProgress)
	})
	if err == nil && b.mix.isApp {
		err = b.postInitialTransfers(ctx)
	}
	if err != nil {
		return err
	}
	return b.loadBalances(ctx)
}

// prepareStripe funds a chunk after it has opened the next, by when the locks of the openings are resolved.
func (b *Benchmark) prepareStripe(ctx context.Context, start, end int, addProgress func(count int)) error {
	first, err := b.findUnfundedChunk(ctx, start, end)
	if err != nil {
		return err
	}
	addProgress(min(first, end) - start)
	listChunk := func(chunkStart int) []int {
		return listIndexes(min(max(chunkStart, first), end), min(max(chunkStart+openingChunkSize, first), end))
	}
	for next := first; next < end+2*openingChunkSize && err == nil; next += openingChunkSize {
		var calls errgroup.Group
		if opened := listChunk(next); len(opened) > 0 {
			calls.Go(func() error { return b.openAccounts(ctx, opened) })
		}
		if funded := listChunk(next - 2*openingChunkSize); len(funded) > 0 {
			calls.Go(func() error {
				defer addProgress(len(funded))
				// The key makes a funding that an interrupted benchmark has left in flight apply once.
				return b.commitTransfers(ctx, b.accounts.buildFundings(funded, func() string { return "fund-" + b.accounts.getID(funded[0]) }))
			})
		}
		err = calls.Wait()
	}
	return err
}

// findUnfundedChunk returns the start of the first chunk of the stripe [start, end) that is not funded, or at least end.
func (b *Benchmark) findUnfundedChunk(ctx context.Context, start, end int) (int, error) {
	low, high := 0, divideRoundingUp(end-start, openingChunkSize)
	for low < high {
		middle := (low + high) / 2
		response, err := b.readBalances(ctx, []int{start + middle*openingChunkSize}, 0)
		switch {
		case err == nil && response.Balances[0].Balance > 0:
			low = middle + 1
		case err == nil || status.Code(err) == codes.NotFound:
			high = middle
		default:
			return start, err
		}
	}
	return start + low*openingChunkSize, nil
}

// loadBalances reads the balances of the sample, and funds the accounts that have too little.
func (b *Benchmark) loadBalances(ctx context.Context) error {
	err := b.readSample(ctx, "reading balances", 0, func(index int, balance *kaldenv1.Balance) {
		b.accounts.findBalance(index).Store(balance.Balance)
	})
	if err != nil {
		return err
	}
	depleted := slices.DeleteFunc(b.accounts.listSampledIndexes(0, len(b.accounts.balances)-1), func(index int) bool {
		return b.accounts.findBalance(index).Load() >= fundingAmount/2
	})
	return b.commitTransfers(ctx, b.accounts.buildFundings(depleted, rand.Text))
}

// readSample calls visit concurrently with the balance at timestamp of each account of the sample.
func (b *Benchmark) readSample(ctx context.Context, stage string, timestamp uint64, visit func(index int, balance *kaldenv1.Balance)) error {
	var doneCount atomic.Int64
	slotCount := len(b.accounts.balances)
	return forEachIndex(ctx, divideRoundingUp(slotCount, readChunkSize), min(runtime.GOMAXPROCS(0), 16), func(ctx context.Context, chunk int) error {
		indexes := b.accounts.listSampledIndexes(chunk*readChunkSize, min((chunk+1)*readChunkSize, slotCount))
		response, err := b.readBalances(ctx, indexes, timestamp)
		if err != nil {
			return err
		}
		for position, balance := range response.Balances {
			visit(indexes[position], balance)
		}
		b.options.OnProgress(stage, doneCount.Add(int64(len(indexes))), int64(slotCount))
		return nil
	})
}

func (b *Benchmark) readBalances(ctx context.Context, indexes []int, timestamp uint64) (*kaldenv1.ReadBalancesResponse, error) {
	request := &kaldenv1.ReadBalancesRequest{Timestamp: timestamp}
	for _, index := range indexes {
		request.AccountIds = append(request.AccountIds, b.accounts.getID(index))
	}
	response, err := callUntilAvailable(ctx, b.client.Ledger.ReadBalances, request)
	if err == nil && len(response.Balances) != len(indexes) {
		return nil, fmt.Errorf("read of %d balances returned %d", len(indexes), len(response.Balances))
	}
	return response, err
}

func (b *Benchmark) openAccounts(ctx context.Context, indexes []int) error {
	pending := b.accounts.buildOpenings(indexes)
	return retryUntilAvailable(ctx, func(ctx context.Context) error {
		response, err := b.client.Ledger.BatchOpenAccounts(ctx, &kaldenv1.BatchOpenAccountsRequest{Accounts: pending})
		if err != nil {
			return err
		}
		var failed []*kaldenv1.OpenAccountRequest
		for index, result := range response.Results {
			if result.Error != nil {
				failed = append(failed, pending[index])
				err = status.Errorf(codes.Code(result.Error.Code), "open account %q: %s", pending[index].Id, result.Error.Message)
			}
		}
		pending = failed
		return err
	})
}

func (b *Benchmark) commitTransfers(ctx context.Context, transfers []*kaldenv1.TransferRequest) error {
	return retryUntilAvailable(ctx, func(ctx context.Context) error {
		for _, result := range b.client.PostTransfers(ctx, transfers) {
			if !isFinal(result) {
				return status.Errorf(codes.Unavailable, "post transfer: %v", result)
			}
			if result.Outcome != kaldenv1.Outcome_COMMITTED {
				return fmt.Errorf("post transfer: %v", result)
			}
		}
		return nil
	})
}
