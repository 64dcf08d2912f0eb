//go:build knownbugs

package gateway

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugFirstCredentialsOfAGatewayHaveNoRecord(t *testing.T) {
	knownbug.ExpectFailure(t, "a gateway that starts without recorded-credentials.json records none of its credentials", `cards is accepted without a record`, func(t *testing.T) {
		f, admin := newCredentialFixture(t), &config.Credential{Name: "admin"}
		require.NoError(t, os.Remove(f.startProcess(admin).path))
		f.compareWithLog(f.startProcess(admin, &config.Credential{Name: "cards"}), f.foldActions())
		require.NotEmpty(t, f.foldActions()["cards"], "cards is accepted without a record")
	})
}

func TestKnownBugOldGatewayImageAcceptsACredentialBeforeItsRecord(t *testing.T) {
	knownbug.ExpectFailure(t, "a credential of an old image works before the gateway has compared it with the log", `cards is accepted while its last record is a removal`, func(t *testing.T) {
		f, admin := newCredentialFixture(t), &config.Credential{Name: "admin"}
		path := f.startProcess(admin, &config.Credential{Name: "cards"}).path
		image, err := os.ReadFile(path)
		require.NoError(t, err)
		f.startProcess(admin)
		require.NoError(t, os.WriteFile(path, image, 0o600))
		cards := &config.Credential{Name: "cards"}
		f.startProcess(admin, cards)
		require.False(t, cards.Admission.IsGranted() && f.foldActions()["cards"] == "", "cards is accepted while its last record is a removal")
	})
}

func TestKnownBugUndoneRevocationHasNoRecordAfterACrash(t *testing.T) {
	knownbug.ExpectFailure(t, "a revocation that is loaded just before a crash, and undone before the next start, has no record", `the revocation has no record`, func(t *testing.T) {
		f, admin, cards := newCredentialFixture(t), &config.Credential{Name: "admin"}, &config.Credential{Name: "cards"}
		f.startProcess(admin, cards).addVersion([]*config.Credential{admin})
		f.compareWithLog(f.startProcess(admin, cards), f.foldActions())
		require.NotEmpty(t, f.actions, "the revocation has no record")
	})
}

// The check runs when the second record begins, so the first one, which has the unchanged credential, is durable.
func TestKnownBugStaleMarkerDelaysUnchangedCredentials(t *testing.T) {
	knownbug.ExpectFailure(t, "after a crash beside the stale marker, an unchanged credential waits for the records of all credentials", `an unchanged credential is not admitted`, func(t *testing.T) {
		f, credentials := newCredentialFixture(t), []*config.Credential{{Name: "cards"}}
		for index := range maxChangesPerRecord {
			credentials = append(credentials, &config.Credential{Name: fmt.Sprint("service-", index)})
		}
		f.startProcess(credentials...).invalidateFile()
		changes, err := newCredentialLog(f.settings)
		require.NoError(t, err)
		changes.addVersion(credentials)
		require.NoError(t, changes.recordQueuedVersions(func(action adminlog.PendingAction) error {
			if len(f.actions) > 0 {
				require.True(t, credentials[0].Admission.IsGranted(), "an unchanged credential is not admitted")
			}
			return f.recordAction(action)
		}))
	})
}

// The write of the digests hangs, and a dangling symbolic link makes the creation of the marker fail.
func TestKnownBugReturnedCredentialHasNoRecordWithoutTheMarker(t *testing.T) {
	knownbug.ExpectFailure(t, "a gateway that can neither write its digests nor create the stale marker admits a returned credential", `cards is accepted while its last record is a removal`, func(t *testing.T) {
		f, admin := newCredentialFixture(t), &config.Credential{Name: "admin"}
		changes := f.startProcess(admin, &config.Credential{Name: "cards"})
		require.NoError(t, os.Symlink("absent/marker", changes.path+staleMarkerSuffix))
		changes.runningWrite, changes.writeTimeout = &digestWrite{result: make(chan error, 1)}, time.Minute
		changes.addVersion([]*config.Credential{admin})
		require.NoError(t, changes.recordQueuedVersions(f.recordAction))
		require.Len(t, f.actions, 1)
		cards := &config.Credential{Name: "cards"}
		f.startProcess(admin, cards)
		require.False(t, cards.Admission.IsGranted() && f.foldActions()["cards"] == "", "cards is accepted while its last record is a removal")
	})
}
