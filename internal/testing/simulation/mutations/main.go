// Command mutations proves that the simulation can fail. It compiles the deliberate bugs into test binaries
// through a build overlay, so they never exist in the source. For each bug it requires a seed that fails with
// the bug and passes without it, or a failure of its entry in targetedTests. It also runs seeds with
// lowThresholds, which must pass. Run it in the repository root.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
)

const simulationDirectory = "internal/testing/simulation"

var (
	firstSeed      = flag.Int("first-seed", 0, "first seed to try")
	seedCount      = flag.Int("seed-count", 600, "number of seeds after which a mutation has survived")
	detectionCount = flag.Int("detection-count", 1, "number of seeds that must fail with each mutation; 10 measures its detection rate")
	namePattern    = flag.String("run", "", "regular expression that selects mutations by name")

	lowThresholdSeedCount = flag.Int("low-threshold-seed-count", 14, "number of seeds that must pass with low thresholds")
)

func main() {
	flag.Parse()
	if err := checkMutations(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runner runs test binaries that contain all selected mutations.
type runner struct {
	// binaries maps the directory of a package to its test binary.
	binaries map[string]string
	// baselines maps a seedRange to a func() error that runs it once without a mutation.
	baselines sync.Map
}

func checkMutations(ctx context.Context) (err error) {
	selection, err := regexp.Compile(*namePattern)
	if err != nil {
		return fmt.Errorf("run=%q: %w", *namePattern, err)
	}
	bugs := slices.DeleteFunc(slices.Clone(mutations), func(bug mutation) bool { return !selection.MatchString(bug.name) })
	directory, err := os.MkdirTemp("", "kalden-mutations-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	r, err := newRunner(ctx, directory, bugs)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	failures := make([]error, len(bugs)+1)
	group.Go(func() error {
		failures[len(bugs)] = checkLowThresholds(ctx, directory)
		return nil
	})
	for index, bug := range bugs {
		group.Go(func() error {
			requireFailure := r.requireSeedFailure
			if _, isTargeted := targetedTests[bug.name]; isTargeted {
				requireFailure = r.requireTestFailure
			}
			if evidence, err := requireFailure(ctx, bug); err != nil {
				failures[index] = fmt.Errorf("mutation %s: %w", bug.name, err)
			} else {
				fmt.Printf("%-38s %.160s\n", bug.name, evidence)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(failures...))
}

func newRunner(ctx context.Context, temporaryDirectory string, bugs []mutation) (*runner, error) {
	files, err := newSwitchedOverlay(bugs)
	if err != nil {
		return nil, err
	}
	r := &runner{binaries: map[string]string{}}
	for _, bug := range bugs {
		directory := simulationDirectory
		if test, isTargeted := targetedTests[bug.name]; isTargeted {
			directory = test.directory
		}
		if r.binaries[directory] == "" {
			if r.binaries[directory], err = files.buildTest(ctx, temporaryDirectory, directory); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

// runTest runs binary, the tests of packageDirectory, with the named mutation, or with none if the name is empty.
func runTest(ctx context.Context, binary, packageDirectory, mutationName string, parallelism int, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Dir = packageDirectory
	command.Env = append(os.Environ(), mutationVariable+"="+mutationName, "GOMAXPROCS="+strconv.Itoa(parallelism))
	output, err := command.CombinedOutput()
	return string(output), err
}
