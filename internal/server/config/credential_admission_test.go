package config

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookupWaitsForTheAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, admission := filepath.Join(t.TempDir(), "credentials.json"), NewAdmission()
		writeCredential := func(name string) {
			credential := Credential{Name: name, Identity: name, Roles: []Role{RoleRead}, TokenSHA256: GetDigest([]byte(name))}
			require.NoError(t, WriteJSON(path, CredentialsFile{Version: FormatVersion, Credentials: []Credential{credential}}, SecretMode))
		}
		writeCredential("first")
		credentials, err := OpenCredentials(path)
		require.NoError(t, err)
		credentials.ObserveVersions(func(list []*Credential) { list[0].Admission = admission })
		time.Sleep(time.Minute)
		startTime := time.Now()
		for range 2 {
			_, err = credentials.FindCredential(NewTokenKey("first"))
			require.ErrorIs(t, err, ErrNotAdmitted)
			require.Equal(t, maxAdmissionWait, time.Since(startTime), "only the first lookup waits")
		}

		admission = NewAdmission()
		writeCredential("second")
		time.Sleep(reloadInterval)
		time.AfterFunc(time.Second/2, func() { writeCredential("third") })
		time.AfterFunc(time.Second, admission.Grant)
		credential, err := credentials.FindCredential(NewTokenKey("second"))
		require.NoError(t, err)
		require.Nil(t, credential, "it was revoked during the wait")
		credential, err = credentials.FindCredential(NewTokenKey("third"))
		require.NoError(t, err)
		require.Equal(t, "third", credential.Name)
	})
}

func TestCredentialThatIsRevokedDuringAnExpiredWaitIsNotReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "credentials.json")
		credential := Credential{Name: "admin", Identity: "admin", Roles: []Role{RoleAdmin}, TokenSHA256: GetDigest([]byte("token"))}
		require.NoError(t, WriteJSON(path, CredentialsFile{Version: FormatVersion, Credentials: []Credential{credential}}, SecretMode))
		credentials, err := OpenCredentials(path)
		require.NoError(t, err)
		credentials.ObserveVersions(func(list []*Credential) {
			for _, listed := range list {
				listed.Admission = NewAdmission()
			}
		})
		time.AfterFunc(time.Second, func() { require.NoError(t, WriteJSON(path, CredentialsFile{Version: FormatVersion}, SecretMode)) })
		found, err := credentials.FindCredential(NewTokenKey("token"))
		require.NoError(t, err)
		require.Nil(t, found)
	})
}
