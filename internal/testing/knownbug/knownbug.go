// Package knownbug marks the tests of open bugs as expected failures. Their files have the build tag knownbugs.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// namePrefix precedes the names in docs/reference/known-issues.md and docs/reference/guarantees.md.
	namePrefix = "TestKnownBug"
	// childVariable holds the name of the test whose body a child process runs.
	childVariable = "KALDEN_KNOWN_BUG_TEST"
	childTimeout  = 4 * time.Minute
)

// verdict is an accepted result of a child process.
type verdict string

const (
	verdictFailed  verdict = "failed as expected"
	verdictPassed  verdict = "not reproduced in this run"
	verdictSkipped verdict = "no verdict"
)

// assertionPattern matches the report of one failed testify assertion. Its group has the error and the message.
var assertionPattern = regexp.MustCompile(`(?m)^ +\tError: +\t(.*(?:\n +\t.*)*)`)

// ExpectFailure runs body, which asserts the correct behaviour with testify, in a child process, and logs its result
// with bugDescription. Each failed assertion must match the regular expression messagePattern, in which one space
// stands for any white space. Any other failure, a panic or a timeout fails t, whose name must start with TestKnownBug.
// body may pass, because several bugs depend on timing.
func ExpectFailure(t *testing.T, bugDescription, messagePattern string, body func(t *testing.T)) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), namePrefix) {
		t.Fatalf("test name=%s must start with %s", t.Name(), namePrefix)
	}
	expectedMessage := regexp.MustCompile(messagePattern)
	if expectedMessage.MatchString("") {
		t.Fatalf("messagePattern=%q must not match an empty message", messagePattern)
	}
	if os.Getenv(childVariable) == t.Name() {
		body(t)
		return
	}
	result, output, err := runChild(t.Name(), expectedMessage, childTimeout)
	if err != nil {
		t.Fatalf("the failure is not the known bug=%q: %v\n%s", bugDescription, err, output)
	}
	t.Logf("KNOWN BUG, %s: %s\n%s", result, bugDescription, output)
}

// runChild runs the test testName in a child process, and returns an error unless its result is accepted.
func runChild(testName string, expectedMessage *regexp.Regexp, timeout time.Duration) (result verdict, output string, err error) {
	namePattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	child := exec.Command(os.Args[0], "-test.run", namePattern, "-test.v", "-test.timeout", timeout.String())
	child.Env, child.WaitDelay = append(os.Environ(), childVariable+"="+testName), time.Second
	outputBytes, runErr := child.CombinedOutput()
	output = string(outputBytes)
	switch exitCode := child.ProcessState.ExitCode(); {
	case exitCode == 0 && strings.Contains(output, "--- PASS: "+testName+" "):
		return verdictPassed, output, nil
	case exitCode == 0 && strings.Contains(output, "--- SKIP: "+testName+" "):
		return verdictSkipped, output, nil
	case exitCode == 1 && strings.Contains(output, "--- FAIL: "+testName+" "):
		return verdictFailed, output, checkAssertions(output, expectedMessage)
	default: // A panic and a timeout have exit code 2.
		return "", output, errors.Join(fmt.Errorf("test=%s did not complete: exitCode=%d", testName, exitCode), runErr)
	}
}

// checkAssertions requires that output reports a failed assertion, and that each one matches expectedMessage.
func checkAssertions(output string, expectedMessage *regexp.Regexp) error {
	assertions := assertionPattern.FindAllStringSubmatch(output, -1)
	if len(assertions) == 0 {
		return fmt.Errorf("no assertion has failed, expected one with messagePattern=%q", expectedMessage)
	}
	for _, assertion := range assertions {
		if message := strings.Join(strings.Fields(assertion[1]), " "); !expectedMessage.MatchString(message) {
			return fmt.Errorf("message=%q does not match messagePattern=%q", message, expectedMessage)
		}
	}
	return nil
}
