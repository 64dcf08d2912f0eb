// Command mutations proves that the simulation can fail. It compiles each deliberate bug into the
// simulation's test binary through a build overlay, so the bugs never exist in the source, and
// requires a seed that fails with the bug and passes without it. Run it in the repository root.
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
	// seedParallelism is the number of seeds that run at a time for one mutation.
	seedParallelism = 2
	maxReasonLength = 140
)

var (
	firstSeed   = flag.Int("first-seed", 0, "first seed to try")
	seedCount   = flag.Int("seed-count", 300, "number of seeds after which a mutation has survived")
	namePattern = flag.String("run", "", "regular expression that selects mutations by name")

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
	return errors.Join(group.Wait(), errors.Join(failures...))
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
	path, source, err := m.findSource()
	if err != nil {
		return err
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: binary + ".go"}})
	if err := errors.Join(err,
		os.WriteFile(binary+".go", []byte(strings.Replace(source, m.original, m.replacement, 1)), 0o600),
		os.WriteFile(binary+".json", overlay, 0o600),
	); err != nil {
		return err
	}
	if err := buildSimulation(ctx, binary, "-overlay", binary+".json"); err != nil {
		return err
	}
	output, err := m.runSeeds(ctx, binary, strconv.Itoa(*firstSeed), *seedCount)
	failure := failurePattern.FindStringSubmatch(output)
	switch {
	case err == nil:
		return fmt.Errorf("survived seed_count=%d", *seedCount)
	case failure == nil:
		return fmt.Errorf("the simulation ended without a failed seed: %w\n%s", err, output)
	}
	if output, err := m.runSeeds(ctx, baseline, failure[1], 1); err != nil {
		return fmt.Errorf("seed %s also fails without the mutation: %w\n%s", failure[1], err, output)
	}
	fmt.Printf("%-34s seed %3s: %.*s\n", m.name, failure[1], maxReasonLength, failure[2])
	return os.Remove(binary)
}

func buildSimulation(ctx context.Context, binary string, flags ...string) error {
	arguments := append(append([]string{"test", "-c", "-vet=off", "-ldflags=-s -w", "-o", binary}, flags...), "./internal/simulation")
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("build: %w\n%s", err, output)
	}
	return nil
}

func (m mutation) runSeeds(ctx context.Context, binary, first string, count int) (string, error) {
	command := exec.CommandContext(ctx, binary, "-test.run=^TestSeeds$", "-test.timeout=10m", "-failure-limit=1",
		"-faults="+m.faults, "-first-seed="+first, "-seed-count="+strconv.Itoa(count))
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(seedParallelism))
	output, err := command.CombinedOutput()
	return string(output), err
}
