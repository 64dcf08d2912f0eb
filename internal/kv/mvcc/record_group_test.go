package mvcc_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

var testSigner = evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("gateway"), evidence.PurposeRecords, "gateway")

// testGroup is the prewrite of a record group, with the attempt and the stored form of each member.
type testGroup struct {
	key, prewrite []byte
	attempts      []*mvcc.Attempt
	signed        [][]byte
}

// signGroups signs one batch of batchSize records, and omits a last one that forms no group.
func signGroups(firstTimestamp, stride uint64, batchSize int) (groups []testGroup) {
	var attempts []*mvcc.Attempt
	var records [][]byte
	for index := range uint64(batchSize) {
		attempt := newAttempt(firstTimestamp + index*stride)
		attempt.Primary = evidence.ComputeOpeningDigest(fmt.Sprint(attempt.StartTimestamp))
		header := evidence.Header{TransferID: attempt.StartTimestamp, RequestDigest: attempt.Primary, Salt: [evidence.SaltSize]byte{1}}
		attempts, records = append(attempts, attempt), append(records, evidence.AppendOpening(nil, &header, &evidence.Opening{AccountID: fmt.Sprint(index)}))
	}
	for signed := testSigner.SignBatches(records, batchSize); len(signed) > 1; {
		key := getEvidenceKey(attempts[0].StartTimestamp)
		prewrite, count := mvcc.AppendPrewriteGroup(nil, key, signed, func(index int) *mvcc.Attempt { return attempts[index] })
		groups, attempts, signed = append(groups, testGroup{key, prewrite, attempts[:count], signed[:count]}), attempts[max(count, 1):], signed[max(count, 1):]
	}
	return groups
}

func encodeRefusalCopy(start uint64) []byte {
	return mvcc.AppendRecordUncommitted(nil, getEvidenceKey(start), &mvcc.UncommittedRequest{
		Request: mvcc.Request{State: mvcc.RequestRefused, StartTimestamp: start, Timestamp: start + 1},
	})
}

// groupModel applies the same history to a store that locks each record by itself, to one with groups that is
// read, flushed and reopened, and to its follower.
type groupModel struct {
	random                      *rand.Rand
	ungrouped, leader, follower *fixture
	groups                      []testGroup
}

func (m *groupModel) applyToAll(key, operation []byte) {
	expected := m.ungrouped.Apply(key, operation)
	require.Equal(m.leader.t, expected, m.leader.Apply(key, operation))
	require.Equal(m.leader.t, expected, m.follower.Apply(key, operation))
}

func (m *groupModel) prewriteGroup(group testGroup) {
	if m.random.IntN(8) == 0 {
		m.writeRecord(group.attempts[1].StartTimestamp - m.random.Uint64N(2))
	}
	for index, attempt := range group.attempts {
		key := getEvidenceKey(attempt.StartTimestamp)
		m.ungrouped.requireStatus(mvcc.StatusOK, key, mvcc.AppendPrewriteEvidence(nil, key, attempt, group.signed[index]))
	}
	m.leader.requireStatus(mvcc.StatusOK, group.key, group.prewrite)
	m.follower.requireStatus(mvcc.StatusOK, group.key, group.prewrite)
	m.groups = append(m.groups, group)
}

func (m *groupModel) commitMembers(group testGroup) {
	operation, omittedFraction := mvcc.AppendCommitGroup(nil, group.key), m.random.Float64()-0.5
	for _, attempt := range group.attempts {
		if start := attempt.StartTimestamp; m.random.Float64() > omittedFraction {
			commit := start + 1 + m.random.Uint64N(1000)
			operation = mvcc.AppendCommittedMember(operation, group.key, start, commit)
			m.ungrouped.resolveLock(getEvidenceKey(start), start, commit)
		}
	}
	m.leader.requireStatus(mvcc.StatusOK, group.key, operation)
	m.follower.requireStatus(mvcc.StatusOK, group.key, operation)
}

func (m *groupModel) writeRecord(start uint64) {
	key := getEvidenceKey(start)
	m.applyToAll(key, [][]byte{
		mvcc.AppendPrewriteEvidence(nil, key, newAttempt(start), []byte("single")), encodeRefusalCopy(start),
		mvcc.AppendResolveLock(nil, key, start, 0), mvcc.AppendResolveLock(nil, key, start, start+7),
	}[m.random.IntN(4)])
}

func (m *groupModel) compareReads(start uint64) {
	key, endKey := getEvidenceKey(start), getEvidenceKey(start+1+m.random.Uint64N(100))
	reads := [][]byte{
		mvcc.AppendReadEvidence(nil, key), mvcc.AppendReadLock(nil, key, start), mvcc.AppendSurvey(nil, key, nil),
		mvcc.AppendScanTraces(nil, key, endKey, mvcc.TracesInPeriods, 0),
	}
	for _, kind := range []mvcc.ScanKind{mvcc.ScanEvidence, mvcc.ScanUncommitted} {
		scan := mvcc.Scan{Kind: kind, StartKey: key, EndKey: endKey, MaxTimestamp: math.MaxInt64}
		reads = append(reads, mvcc.AppendReadWithoutWaiting(nil, scan.AppendTo(nil)))
	}
	for _, read := range reads {
		require.Equal(m.leader.t, m.ungrouped.startRead(key, read).result, m.leader.startRead(key, read).result, "read=%x", read)
	}
}

func (m *groupModel) takeStep() {
	group := m.groups[max(0, len(m.groups)-1-m.random.IntN(12))]
	start := group.attempts[m.random.IntN(len(group.attempts))].StartTimestamp - m.random.Uint64N(2)
	switch key, choice := getEvidenceKey(start), m.random.IntN(40); {
	case choice == 0:
		m.leader.Flush()
	case choice == 1:
		m.leader.Reopen(key)
	case choice == 2:
		for _, store := range []*fixture{m.ungrouped, m.leader, m.follower} {
			store.Split(key)
		}
	case choice < 6:
		m.commitMembers(group)
	case choice < 20:
		m.writeRecord(start)
		m.writeRecord(start)
	default:
		m.compareReads(start)
	}
}

func TestRecordGroupsBehaveLikeSingleRecords(t *testing.T) {
	for seed := range uint64(4) {
		m := groupModel{random: rand.New(rand.NewPCG(seed, 1)), ungrouped: newFixture(t), leader: newFixture(t), follower: newFixture(t)}
		for index := range uint64(40) {
			for _, group := range signGroups(10+index*keyspace.EvidenceWindowSize/8, 1+m.random.Uint64N(3), 4+m.random.IntN(evidence.MaxBatchSize-3)) {
				m.prewriteGroup(group)
			}
			for range 60 {
				m.takeStep()
			}
		}
		require.Equal(t, m.follower.Dump(storage.ColumnData, storage.ColumnLock), m.leader.Dump(storage.ColumnData, storage.ColumnLock))
		require.Less(t, 3*len(m.leader.Dump(storage.ColumnData)), len(m.ungrouped.Dump(storage.ColumnData)))
	}
}

func TestRepeatedPrewriteOfGroupChangesNothing(t *testing.T) {
	f, group := newFixture(t), signGroups(10, 1, 4)[0]
	f.requireStatus(mvcc.StatusOK, group.key, group.prewrite)
	f.requireStatus(mvcc.StatusOK, group.key, mvcc.AppendCloseRange(nil, group.key, 20))
	for start := uint64(10); start < 14; start++ {
		f.resolveLock(getEvidenceKey(start), start, start%2*100)
		expected := f.Dump(storage.ColumnData, storage.ColumnLock)
		f.requireStatus(mvcc.StatusOK, group.key, group.prewrite)
		f.Reopen(group.key)
		f.requireStatus(mvcc.StatusOK, group.key, group.prewrite)
		require.Equal(t, expected, f.Dump(storage.ColumnData, storage.ColumnLock))
	}
}

func TestClosedOrMalformedGroupTakesNoLock(t *testing.T) {
	f, closed, open := newFixture(t), signGroups(10, 1, 4)[0], signGroups(20, 1, 4)[0]
	f.requireStatus(mvcc.StatusOK, closed.key, mvcc.AppendCloseRange(nil, closed.key, 10))
	f.requireStatus(mvcc.StatusRejected, closed.key, closed.prewrite)
	f.requireStatus(mvcc.StatusMalformed, open.key, open.prewrite[:len(open.prewrite)-1])
	for _, malformed := range []testGroup{signGroups(keyspace.EvidenceWindowSize-2, 1, 4)[0], signGroups(20, 0, 4)[0]} {
		f.requireStatus(mvcc.StatusMalformed, malformed.key, malformed.prewrite)
	}
	require.False(t, f.GetMachine(open.key).IsBusy())
}

func TestRecordOfAnotherPrimaryFormsNoGroup(t *testing.T) {
	group := signGroups(10, 1, 4)[0]
	group.attempts[2].Primary[0]++
	prewrite, count := mvcc.AppendPrewriteGroup(nil, group.key, group.signed, func(index int) *mvcc.Attempt { return group.attempts[index] })
	require.Zero(t, count)
	require.Empty(t, prewrite)
}

func TestReadOfMemberWaitsForQueuedGroupAndOnlyForItsOwnLock(t *testing.T) {
	f, group, key := newFixture(t), signGroups(10, 1, 4)[0], getEvidenceKey(12)
	_, apply := f.Enqueue(group.key, group.prewrite, func([]byte, protocol.QueuePosition) {})
	read := f.startRead(key, mvcc.AppendReadEvidence(nil, key))
	apply()
	f.resolveLock(group.key, 10, 20)
	require.Nil(t, read.result)
	f.resolveLock(key, 12, 21)
	record, err := mvcc.DecodeEvidence(key, f.requireAnswer(mvcc.StatusOK, read))
	require.NoError(t, err)
	require.Equal(t, mvcc.Evidence{StartTimestamp: 12, CommitTimestamp: 21, Value: group.signed[2]}, record)
}
