package main

import (
	"context"
	"fmt"
	"regexp"
	"runtime"
	"strconv"
	"sync"
)

const (
	// sequentialSeedCount seeds of a mutation run one at a time, so that none runs after the first failure.
	// Any further ones run up to maxSeedParallelism at a time, so that a rare bug does not delay the whole check.
	sequentialSeedCount = 16
	maxSeedParallelism  = 8
)

var (
	seedFailurePattern = regexp.MustCompile(`seed (\d+) failed: (?:history has \d+ violations:\s*)?(.*)`)
	seedCountPattern   = regexp.MustCompile(`: seed_count=(\d+)`)
)

// seedRange is count consecutive seeds that inject only faults, or their own faults if it is empty.
type seedRange struct {
	faults       string
	first, count int
}

func (s seedRange) runSeeds(ctx context.Context, binary, mutationName string, parallelism, failureLimit int) (string, error) {
	return runTest(ctx, binary, simulationDirectory, mutationName, parallelism, "-test.run=^TestSeeds$", "-test.v", "-test.timeout=30m",
		"-faults="+s.faults, "-first-seed="+strconv.Itoa(s.first), "-seed-count="+strconv.Itoa(s.count), "-failure-limit="+strconv.Itoa(failureLimit))
}

// requireSeedFailure requires detectionCount seeds to fail with bug, and the first of them to pass without it.
func (r *runner) requireSeedFailure(ctx context.Context, bug mutation) (evidence string, err error) {
	var failures [][]string
	triedCount := 0
	for len(failures) < *detectionCount {
		seeds, parallelism := seedRange{bug.faults, *firstSeed + triedCount, *seedCount - triedCount}, min(maxSeedParallelism, runtime.GOMAXPROCS(0))
		if seeds.count <= 0 {
			return "", fmt.Errorf("%d of seed_count=%d seeds failed, expected detection_count=%d", len(failures), *seedCount, *detectionCount)
		}
		if triedCount == 0 {
			seeds.count, parallelism = min(seeds.count, sequentialSeedCount**detectionCount), 1
		}
		output, err := seeds.runSeeds(ctx, r.binaries[simulationDirectory], bug.name, parallelism, *detectionCount-len(failures))
		countMatch := seedCountPattern.FindStringSubmatch(output)
		if countMatch == nil {
			return "", fmt.Errorf("the simulation did not finish: %w\n%s", err, output)
		}
		count, _ := strconv.Atoi(countMatch[1])
		triedCount += count
		failures = append(failures, seedFailurePattern.FindAllStringSubmatch(output, -1)...)
	}
	seed, _ := strconv.Atoi(failures[0][1])
	evidence = fmt.Sprintf("%d of %3d seeds; seed %d: %s", len(failures), triedCount, seed, failures[0][2])
	return evidence, r.requireBaselinePass(ctx, seedRange{bug.faults, seed, 1})
}

func (r *runner) requireBaselinePass(ctx context.Context, seeds seedRange) error {
	runOnce, _ := r.baselines.LoadOrStore(seeds, sync.OnceValue(func() error {
		if output, err := seeds.runSeeds(ctx, r.binaries[simulationDirectory], "", 1, 1); err != nil {
			return fmt.Errorf("seed %d with faults=%q also fails without the mutation: %w\n%s", seeds.first, seeds.faults, err, output)
		}
		return nil
	}))
	return runOnce.(func() error)()
}
