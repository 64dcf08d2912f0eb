//go:build knownbugs

package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugOldClusterBehindARejectingFirewallPostsAfterARestore(t *testing.T) {
	knownbug.ExpectFailure(t, "a restore takes an old cluster for stopped if a firewall rejects its connections", `restored beside a running cluster`, func(t *testing.T) {
		link, arguments := writeBackupOverLink(t)
		require.NoError(t, link.Close())
		output, err := newKaldenCommand(t, arguments...).CombinedOutput()
		require.Error(t, err, "restored beside a running cluster: %s", output)
	})
}
