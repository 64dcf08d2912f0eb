package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/workload"
)

// These scale a bank's ledger down to one machine. journal/decisions/bank-workload.md has the measurements.
const (
	bankAgingDuration = 150 * time.Second
	// A node starts one archive pass a second, so with more ranges the periods would be longer.
	bankRangesPerTable = 3
	bankPurgeDelay     = 500 * time.Millisecond
	// The initial entries fill bankPeriodCount periods, in which each takes hotEntryBytes.
	bankPeriodCount, hotEntryBytes = 48, 75
	// Three replicas store about storedBytesPerEntry for each initial entry, with its share of the request and the evidence.
	storedBytesPerEntry = 400
	bankDataPerMemory   = 10
	// With less than minBankMemoryMiB, a node has no memory for caches.
	minBankMemoryMiB = 128
	evictionInterval = 200 * time.Millisecond
)

// scaleBankCluster sets the zero fields of local that determine the ratios of the ledger.
func scaleBankCluster(local *devcluster.Options, options workload.Options) {
	entryCount := int64(cmp.Or(options.AgedAccountCount, options.AccountCount)) * workload.InitialEntryCount
	local.RangesPerTable = cmp.Or(local.RangesPerTable, bankRangesPerTable)
	periodMiB := entryCount * hotEntryBytes / bankPeriodCount / int64(local.RangesPerTable) >> 20
	local.Archive.PeriodMiB = cmp.Or(local.Archive.PeriodMiB, uint64(max(periodMiB, 1)))
	local.Archive.PurgeDelay = cmp.Or(local.Archive.PurgeDelay, config.Duration(bankPurgeDelay))
	memoryMiB := entryCount * storedBytesPerEntry / bankDataPerMemory / int64(max(local.NodeCount, 1)) >> 20
	local.MemoryMiB = cmp.Or(local.MemoryMiB, max(memoryMiB, minBankMemoryMiB))
}

// localLedger compares the sstables of all nodes of a temporary cluster with their memory settings, after the run.
type localLedger struct {
	DataMiB       int64   `json:"data_mib"`
	MemoryMiB     int64   `json:"memory_mib"`
	DataPerMemory float64 `json:"data_per_memory"`
}

// localBank is the temporary cluster of the workload bank.
type localBank struct{ cluster *devcluster.Cluster }

// runWithoutPageCache calls run, and meanwhile keeps evicting the nodes' sstables from the page cache.
func (b *localBank) runWithoutPageCache(ctx context.Context, run func() error) (*localLedger, error) {
	ctx, stopEviction := context.WithCancel(ctx)
	var eviction errgroup.Group
	var dataBytes int64
	eviction.Go(func() (err error) {
		for ticks := time.Tick(evictionInterval); ; <-ticks {
			if dataBytes, err = b.cluster.EvictPageCache(); err != nil || ctx.Err() != nil {
				return err
			}
		}
	})
	runErr := run()
	stopEviction()
	if err := eviction.Wait(); err != nil {
		return nil, errors.Join(runErr, err)
	}
	ledger := &localLedger{DataMiB: dataBytes >> 20, MemoryMiB: b.cluster.Resources.MemoryMiB * int64(len(b.cluster.Nodes))}
	ledger.DataPerMemory = math.Round(10*float64(ledger.DataMiB)/float64(ledger.MemoryMiB)) / 10
	return ledger, runErr
}
