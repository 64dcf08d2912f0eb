// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// namePrefix selects these tests in .ci/checks.mk.
	namePrefix = "TestKnownBug"
	// childVariable holds the name of the test whose body a child process runs.
	childVariable = "KALDEN_KNOWN_BUG_TEST"
)

// ExpectFailure runs body, which asserts the correct behaviour, in a child process, and logs its result
// with bugDescription. A failure, panic or timeout of body does not fail t, whose name must start with TestKnownBug.
func ExpectFailure(t *testing.T, bugDescription string, body func(t *testing.T)) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), namePrefix) {
		t.Fatalf("test name=%s must start with %s", t.Name(), namePrefix)
	}
	if os.Getenv(childVariable) == t.Name() {
		body(t)
		return
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.Command(os.Args[0], "-test.run", pattern, "-test.v", "-test.timeout", "4m")
	child.Env, child.WaitDelay = append(os.Environ(), childVariable+"="+t.Name()), time.Second
	output, err := child.CombinedOutput()
	switch {
	case !bytes.Contains(output, []byte("=== RUN   "+t.Name()+"\n")):
		t.Fatalf("the child process did not run test=%s: %v\n%s", t.Name(), err, output)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Logf("KNOWN BUG, no verdict: %s\n%s", bugDescription, output)
	case child.ProcessState.Success():
		t.Logf("KNOWN BUG, not reproduced in this run: %s", bugDescription)
	default:
		t.Logf("KNOWN BUG, failed as expected: %s\n%s", bugDescription, output)
	}
}
