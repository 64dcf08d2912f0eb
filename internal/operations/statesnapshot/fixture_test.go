package statesnapshot

import (
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// memoryStore counts the bytes that it reads and writes.
type memoryStore struct {
	mutex     sync.Mutex
	files     map[string][]byte
	byteCount int
}

func (s *memoryStore) String() string { return "memory" }

func (s *memoryStore) ReadFile(path string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, exists := s.files[path]
	if s.byteCount += len(content); !exists {
		return nil, fmt.Errorf("file %s: %w", path, fs.ErrNotExist)
	}
	return content, nil
}

func (s *memoryStore) WriteFile(path string, content []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[path], s.byteCount = content, s.byteCount+len(content)
	return nil
}

func (s *memoryStore) RemoveAll(path string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.files, path)
	return nil
}

func (s *memoryStore) listSnapshotPaths() (paths []string) {
	for path := range s.files {
		if strings.HasPrefix(path, PathPrefix) {
			paths = append(paths, path)
		}
	}
	return paths
}

// fixture is a log and its backup, with small chunks.
type fixture struct {
	*testlog.Log
	t        *testing.T
	store    *memoryStore
	backup   *Backup
	manifest backupformat.Manifest
	secrets  statetree.Secrets
	newest   *Snapshot
	entries  []Entry
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Log: testlog.New(), t: t, store: &memoryStore{files: map[string][]byte{}}}
	f.backup = &Backup{Store: f.store, RootKey: f.GetRootKey(), WorkerCount: 2, chunkBytes: 512}
	f.newest = f.backup.NewEmptySnapshot()
	return f
}

func (f *fixture) exportLog() {
	_, err := tiles.Export(f.t.Context(), f.store, f.GetExportOptions())
	require.NoError(f.t, err)
	f.backup.Export, err = tiles.OpenSnapshot(f.store, f.GetRootKey())
	require.NoError(f.t, err)
	f.manifest.TreeSize, f.manifest.Timestamp = uint64(len(f.Leaves)), f.Timestamp
}

func (f *fixture) addRoot() {
	f.secrets = append(f.secrets, f.AddNumberedSecret(len(f.secrets)+1))
	f.AddStateRoot(f.ComputeSaltedState(f.t, f.secrets))
	f.exportLog()
}

// addSnapshot leaves the cost of the build in store.byteCount.
func (f *fixture) addSnapshot() *Snapshot {
	f.addRoot()
	f.store.byteCount = 0
	built, err := f.newest.BuildNext(f.t.Context(), &f.manifest)
	require.NoError(f.t, err)
	f.newest, err = f.backup.OpenSnapshot(f.t.Context(), built.GetEntry())
	require.NoError(f.t, err)
	f.entries = append(f.entries, built.GetEntry())
	return f.newest
}

func (f *fixture) verifyLaterRecords() (*verifier.Report, error) {
	f.exportLog()
	return f.newest.VerifyLaterRecords(f.t.Context(), f.backup.Export, f.CheckpointSigner.GetKeyID(), f.backup.Export.Checkpoint.Timestamp, verifier.Options{})
}

func (f *fixture) addUncommitted(requestKey string, isCancelled bool) {
	f.Timestamp++
	digest := evidence.ComputeRequestDigest("shop", requestKey)
	content, err := attestation.EncodeRequestSegment([]*kaldenv1.UncommittedRequest{{RequestDigest: digest[:], StartTimestamp: f.Timestamp, Cancelled: isCancelled}})
	require.NoError(f.t, err)
	require.NoError(f.t, f.manifest.AddSegment(f.store, content, backupformat.Interval{Min: f.Timestamp, Max: f.Timestamp}))
}

func (f *fixture) addTransfer(debitAccountID, creditAccountID string, amount int64, options evidence.Transfer) uint64 {
	options.Postings = testlog.NewTransfer(debitAccountID, creditAccountID, amount).Postings
	return f.AddRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: options})
}

func (f *fixture) addDeposit() uint64 {
	return f.addTransfer("funding", "alice", 100, evidence.Transfer{})
}

func (f *fixture) reverseDeposit(transferID uint64) uint64 {
	return f.addTransfer("alice", "funding", 100, evidence.Transfer{Reverses: transferID, Force: true})
}

// addHold holds 10 of funding for bob.
func (f *fixture) addHold() *evidence.HoldChange {
	posting := testlog.NewTransfer("funding", "bob", 10).Postings[0]
	holdID := f.AddRecord(evidence.Record{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: posting, TimeoutSeconds: 60}})
	return &evidence.HoldChange{HoldID: holdID, ExpireTimestamp: holdID + uint64(time.Minute), PreviousID: holdID, Remaining: 10}
}

func (f *fixture) captureHold(change *evidence.HoldChange, amount int64) uint64 {
	change.Released, change.Remaining, change.Captured = amount, change.Remaining-amount, change.Captured+amount
	change.PreviousID = f.addTransfer("funding", "bob", amount, evidence.Transfer{Capture: &evidence.Capture{HoldChange: *change}})
	return change.PreviousID
}
