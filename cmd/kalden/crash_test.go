package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/workload"
)

func requireVerified(t *testing.T, benchmark *workload.Benchmark) {
	t.Helper()
	verification, err := benchmark.Verify(t.Context())
	require.NoError(t, err)
	require.NoError(t, verification.GetError())
	require.Equal(t, verification.CommittedCount, int64(verification.EvidenceCount))
}
