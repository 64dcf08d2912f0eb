package workload

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// DefaultAppAccountCount is the number of customers with which the workload app is specified.
const DefaultAppAccountCount = 200_000

const (
	// appReadsPerTransfer reads are two balances and one statement page.
	appReadsPerTransfer = 3
	appPageSize         = 25
	// Of the first pages, activePageShare are of an account of a recent transfer, and nextPageShare are followed by their next.
	activePageShare, nextPageShare = 0.7, 0.05
	// minAppEntriesPerPage is the least Report.EntriesPerPage of a sustained run.
	minAppEntriesPerPage = 20
	// Each customer pays and is paid once in each of initialRoundCount rounds. With its funding, that fills one page.
	initialRoundCount = (appPageSize - 1) / 2
	// initialChunkSize transfers are sent by one call. More than 128 would be bulk work.
	initialChunkSize = 125
	// initialChunksPerCPU chunks are in flight for each CPU of the load generator.
	initialChunksPerCPU = 4
)

func (g *generator) drawAppRead() *readCall {
	if g.appReadCount++; g.appReadCount%appReadsPerTransfer != 0 {
		return g.prepareBalanceRead(g.drawReadAccount())
	}
	return g.preparePageRead(pageRead{kind: KindStatement, accountIndex: g.drawPageAccount(), pageSize: appPageSize, shouldReadNextPage: g.random.Float64() < nextPageShare})
}

func (g *generator) drawPageAccount() int32 {
	if g.random.Float64() < activePageShare {
		if committed, exists := g.drawCommitted(); exists {
			return [...]int32{committed.debitIndex, committed.creditIndex}[g.random.IntN(2)]
		}
	}
	return g.random.Int32N(int32(g.accounts.customerCount))
}

// buildInitialTransfers returns the payments of the customers [start, end) in one round. They depend only on
// the arguments and the account IDs, so a later benchmark can repeat them.
func (a *accountSet) buildInitialTransfers(round, start, end int) []*kaldenv1.TransferRequest {
	creditOffset := 1 + round*(a.customerCount-1)/initialRoundCount
	requests := make([]*kaldenv1.TransferRequest, 0, end-start)
	for index := start; index < end; index++ {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", a.prefix, round, index))
		call := &transferCall{transfer: transfer{
			key: [16]byte(digest[:]), debitIndex: int32(index), creditIndex: int32((index + creditOffset) % a.customerCount),
			amount: 1 + int64(binary.LittleEndian.Uint32(digest[16:])%maxAmount),
		}}
		call.buildRequest(a)
		requests = append(requests, &call.request)
	}
	return requests
}

// postInitialTransfers posts one round after another, so that the records of a page are not adjacent.
// Customer 0 pays last in each round, and its commit tells a later benchmark that the round is complete.
func (b *Benchmark) postInitialTransfers(ctx context.Context) error {
	customerCount := b.accounts.customerCount
	var doneCount atomic.Int64
	for round := range initialRoundCount {
		postChunk := func(ctx context.Context, start, end int) error {
			err := b.commitTransfers(ctx, b.accounts.buildInitialTransfers(round, start, end))
			b.options.OnProgress("posting initial transfers", doneCount.Add(int64(end-start)), int64(initialRoundCount*customerCount))
			return err
		}
		lookup := &kaldenv1.GetRequestRequest{RequestKey: b.accounts.buildInitialTransfers(round, 0, 1)[0].RequestKey}
		last, err := callUntilAvailable(ctx, b.client.Ledger.GetRequest, lookup)
		if err != nil {
			return err
		}
		if last.Outcome == kaldenv1.Outcome_COMMITTED {
			doneCount.Add(int64(customerCount))
			continue
		}
		err = forEachIndex(ctx, divideRoundingUp(customerCount-1, initialChunkSize), initialChunksPerCPU*runtime.GOMAXPROCS(0), func(ctx context.Context, chunk int) error {
			return postChunk(ctx, 1+chunk*initialChunkSize, min(1+(chunk+1)*initialChunkSize, customerCount))
		})
		if err == nil {
			err = postChunk(ctx, 0, 1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
