package workload

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// This file posts the initial entries of the workloads bank and app.

// InitialEntryCount is the number of entries that an aged customer has before the first run.
const InitialEntryCount = 1 + 2*initialRoundCount

const (
	// Each aged customer pays and is paid once in each of initialRoundCount rounds. With its funding, that fills one page.
	initialRoundCount = (appPageSize - 1) / 2
	// initialChunkSize transfers are sent by one call. More than 128 would be bulk work.
	initialChunkSize = 125
	// initialChunksPerCPU chunks are in flight for each CPU of the load generator.
	initialChunksPerCPU = 4
)

// buildInitialTransfers returns the payments of the customers [start, end) in one round. They depend only on
// the arguments, the account IDs and a.agedCount, so a later benchmark can repeat them.
func (a *accountSet) buildInitialTransfers(round, start, end int) []*kaldenv1.TransferRequest {
	keyPrefix := a.prefix
	if a.agedCount < a.customerCount {
		keyPrefix = fmt.Sprint(a.prefix, "/", a.agedCount)
	}
	creditOffset := 1 + round*(a.agedCount-1)/initialRoundCount
	requests := make([]*kaldenv1.TransferRequest, 0, end-start)
	for index := start; index < end; index++ {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d", keyPrefix, round, index))
		call := &transferCall{transfer: transfer{
			key: [16]byte(digest[:]), debitIndex: int32(index), creditIndex: int32((index + creditOffset) % a.agedCount),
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
	agedCount := b.accounts.agedCount
	chunkCount, roundDuration := divideRoundingUp(agedCount-1, initialChunkSize), b.options.AgingDuration/initialRoundCount
	var doneCount atomic.Int64
	for round := range initialRoundCount {
		postChunk := func(ctx context.Context, start, end int) error {
			err := b.commitTransfers(ctx, b.accounts.buildInitialTransfers(round, start, end))
			b.options.OnProgress("posting initial transfers", doneCount.Add(int64(end-start)), int64(initialRoundCount*agedCount))
			return err
		}
		lookup := &kaldenv1.GetRequestRequest{RequestKey: b.accounts.buildInitialTransfers(round, 0, 1)[0].RequestKey}
		last, err := callUntilAvailable(ctx, b.client.Ledger.GetRequest, lookup)
		if err != nil {
			return err
		}
		if last.Outcome == kaldenv1.Outcome_COMMITTED {
			doneCount.Add(int64(agedCount))
			continue
		}
		startTime := time.Now()
		err = forEachIndex(ctx, chunkCount, initialChunksPerCPU*runtime.GOMAXPROCS(0), func(ctx context.Context, chunk int) error {
			if err := sleepUntil(ctx, startTime.Add(roundDuration/time.Duration(chunkCount)*time.Duration(chunk+1))); err != nil {
				return err
			}
			return postChunk(ctx, 1+chunk*initialChunkSize, min(1+(chunk+1)*initialChunkSize, agedCount))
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
