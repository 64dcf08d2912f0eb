package main

import (
	"context"
	"fmt"
	"runtime"
)

// lowThresholds make a simulated cluster use the code for hundreds of replicas and for large entries,
// which it is too small to reach. Each turns the rest of its line into a comment.
var lowThresholds = []mutation{
	newThreshold("minParallelReplicaCount", 1),
	newThreshold("minLazyLeaderCount", 0),
	newThreshold("maxFollowerJobCount", 1),
	newThreshold("fullEntryBytes", 32),
	newThreshold("jobCostBytes", 1<<10),
	newThreshold("maxRoundBytes", 2<<10),
	{directory: "internal/kv/mvcc", original: "cacheSlotBytes = 64", replacement: "cacheSlotBytes = 1024"}, // The smaller nodes then have no account cache.
	{directory: "internal/kv/mvcc", original: "maxDecidedCount = 8192", replacement: "maxDecidedCount = 2"},
	{directory: "internal/kv/mvcc", original: "warmingMissCount = 256", replacement: "warmingMissCount = 2"},
	{directory: "internal/replication/storage", original: "mergeCheckReadCount = 1024", replacement: "mergeCheckReadCount = 4"},
	{directory: "internal/kv/mvcc", original: "maxSkippedPrewriteCount = 2048", replacement: "maxSkippedPrewriteCount = 2"},
	{directory: "internal/kv/mvcc", original: "maxLinearSearchCount = 32", replacement: "maxLinearSearchCount = 1"},
	{directory: "internal/kv/mvcc", original: "minSpilledEntryCount = 16384", replacement: "minSpilledEntryCount = 1"},
	{directory: "internal/kv/mvcc", original: "spillStepEntryCount = 8192", replacement: "spillStepEntryCount = 64"},
	{directory: "internal/domain/ledger", original: "importSegmentSize = 1 << 12", replacement: "importSegmentSize = 1 << 2"},
	{directory: "internal/kv/txn", original: "chainBatchSize = 256", replacement: "chainBatchSize = 2"},
}

func newThreshold(constant string, value int) mutation {
	return mutation{directory: "internal/replication/multiraft", original: constant + " = ", replacement: fmt.Sprintf("%s = %d // ", constant, value)}
}

func checkLowThresholds(ctx context.Context, temporaryDirectory string) error {
	if *lowThresholdSeedCount == 0 {
		return nil
	}
	files, err := newUnconditionalOverlay(lowThresholds)
	if err != nil {
		return fmt.Errorf("low thresholds: %w", err)
	}
	binary, err := files.buildTest(ctx, temporaryDirectory, simulationDirectory)
	if err != nil {
		return fmt.Errorf("low thresholds: %w", err)
	}
	seeds := seedRange{first: *firstSeed, count: *lowThresholdSeedCount}
	if output, err := seeds.runSeeds(ctx, binary, "", runtime.GOMAXPROCS(0), 1); err != nil {
		return fmt.Errorf("low thresholds: %w\n%s", err, output)
	}
	fmt.Printf("seed_count=%d passed with low thresholds\n", seeds.count)
	return nil
}
