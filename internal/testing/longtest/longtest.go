// Package longtest keeps each package within the default timeout of `go test` on a small machine.
package longtest

import (
	"os"
	"runtime"
	"testing"
)

const (
	minProcessorCount = 4
	forceVariable     = "KALDEN_TEST_LONG"
)

// SkipOnSmallMachine skips a test that takes about a minute of CPU time or more, if GOMAXPROCS is below
// minProcessorCount and forceVariable is not 1. CI sets forceVariable.
func SkipOnSmallMachine(t *testing.T) {
	t.Helper()
	if processorCount := runtime.GOMAXPROCS(0); processorCount < minProcessorCount && os.Getenv(forceVariable) != "1" {
		t.Skipf("GOMAXPROCS=%d is below %d; set %s=1 to run this test", processorCount, minProcessorCount, forceVariable)
	}
}
