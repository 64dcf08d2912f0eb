package invariant

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCatchViolationReturnsOnlyViolations(t *testing.T) {
	require.NoError(t, CatchViolation(func() {}))
	require.EqualError(t, CatchViolation(func() { Failf("index=%d", 7) }), "invariant violated: index=7")
	require.PanicsWithValue(t, "other", func() { _ = CatchViolation(func() { panic("other") }) })
}
