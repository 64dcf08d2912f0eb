package gateway

import (
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

// The write of an earlier state hangs during a change, and the process then crashes or the write ends.
func TestHungWriteOfTheDigestsDelaysNoRecord(t *testing.T) {
	for _, isCrash := range []bool{true, false} {
		f, admin, result := newCredentialFixture(t), &config.Credential{Name: "admin"}, make(chan error, 1)
		changes := f.startProcess(admin, &config.Credential{Name: "cards"}, &config.Credential{Name: "fees"})
		changes.runningWrite, changes.writeTimeout = &digestWrite{maps.Clone(changes.recordedDigests), result}, time.Millisecond
		added := &config.Credential{Name: "added"}
		changes.addVersion([]*config.Credential{admin, added, {Name: "fees"}})
		require.NoError(t, changes.recordQueuedVersions(f.recordAction))
		require.True(t, added.Admission.IsGranted())
		require.Equal(t, loggedDigests{"added": computeEntryDigest(added), "cards": ""}, f.foldActions())
		require.Eventually(t, func() bool { _, err := os.Stat(changes.path + staleMarkerSuffix); return err == nil }, time.Minute, time.Millisecond)

		if isCrash {
			cards := &config.Credential{Name: "cards"}
			f.startProcess(admin, added, cards)
			require.NotNil(t, cards.Admission, "a returned entry waits for its record")
			require.Equal(t, computeEntryDigest(cards), f.foldActions()["cards"])
			require.Contains(t, f.actions[1].Parameters, `{"name":"fees","is_removed":true}`, "only the stale file has this name of the first start")
		} else {
			result <- nil
			changes.writeTimeout = 0
			require.NoError(t, changes.recordQueuedVersions(f.recordAction))
		}
		require.NoFileExists(t, changes.path+staleMarkerSuffix)
		require.Equal(t, computeEntryDigest(added), loadDigests(changes.path)["added"])
	}
}
