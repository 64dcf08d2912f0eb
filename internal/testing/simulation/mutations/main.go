// Command mutations proves that the simulation can fail. It compiles each deliberate bug into the
// simulation's test binary through a build overlay, so the bugs never exist in the source, and
// requires a seed that fails with the bug and passes without it, or a failure of its entry in targetedTests.
// It then runs seeds with lowThresholds, which must pass. Run it in the repository root.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	simulationDirectory = "internal/testing/simulation"
	// seedParallelism is the number of seeds that run at a time for one mutation.
	seedParallelism = 2
	maxReasonLength = 140
)

var (
	firstSeed   = flag.Int("first-seed", 0, "first seed to try")
	seedCount   = flag.Int("seed-count", 300, "number of seeds after which a mutation has survived")
	namePattern = flag.String("run", "", "regular expression that selects mutations by name")

	lowThresholdSeedCount = flag.Int("low-threshold-seed-count", 14, "number of seeds that must pass with low thresholds")

	failurePattern = regexp.MustCompile(`seed (\d+) failed: (?:history has \d+ violations:\s*)?(.*)`)
)

func main() {
	flag.Parse()
	if err := checkMutations(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func checkMutations(ctx context.Context) (err error) {
	selection, err := regexp.Compile(*namePattern)
	if err != nil {
		return fmt.Errorf("run=%q: %w", *namePattern, err)
	}
	directory, err := os.MkdirTemp("", "kalden-mutations-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	baseline := filepath.Join(directory, "baseline")
	if err := buildSimulation(ctx, baseline); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/seedParallelism))
	failures := make([]error, len(mutations))
	for index, bug := range mutations {
		if !selection.MatchString(bug.name) {
			continue
		}
		group.Go(func() error {
			if err := bug.requireDetection(ctx, filepath.Join(directory, bug.name), baseline); err != nil {
				failures[index] = fmt.Errorf("mutation %s: %w", bug.name, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(failures...), checkLowThresholds(ctx, filepath.Join(directory, "low_thresholds")))
}

// findSource returns the file that holds the original text.
func (m mutation) findSource() (path, source string, err error) {
	paths, err := filepath.Glob(filepath.Join(m.directory, "*.go"))
	matchCount := 0
	for _, candidate := range paths {
		content, readErr := os.ReadFile(candidate)
		err = errors.Join(err, readErr)
		if count := strings.Count(string(content), m.original); count > 0 && !strings.HasSuffix(candidate, "_test.go") {
			path, source, matchCount = candidate, string(content), matchCount+count
		}
	}
	if err == nil && matchCount != 1 {
		err = fmt.Errorf("%q occurs %d times in %s, expected once", m.original, matchCount, m.directory)
	}
	return path, source, err
}

func (m mutation) requireDetection(ctx context.Context, binary, baseline string) error {
	if test, isTargeted := targetedTests[m.name]; isTargeted {
		return m.requireTestFailure(ctx, binary, test)
	}
	if err := buildSimulation(ctx, binary, m); err != nil {
		return err
	}
	output, err := runSeeds(ctx, binary, m.faults, strconv.Itoa(*firstSeed), *seedCount, seedParallelism)
	failure := failurePattern.FindStringSubmatch(output)
	switch {
	case err == nil:
		return fmt.Errorf("survived seed_count=%d", *seedCount)
	case failure == nil:
		return fmt.Errorf("the simulation ended without a failed seed: %w\n%s", err, output)
	}
	if output, err := runSeeds(ctx, baseline, m.faults, failure[1], 1, seedParallelism); err != nil {
		return fmt.Errorf("seed %s also fails without the mutation: %w\n%s", failure[1], err, output)
	}
	fmt.Printf("%-34s seed %3s: %.*s\n", m.name, failure[1], maxReasonLength, failure[2])
	return os.Remove(binary)
}

// buildSimulation writes the test binary with changes, each of which must be in a different file.
func buildSimulation(ctx context.Context, binary string, changes ...mutation) error {
	return buildTest(ctx, simulationDirectory, binary, changes...)
}

func buildTest(ctx context.Context, packageDirectory, binary string, changes ...mutation) error {
	replacedPaths := map[string]string{}
	for index, m := range changes {
		path, source, err := m.findSource()
		if err != nil {
			return err
		}
		if replacedPaths[path] != "" {
			return fmt.Errorf("path=%s has more than one replacement", path)
		}
		replacedPaths[path] = fmt.Sprintf("%s.%d.go", binary, index)
		if err := os.WriteFile(replacedPaths[path], []byte(strings.Replace(source, m.original, m.replacement, 1)), 0o600); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacedPaths})
	if err := errors.Join(err, os.WriteFile(binary+".json", overlay, 0o600)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", binary+".json", "-o", binary, "./"+packageDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build: %w\n%s", err, output)
	}
	return nil
}

func runSeeds(ctx context.Context, binary, faults, first string, count, parallelism int) (string, error) {
	command := exec.CommandContext(ctx, binary, "-test.run=^TestSeeds$", "-test.timeout=10m", "-failure-limit=1",
		"-faults="+faults, "-first-seed="+first, "-seed-count="+strconv.Itoa(count))
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(parallelism))
	output, err := command.CombinedOutput()
	return string(output), err
}
