//go:build knownbugs

package archiverepair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugCancellationOfTheFirstReleaseThatNoIndexHasIsNew(t *testing.T) {
	knownbug.ExpectFailure(t, "a cancellation of storage format 1 has no trace besides its row and the key indexes", `the cancelled key has paid`, func(t *testing.T) {
		f := startFixture(t, func(f *fixture) { f.cancelWithoutCopy("old") })
		f.isLogUnavailable = true
		f.startRepair(f.gateway, false)
		f.runRepairUntil(func(current archiverepair.Head) bool { return current.Stage == archiverepair.StageLostKeys })
		for index := range f.Nodes {
			f.GetNode(index).GetKeyIndex().RequireRebuild()
		}
		f.isLogUnavailable = false
		f.awaitCompletion()
		require.NotEqual(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("old").Outcome, "the cancelled key has paid")
	})
}

func TestKnownBugUpgradedGatewayWaitsForTheIndexCheck(t *testing.T) {
	knownbug.ExpectFailure(t, "only a scan of the whole evidence table proves that no key index lacks a key", `the gateway posts nothing`, func(t *testing.T) {
		f := startFixture(t, func(*fixture) {})
		f.startRepair(f.gateway, false)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome, "the gateway posts nothing")
	})
}
