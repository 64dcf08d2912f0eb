//go:build knownbugs

package gateway

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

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
