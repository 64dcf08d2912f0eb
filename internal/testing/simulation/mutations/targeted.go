package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
)

// targetedTest selects the tests of the package in directory whose names match pattern.
type targetedTest struct{ directory, pattern string }

// targetedTests maps the name of a mutation to the test that must fail with it, in place of a seed.
// A bug belongs here if few seeds expose it: any commit changes all seeds, and could let it survive them.
var targetedTests = map[string]targetedTest{
	"anchor_ignored":                      {simulationDirectory, "^TestOldCopyWaitsForAbsentVoter$/data_device"},
	"backup_attaches_with_old_checkpoint": {simulationDirectory, "^TestPausedAttachmentKeepsLaterRelease$"},
	"floor_is_not_durable":                {"internal/replication/multiraft", "^TestDamagedLogDoesNotElectLaggingReplica$"},
	"old_disk_votes":                      {simulationDirectory, "^TestOldDiskDoesNotVoteWithLaggingReplica$"},
}

var testFailurePattern = regexp.MustCompile(`--- FAIL: (\w+)`)

func init() {
	mutations = append(mutations, progressMutations...)
	for _, bug := range progressMutations {
		targetedTests[bug.name] = targetedTest{"internal/kv/txn", "^TestContention"}
	}
}

// requireTestFailure requires test to fail with the mutation. `go test ./...` requires it to pass without.
func (m mutation) requireTestFailure(ctx context.Context, binary string, test targetedTest) error {
	if err := buildTest(ctx, test.directory, binary, m); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, binary, "-test.run="+test.pattern, "-test.timeout=10m", "-test.failfast")
	command.Dir, command.Env = test.directory, append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(seedParallelism))
	output, err := command.CombinedOutput()
	failure := testFailurePattern.FindSubmatch(output)
	if err == nil || failure == nil {
		return fmt.Errorf("no test with pattern=%q failed:\n%s", test.pattern, output)
	}
	fmt.Printf("%-34s %s\n", m.name, failure[1])
	return os.Remove(binary)
}
