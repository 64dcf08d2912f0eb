package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
)

const (
	testGuard = "EUR"
	testOwner = 7
)

var (
	accountKey = keyspace.AppendAccountKey(nil, "merchant")
	requestKey = keyspace.AppendRequestKey(nil, mvcc.Digest{1})
)

// fixture drives the state machines directly, with timestamps that the test chooses.
type fixture struct {
	*mvcctest.Store
	t testing.TB
}

func newFixture(t testing.TB) *fixture { return &fixture{Store: mvcctest.NewStore(t, 1<<20), t: t} }

// newFundedFixture opens accountKey at timestamp 2 and credits balance at timestamp 4.
func newFundedFixture(t testing.TB, balance int64) *fixture {
	f := newFixture(t)
	f.openAccount(accountKey, 0)
	f.commitAdd(3, 4, balance)
	return f
}

func newAttempt(start uint64) *mvcc.Attempt {
	return &mvcc.Attempt{StartTimestamp: start, Primary: mvcc.Digest{1}, Owner: testOwner}
}

func getEntryKey(timestamp uint64) []byte {
	return keyspace.AppendDescending(keyspace.AppendAccountKey(nil, "merchant"), timestamp)
}

func getEvidenceKey(start uint64) []byte { return keyspace.AppendEvidenceKey(nil, 0, start) }

func (f *fixture) requireStatus(expected mvcc.Status, key, operation []byte) []byte {
	f.t.Helper()
	status, payload := mvcc.CutStatus(f.Apply(key, operation))
	require.Equal(f.t, expected, status)
	return payload
}

func (f *fixture) openAccount(key []byte, minimum int64) {
	f.requireStatus(mvcc.StatusOK, key, mvcc.AppendPrewritePut(nil, key, newAttempt(1), minimum, testGuard))
	f.resolveLock(key, 1, 2)
}

func (f *fixture) prewriteAdd(expected mvcc.Status, start uint64, amount int64) {
	f.t.Helper()
	f.prewriteWithPriority(expected, start, amount, 0)
}

func (f *fixture) prewriteWithPriority(expected mvcc.Status, start uint64, amount int64, priority uint64) {
	f.t.Helper()
	f.requireStatus(expected, accountKey, mvcc.AppendPrewriteAdd(nil, accountKey, newAttempt(start), amount, testGuard, priority))
}

func (f *fixture) resolveLock(key []byte, start, commit uint64) {
	f.t.Helper()
	f.requireStatus(mvcc.StatusOK, key, mvcc.AppendResolveLock(nil, key, start, commit))
}

func (f *fixture) commitAdd(start, commit uint64, amount int64) {
	f.t.Helper()
	f.prewriteAdd(mvcc.StatusOK, start, amount)
	f.resolveLock(accountKey, start, commit)
}

func (f *fixture) prewriteEvidence(expected mvcc.Status, start uint64, value string) {
	f.t.Helper()
	key := getEvidenceKey(start)
	f.requireStatus(expected, key, mvcc.AppendPrewriteEvidence(nil, key, newAttempt(start), []byte(value)))
}

func (f *fixture) prewriteRequest(expected mvcc.Status, start uint64) {
	f.t.Helper()
	f.requireStatus(expected, requestKey, mvcc.AppendPrewriteRequest(nil, requestKey, newAttempt(start), []byte("fingerprint")))
}

// pendingRead has a nil result until the read is answered.
type pendingRead struct{ result []byte }

func (f *fixture) startRead(key, operation []byte) *pendingRead {
	read := &pendingRead{}
	f.Read(key, operation, func(result []byte) { read.result = result })
	return read
}

func (f *fixture) startAccountRead(timestamp uint64) *pendingRead {
	return f.startRead(accountKey, mvcc.AppendReadAccount(nil, accountKey, timestamp, 0))
}

func (f *fixture) requireAnswer(expected mvcc.Status, read *pendingRead) []byte {
	f.t.Helper()
	require.NotNil(f.t, read.result, "the read is still waiting")
	status, payload := mvcc.CutStatus(read.result)
	require.Equal(f.t, expected, status)
	return payload
}

func (f *fixture) requireBalance(expected int64, read *pendingRead) {
	f.t.Helper()
	account, err := mvcc.DecodeAccount(f.requireAnswer(mvcc.StatusOK, read))
	require.NoError(f.t, err)
	require.False(f.t, account.NeedsHistory)
	require.Equal(f.t, expected, account.Balance)
}

func (f *fixture) readEntries(first, last uint64) (entries []mvcc.Entry, resumeTimestamp uint64) {
	f.t.Helper()
	key := getEntryKey(first)
	payload := f.requireAnswer(mvcc.StatusOK, f.startRead(key, mvcc.AppendReadEntries(nil, key, last, mvcc.MaxEntryLimit)))
	entries, next, err := mvcc.DecodeEntries(nil, payload)
	require.NoError(f.t, err)
	return entries, next.ResumeTimestamp
}
