package knownbug

import (
	"errors"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func failAsExpected(t *testing.T) { assert.NoError(t, errors.New("row is\nmissing")) }

func failOtherwise(t *testing.T) { assert.NoError(t, errors.New("cluster did not start")) }

func TestOnlyTheExpectedFailureIsAccepted(t *testing.T) {
	for name, test := range map[string]struct {
		body            func(t *testing.T)
		expectedVerdict verdict
		expectedError   string
	}{
		"expected_message": {body: failAsExpected, expectedVerdict: verdictFailed},
		"pass":             {body: func(*testing.T) {}, expectedVerdict: verdictPassed},
		"skip":             {body: (*testing.T).SkipNow, expectedVerdict: verdictSkipped},
		"other_message":    {body: failOtherwise, expectedError: "does not match"},
		"both_messages":    {body: func(t *testing.T) { failAsExpected(t); failOtherwise(t) }, expectedError: "does not match"},
		"logged_message":   {body: func(t *testing.T) { failOtherwise(t); t.Log("row is missing") }, expectedError: "does not match"},
		"no_assertion":     {body: func(t *testing.T) { t.Fatal("row is missing") }, expectedError: "no assertion has failed"},
		"panic":            {body: func(t *testing.T) { failAsExpected(t); panic("row is missing") }, expectedError: "did not complete"},
		"exit":             {body: func(t *testing.T) { failAsExpected(t); os.Exit(1) }, expectedError: "did not complete"},
		"timeout":          {body: func(t *testing.T) { failAsExpected(t); time.Sleep(time.Hour) }, expectedError: "did not complete"},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(childVariable) == t.Name() {
				test.body(t)
				return
			}
			timeout := childTimeout
			if name == "timeout" {
				timeout = 200 * time.Millisecond
			}
			result, output, err := runChild(t.Name(), regexp.MustCompile("row is missing"), timeout)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError, output)
				return
			}
			require.NoError(t, err, output)
			require.Equal(t, test.expectedVerdict, result)
		})
	}
}
