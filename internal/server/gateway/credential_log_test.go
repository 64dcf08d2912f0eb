package gateway

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/server/config"
)

func TestCredentialLogOmitsNoChange(t *testing.T) {
	settings, directory := &config.Gateway{}, t.TempDir()
	settings.StateFile, settings.ClusterTLS.CAFile, settings.APITLS.CAFile = filepath.Join(directory, "state"), filepath.Join(directory, "ca"), filepath.Join(directory, "ca")
	require.NoError(t, os.WriteFile(settings.APITLS.CAFile, nil, 0o600))
	// runProcess returns the parameters of its records, each of which then fails with recordErr.
	runProcess := func(recordErr error, versions ...[]*config.Credential) (parameters []string) {
		changes, err := newCredentialLog(settings)
		require.NoError(t, err)
		for _, credentials := range versions {
			changes.addVersion(credentials)
		}
		require.Equal(t, recordErr, changes.recordQueuedVersions(func(action adminlog.PendingAction) error {
			parameters = append(parameters, action.Parameters)
			return recordErr
		}))
		return parameters
	}
	original := []*config.Credential{{Name: "admin"}}
	extended := []*config.Credential{original[0], {Name: "cards", Roles: []config.Role{config.RolePost}, TokenSHA256: "token-digest"}}
	const removal = `{"changes":[{"name":"cards","is_removed":true}]}`
	require.Empty(t, runProcess(nil, original, original))
	parameters := runProcess(nil, original, extended, original)
	require.Len(t, parameters, 2)
	require.Contains(t, parameters[0], `"name":"cards","roles":["post"]`)
	require.NotContains(t, parameters[0], "token-digest")
	require.JSONEq(t, removal, parameters[1])
	require.Len(t, runProcess(errors.New("unknown outcome"), extended), 1)
	require.Equal(t, []string{removal}, runProcess(nil, original))
	require.Empty(t, runProcess(nil, original))

	// A manually edited file can repeat a name, and the order of a loaded list is arbitrary.
	duplicate := &config.Credential{Name: "admin", Identity: "payer"}
	parameters = runProcess(nil, []*config.Credential{duplicate, original[0]}, []*config.Credential{original[0], duplicate}, original)
	require.Len(t, parameters, 2)
	require.Contains(t, parameters[0], `"name":"admin","identity":"payer"`)
	require.Contains(t, parameters[0], `"name":"admin","prefix_counts"`)
	require.Contains(t, parameters[1], `"name":"admin","prefix_counts"`)
	require.NotContains(t, parameters[1], "payer")
}

// credentialFixture is the directory of a gateway, and the actions that its processes have recorded.
type credentialFixture struct {
	t        *testing.T
	settings *config.Gateway
	actions  []adminlog.PendingAction
}

func newCredentialFixture(t *testing.T) *credentialFixture {
	settings, directory := &config.Gateway{}, t.TempDir()
	settings.StateFile, settings.ClusterTLS.CAFile, settings.APITLS.CAFile = filepath.Join(directory, "state"), filepath.Join(directory, "ca"), filepath.Join(directory, "ca")
	require.NoError(t, os.WriteFile(settings.APITLS.CAFile, nil, 0o600))
	return &credentialFixture{t: t, settings: settings}
}

func (f *credentialFixture) recordAction(action adminlog.PendingAction) error {
	f.actions = append(f.actions, action)
	return nil
}

func (f *credentialFixture) startProcess(credentials ...*config.Credential) *credentialLog {
	changes, err := newCredentialLog(f.settings)
	require.NoError(f.t, err)
	changes.addVersion(credentials)
	require.NoError(f.t, changes.recordQueuedVersions(f.recordAction))
	return changes
}

func (f *credentialFixture) foldActions() loggedDigests {
	logged := loggedDigests{}
	for _, action := range f.actions {
		logged.applyAction(&action.AdminAction, f.settings.Name)
	}
	return logged
}

func (f *credentialFixture) compareWithLog(changes *credentialLog, logged loggedDigests) {
	changes.compareWithLog(logReading{digests: logged})
	require.NoError(f.t, changes.recordQueuedVersions(f.recordAction))
}

func TestStaleDigestFileHidesNoChange(t *testing.T) {
	admin, cards := &config.Credential{Name: "admin"}, &config.Credential{Name: "cards"}
	for expected, versions := range map[string][2][]*config.Credential{`"name":"cards","prefix_counts"`: {{admin, cards}, {admin}}, `"name":"cards","is_removed":true`: {{admin}, {admin, cards}}} {
		f := newCredentialFixture(t)
		path := f.startProcess(versions[0]...).path
		image, err := os.ReadFile(path)
		require.NoError(t, err)
		f.startProcess(versions[1]...)
		f.compareWithLog(f.startProcess(versions[1]...), f.foldActions())
		require.Len(t, f.actions, 1)

		require.NoError(t, os.WriteFile(path, image, 0o600))
		changes := f.startProcess(versions[0]...)
		logged := f.foldActions()
		f.compareWithLog(changes, logged)
		require.Len(t, f.actions, 2)
		require.Contains(t, f.actions[1].Parameters, expected)
		f.compareWithLog(changes, logged)
		require.Len(t, f.actions, 2, "the process has recorded the name since it read the log")
	}
}

func TestFailedSaveOfTheDigestsIsRepeated(t *testing.T) {
	f, admin := newCredentialFixture(t), &config.Credential{Name: "admin"}
	f.settings.StateFile = filepath.Join(t.TempDir(), "absent", "state")
	changes := f.startProcess(admin)
	require.NoError(t, os.Mkdir(filepath.Dir(changes.path), 0o700))
	require.NoError(t, changes.recordQueuedVersions(f.recordAction))
	f.startProcess(admin, &config.Credential{Name: "cards"})
	require.Len(t, f.actions, 1)
}

// The last version is loaded during the record of the first, just before the stop.
func TestVersionThatPrecedesTheStopIsRecorded(t *testing.T) {
	f, stopping := newCredentialFixture(t), make(chan struct{})
	changes := f.startProcess()
	changes.addVersion([]*config.Credential{{Name: "first"}})
	changes.recordVersions(stopping, nil, func() {}, func(action adminlog.PendingAction) error {
		if len(f.actions) == 0 {
			changes.addVersion([]*config.Credential{{Name: "last"}})
			<-changes.loaded
			close(stopping)
		}
		return f.recordAction(action)
	})
	require.Len(t, f.actions, 2)
	require.Contains(t, f.actions[1].Parameters, `"name":"last"`)
}

// Another gateway commits a removal that an earlier process has left on the nodes.
func TestLateRecordOfAnEarlierProcessIsCorrected(t *testing.T) {
	f, cards := newCredentialFixture(t), &config.Credential{Name: "cards"}
	f.startProcess()
	changes := f.startProcess(cards)
	require.NoError(t, f.recordAction(adminlog.PendingAction{AdminAction: evidence.AdminAction{Method: loadCredentialsMethod, Parameters: `{"changes":[{"name":"cards","is_removed":true}]}`}}))
	for range 2 {
		changes.compareWithLog(logReading{f.foldActions(), changes.attemptCount.Load()})
		require.NoError(t, changes.recordQueuedVersions(f.recordAction))
		require.Len(t, f.actions, 3)
	}
	require.Equal(t, f.actions[0], f.actions[2])
}

func TestFollowerStartsAgainAfterALostAction(t *testing.T) {
	newPage := func(requestTime uint64) adminlog.Page {
		action := &evidence.AdminAction{Number: 1, RequestTime: requestTime, Method: loadCredentialsMethod, Parameters: `{"changes":[{"name":"cards","sha256":"1"}]}`}
		return adminlog.Page{Leaves: []evidence.Leaf{{Record: evidence.Record{AdminAction: action}}}}
	}
	for _, recovered := range []adminlog.Page{{}, newPage(2)} {
		follower := logFollower{digests: loggedDigests{}}
		for range 2 {
			require.True(t, follower.applyPage(newPage(1)))
		}
		require.Equal(t, loggedDigests{"cards": "1"}, follower.digests)
		require.False(t, follower.applyPage(recovered))
		require.Equal(t, logFollower{digests: loggedDigests{}}, follower)
	}
}

func TestEntryIsAdmittedOnlyAfterItsRecord(t *testing.T) {
	f := newCredentialFixture(t)
	// loadList gives the name with the suffix "+" another role, and returns a function that lists the admitted names.
	loadList := func(changes *credentialLog, names ...string) (listAdmitted func() []string) {
		var credentials []*config.Credential
		for _, name := range names {
			credentials = append(credentials, &config.Credential{Name: strings.TrimSuffix(name, "+"), Roles: make([]config.Role, strings.Count(name, "+"))})
		}
		changes.addVersion(credentials)
		return func() (admitted []string) {
			for _, credential := range credentials {
				if credential.Admission.IsGranted() {
					admitted = append(admitted, credential.Name)
				}
			}
			return admitted
		}
	}
	openLog := func() *credentialLog {
		changes, err := newCredentialLog(f.settings)
		require.NoError(t, err)
		return changes
	}
	failRecord := func(adminlog.PendingAction) error { return adminlog.ErrNotRecorded }
	changes := openLog()
	require.Equal(t, []string{"admin", "cards", "fees"}, loadList(changes, "admin", "cards", "fees")(), "the first start records nothing")
	require.Equal(t, []string{"admin"}, loadList(changes, "admin", "cards+", "added")())
	listAdmitted := loadList(changes, "admin", "cards+", "added", "fees")
	require.Error(t, changes.recordQueuedVersions(failRecord))
	require.Equal(t, []string{"admin"}, listAdmitted())
	var admittedAtRecords [][]string
	require.NoError(t, changes.recordQueuedVersions(func(adminlog.PendingAction) error {
		admittedAtRecords = append(admittedAtRecords, listAdmitted())
		return nil
	}))
	require.Equal(t, [][]string{{"admin"}, {"admin", "cards", "added"}}, admittedAtRecords, "an entry that returns waits for its own record")
	require.Len(t, listAdmitted(), 4)

	changes = openLog()
	require.Equal(t, []string{"admin", "cards"}, loadList(changes, "admin", "cards+", "fees+")())
	require.Error(t, changes.recordQueuedVersions(failRecord))
	require.Equal(t, []string{"admin"}, loadList(openLog(), "admin", "fees")(), "the log may have either state of fees")

	require.NoError(t, os.WriteFile(f.settings.APITLS.CAFile, []byte("another authority"), 0o600))
	changes = openLog()
	listAdmitted = loadList(changes, "admin")
	require.Empty(t, listAdmitted())
	require.NoError(t, changes.recordQueuedVersions(f.recordAction))
	require.Equal(t, []string{"admin"}, listAdmitted())
}

func TestEntryWithAPendingRecordWaitsAfterARestart(t *testing.T) {
	f := newCredentialFixture(t)
	f.startProcess(&config.Credential{Name: "admin"})
	f.startProcess(&config.Credential{Name: "admin"}, &config.Credential{Name: "cards"})
	changes, err := newCredentialLog(f.settings)
	require.NoError(t, err)
	changes.delayPendingEntries(f.actions)
	admin, cards := &config.Credential{Name: "admin"}, &config.Credential{Name: "cards"}
	changes.addVersion([]*config.Credential{admin, cards})
	require.True(t, admin.Admission.IsGranted())
	require.False(t, cards.Admission.IsGranted())
	require.NoError(t, changes.recordQueuedVersions(f.recordAction))
	require.True(t, cards.Admission.IsGranted())
	require.Len(t, f.actions, 1)
}

func TestEveryEntryWaitsForThePendingRecordOfAnAuthority(t *testing.T) {
	f, admin := newCredentialFixture(t), &config.Credential{Name: "admin"}
	f.startProcess(admin)
	require.NoError(t, os.WriteFile(f.settings.APITLS.CAFile, []byte("another authority"), 0o600))
	f.startProcess(admin)
	changes, err := newCredentialLog(f.settings)
	require.NoError(t, err)
	changes.delayPendingEntries(f.actions)
	changes.addVersion([]*config.Credential{admin})
	require.False(t, admin.Admission.IsGranted())
	require.NoError(t, changes.recordQueuedVersions(f.recordAction))
	require.True(t, admin.Admission.IsGranted())
	require.Len(t, f.actions, 1)
}
