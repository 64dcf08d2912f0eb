package simulation_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/simulation"
)

var (
	firstSeed    = flag.Uint64("first-seed", 0, "first seed of TestSeeds and TestReplay")
	seedCount    = flag.Uint64("seed-count", 14, "number of seeds of TestSeeds")
	replayCount  = flag.Uint64("replay-count", 2, "number of seeds of TestReplay")
	failureLimit = flag.Int64("failure-limit", 20, "number of failed seeds after which TestSeeds starts no more")
	faults       = flag.String("faults", "", "comma-separated faults that replace those of each seed")
	isColocated  = flag.Bool("colocated", false, "put each gateway of TestSeeds and TestReplay beside a node")
	printsLog    = flag.Bool("log", false, "print the faults and the logs of all processes")
)

// TestMain trades memory for speed: the live heap is small, so the collector would run constantly.
func TestMain(m *testing.M) {
	debug.SetGCPercent(600)
	os.Exit(m.Run())
}

// workerSeedsPerPoolReset bounds the memory of each worker of TestSeeds. Pebble's pooled iterators keep pointers
// to closed engines, and so to whole finished runs, for as long as other seeds reuse the pool.
const workerSeedsPerPoolReset = 6

// workerMemoryBytes is the soft memory limit of TestSeeds, per worker.
const workerMemoryBytes = 1 << 30

// resetPools empties every sync.Pool, which takes two collections during which no seed runs.
func resetPools(running *sync.RWMutex) {
	running.Lock()
	defer running.Unlock()
	runtime.GC()
	runtime.GC()
}

func runSeed(seed uint64) (simulation.Result, error) {
	options := simulation.Options{ColocatesGateways: *isColocated}
	if *printsLog {
		options.LogOutput = os.Stdout
	}
	if *faults != "" {
		options.Faults = strings.Split(*faults, ",")
	}
	result, err := simulation.Run(seed, options)
	if err != nil {
		err = fmt.Errorf("seed %d failed: %w", seed, err)
	}
	return result, err
}

// TestSeeds runs as many seeds at a time as -test.parallel allows.
func TestSeeds(t *testing.T) {
	var (
		workers                 sync.WaitGroup
		mutex                   sync.Mutex
		running                 sync.RWMutex
		nextIndex, failureCount atomic.Int64
		counts                  = map[string]int{}
	)
	workerCount := flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(workerCount) * workerMemoryBytes))
	for range workerCount {
		workers.Go(func() {
			for index := uint64(nextIndex.Add(1) - 1); index < *seedCount && failureCount.Load() < *failureLimit; index = uint64(nextIndex.Add(1) - 1) {
				if (index+1)%uint64(workerCount*workerSeedsPerPoolReset) == 0 {
					resetPools(&running)
				}
				running.RLock()
				result, err := runSeed(*firstSeed + index)
				running.RUnlock()
				if err != nil {
					failureCount.Add(1)
					t.Error(err)
				}
				mutex.Lock()
				counts["seed"]++
				for name, count := range result.Counts {
					counts[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%s_count=%d", name, counts[name])
	}
}

func TestColocatedGatewaysKeepThePromises(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := simulation.Run(seed, simulation.Options{ColocatesGateways: true})
			require.NoError(t, err)
		})
	}
}

func TestReplay(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*replayCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var results [2]simulation.Result
			var logs [2]bytes.Buffer
			for index := range results {
				var err error
				results[index], err = simulation.Run(seed, simulation.Options{LogOutput: &logs[index]})
				require.NoError(t, err)
			}
			require.Equal(t, logs[0].String(), logs[1].String())
			require.Equal(t, results[0].EventCount, results[1].EventCount)
			require.Equal(t, results[0], results[1])
		})
	}
}
