package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const (
	// loadCredentialsMethod names the action of a gateway that has begun to accept other credentials or authorities.
	loadCredentialsMethod = "/kalden.Gateway/LoadCredentials"
	// maxChangesPerRecord keeps a record below the size of that of a call.
	maxChangesPerRecord = 24
	// credentialPollInterval is the time between two reads of the credentials file of an idle gateway.
	credentialPollInterval = time.Second
	recordTimeout          = 5 * time.Second
	replicationRetryDelay  = 50 * time.Millisecond
)

// accessChange describes a credential, or a certificate authority, in a record. It has no digest of a token.
type accessChange struct {
	Name      string        `json:"name"`
	IsRemoved bool          `json:"is_removed,omitempty"`
	Identity  string        `json:"identity,omitempty"`
	Roles     []config.Role `json:"roles,omitempty"`
	// PrefixCounts are those of the debit, credit and read prefixes, which can be too large for a record. nil is no limit.
	PrefixCounts []*int `json:"prefix_counts,omitempty"`
	// SHA256 covers the whole entry, or the authority's file.
	SHA256 string `json:"sha256,omitempty"`
}

func countPrefixes(prefixes config.Prefixes) *int {
	if prefixes == nil {
		return nil
	}
	return new(len(prefixes))
}

// credentialVersion is one loaded list. The entries that it adds or changes share admission, which is nil if a list is queued again.
type credentialVersion struct {
	credentials []*config.Credential
	admission   *config.Admission
}

// credentialLog records each change of the clients that a gateway accepts. A new or changed entry is admitted once its record is
// committed or a node has saved it, which needs no quorum. A revocation takes effect before its record.
type credentialLog struct {
	path, gatewayName string
	authorities       []accessChange
	// recordedDigests is nil until the first start of the gateway has set it.
	recordedDigests map[string]string
	// isSaved is false while the file differs from recordedDigests.
	isSaved, hasSaveFailed bool
	// isInvalidated is set while the marker of a stale file exists or is being written.
	isInvalidated bool
	// runningWrite is nil unless a write has outlasted writeTimeout, which is no limit if it is 0.
	runningWrite *digestWrite
	writeTimeout time.Duration
	// attemptCount counts the finished attempts to record changes, and lastVersion is the list that was recorded last.
	attemptCount atomic.Uint64
	lastVersion  []*config.Credential
	// mutex guards versions, which has each loaded list that is not recorded yet, and admissions.
	mutex    sync.Mutex
	versions []credentialVersion
	// admissions has the entries of the latest list by their digests, and before the first list the recorded ones. It is nil
	// before the first list of a gateway's first start.
	admissions map[string]*config.Admission
	loaded     chan struct{}
	// grantAdmission takes the admission of each recorded version.
	grantAdmission func(*config.Admission)
}

func newCredentialLog(settings *config.Gateway) (*credentialLog, error) {
	l := &credentialLog{path: filepath.Join(filepath.Dir(settings.StateFile), "recorded-credentials.json"), gatewayName: settings.Name, loaded: make(chan struct{}, 1)}
	l.isSaved, l.grantAdmission = true, (*config.Admission).Grant
	// No credential's name has a space.
	for name, path := range map[string]string{"cluster CA": settings.ClusterTLS.CAFile, "API CA": settings.APITLS.CAFile} {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		l.authorities = append(l.authorities, accessChange{Name: name, SHA256: config.GetDigest(content)})
	}
	if l.recordedDigests = loadDigests(l.path); l.recordedDigests != nil {
		l.admissions = l.listRecordedEntries()
	}
	return l, nil
}

// listRecordedEntries returns the first value of admissions. After the change of an authority, every entry waits for that record.
func (l *credentialLog) listRecordedEntries() map[string]*config.Admission {
	admissions := map[string]*config.Admission{}
	if slices.ContainsFunc(l.authorities, func(authority accessChange) bool { return l.recordedDigests[authority.Name] != authority.SHA256 }) {
		return admissions
	}
	for _, digests := range l.recordedDigests {
		for digest := range slices.Chunk([]byte(digests), hex.EncodedLen(sha256.Size)) {
			admissions[string(digest)] = nil
		}
	}
	return admissions
}

// delayPendingEntries makes the entries that savedActions record wait like new ones, because no node may have a copy.
// If they record an authority, every entry waits. Call it before addVersion.
func (l *credentialLog) delayPendingEntries(savedActions []adminlog.PendingAction) {
	pending := loggedDigests{}
	for _, action := range savedActions {
		pending.applyAction(&action.AdminAction, l.gatewayName)
	}
	if slices.ContainsFunc(l.authorities, func(authority accessChange) bool { return pending[authority.Name] != "" }) {
		clear(l.admissions)
	}
	for _, digests := range pending {
		for digest := range slices.Chunk([]byte(digests), hex.EncodedLen(sha256.Size)) {
			delete(l.admissions, string(digest))
		}
	}
}

func computeEntryDigest(credential *config.Credential) string {
	return config.GetDigest(protocol.EncodeJSON(credential))
}

// addVersion sets the Admission of each of credentials. It does not block.
func (l *credentialLog) addVersion(credentials []*config.Credential) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	version, admissions := credentialVersion{credentials, config.NewAdmission()}, map[string]*config.Admission{}
	for _, credential := range credentials {
		digest := computeEntryDigest(credential)
		admission, isUnchanged := l.admissions[digest]
		if !isUnchanged && l.admissions != nil {
			admission = version.admission
		}
		credential.Admission, admissions[digest] = admission, admission
	}
	l.versions, l.admissions = append(l.versions, version), admissions
	select {
	case l.loaded <- struct{}{}:
	default:
	}
}

// startRecording records the versions of credentials, which must call addVersion. stop waits until all that were loaded before
// it are recorded, or for recordTimeout. It needs the running loop.
func (l *credentialLog) startRecording(ctx context.Context, credentials *config.Credentials, logic *core.Core, recorder *adminlog.Recorder) (stop func()) {
	recordAction := func(action adminlog.PendingAction) error {
		callCtx, cancel := context.WithTimeout(ctx, recordTimeout)
		defer cancel()
		_, err := core.RunTask(callCtx, logic, func(task *eventloop.Task, deadline time.Duration) (struct{}, error) {
			err := recorder.RecordAction(task, action, deadline)
			if errors.Is(err, adminlog.ErrNotRecorded) && recorder.RecordOnNodes(task, action, deadline) == nil {
				err = nil
			}
			return struct{}{}, err
		})
		return err
	}
	// The wait for a node must not delay the record of a later revocation.
	l.grantAdmission = func(admission *config.Admission) { go grantAfterReplication(ctx, logic, recorder, admission) }
	l.writeTimeout = digestWriteTimeout
	history, stopping, stopped := make(chan logReading), make(chan struct{}), make(chan struct{})
	go l.followLog(ctx, logic, recorder, history)
	go func() {
		defer close(stopped)
		// A listing reloads a changed file, and logs any error.
		l.recordVersions(stopping, history, func() { _, _ = credentials.ListCredentials() }, recordAction)
	}()
	return func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(recordTimeout):
			slog.Warn("stopping although a change of the credentials may have no record", "timeout", recordTimeout)
		}
	}
}

// grantAfterReplication waits until the pending records outlast the gateway's disk, or until ctx is done.
func grantAfterReplication(ctx context.Context, logic *core.Core, recorder *adminlog.Recorder, admission *config.Admission) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, replicationRetryDelay) {
		callCtx, cancel := context.WithTimeout(ctx, recordTimeout)
		_, err := core.RunTask(callCtx, logic, func(task *eventloop.Task, deadline time.Duration) (struct{}, error) {
			return struct{}{}, recorder.ReplicateActions(task, loadCredentialsMethod, deadline)
		})
		if cancel(); err == nil {
			admission.Grant()
			return
		}
	}
}

// recordVersions makes a last attempt after stopping is closed.
func (l *credentialLog) recordVersions(stopping <-chan struct{}, history <-chan logReading, reload func(), recordAction func(adminlog.PendingAction) error) {
	for isStopping := false; ; {
		if err := l.recordQueuedVersions(recordAction); err != nil {
			slog.Warn("cannot record a change of the credentials yet", "error", err)
		}
		if isStopping {
			if l.writeTimeout = 0; !l.isSaved {
				l.saveDigests()
			}
			return
		}
		select {
		case <-stopping:
			isStopping = true
		case logged := <-history:
			l.compareWithLog(logged)
		case <-l.loaded:
		case <-time.After(credentialPollInterval):
			reload()
		}
	}
}

// compareWithLog makes the next attempt record each name that differs from its last record, whatever the file of recordedDigests
// has. That is stale if the gateway's directory is an old image, or if an earlier process could not write it.
func (l *credentialLog) compareWithLog(logged logReading) {
	if logged.attemptCount != l.attemptCount.Load() {
		return
	}
	for name, digest := range logged.digests {
		// No record has all entries of a name that is repeated more often.
		if len(l.recordedDigests[name]) <= maxChangesPerRecord*hex.EncodedLen(sha256.Size) {
			l.recordedDigests[name] = digest
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.versions) == 0 {
		l.versions = append(l.versions, credentialVersion{credentials: l.lastVersion})
	}
}

func (l *credentialLog) recordQueuedVersions(recordAction func(adminlog.PendingAction) error) error {
	l.mutex.Lock()
	versions := l.versions
	l.mutex.Unlock()
	// No admission waits for this write.
	defer func() {
		if !l.isSaved {
			l.saveDigests()
		}
	}()
	for _, version := range versions {
		if err := l.recordChanges(version.credentials, recordAction); err != nil {
			return err
		}
		if version.admission != nil {
			l.grantAdmission(version.admission)
		}
		l.mutex.Lock()
		l.versions, l.lastVersion = l.versions[1:], version.credentials
		l.mutex.Unlock()
	}
	return nil
}

// recordChanges can record a change again after a crash, but omits none. What a gateway has at its first start is no change.
func (l *credentialLog) recordChanges(credentials []*config.Credential, recordAction func(adminlog.PendingAction) error) error {
	// A manually edited file can repeat a name. A change then lists all entries of that name.
	entries, digests := map[string][]accessChange{}, map[string]string{}
	for _, authority := range l.authorities {
		entries[authority.Name] = []accessChange{authority}
	}
	for _, credential := range credentials {
		entries[credential.Name] = append(entries[credential.Name], accessChange{
			Name: credential.Name, Identity: credential.Identity, Roles: credential.Roles, SHA256: computeEntryDigest(credential),
			PrefixCounts: []*int{countPrefixes(credential.DebitPrefixes), countPrefixes(credential.CreditPrefixes), countPrefixes(credential.ReadPrefixes)},
		})
	}
	for name, nameEntries := range entries {
		slices.SortFunc(nameEntries, func(first, second accessChange) int { return cmp.Compare(first.SHA256, second.SHA256) })
		for _, entry := range nameEntries {
			digests[name] += entry.SHA256
		}
	}
	for name := range l.recordedDigests {
		if entries[name] == nil {
			entries[name] = []accessChange{{Name: name, IsRemoved: true}}
		}
	}
	var changes []accessChange
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if l.recordedDigests != nil && l.recordedDigests[name] != digests[name] {
			changes = append(changes, entries[name]...)
		}
	}
	// After a crash the log may have either state of these names, so the next process records them whatever they then are.
	for _, change := range changes {
		l.recordedDigests[change.Name] = unknownDigest
	}
	if len(changes) > 0 {
		defer l.attemptCount.Add(1)
		if l.saveDigests(); !l.isSaved {
			l.invalidateFile()
		}
	}
	for chunk := range slices.Chunk(changes, maxChangesPerRecord) {
		parameters := protocol.EncodeJSON(map[string][]accessChange{"changes": chunk})
		if err := recordAction(adminlog.PendingAction{Identity: l.gatewayName, AdminAction: evidence.AdminAction{Method: loadCredentialsMethod, Parameters: string(parameters)}}); err != nil {
			return err
		}
	}
	if l.recordedDigests == nil || len(changes) > 0 {
		l.recordedDigests, l.isSaved = digests, false
	}
	return nil
}
