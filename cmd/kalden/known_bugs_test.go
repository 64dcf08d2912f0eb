//go:build knownbugs

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugUnreachableOldClusterPostsAfterARestore(t *testing.T) {
	knownbug.ExpectFailure(t, "an old cluster that neither the restore nor a `backup run` reaches still acknowledges transfers", `Should be false`, func(t *testing.T) {
		_, _, canCommit := restoreBesideOldCluster(t)
		require.False(t, canCommit())
	})
}
