package verifier

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// newLogWithClockJump has recordCount records from index 11 on that were signed before the revocation of their key, and
// committed 26 hours after it. A gateway of the first release checked only the start timestamp against a revocation.
func newLogWithClockJump(recordCount int, revokeKey func(*testlog.Log)) *testlog.Log {
	log := newFilledLog(10)
	var records [][]byte
	for index := range recordCount {
		records = append(records, log.SignTransfer(fmt.Sprintf("late-%d", index), testlog.NewTransfer("funding", "bob", 1)))
	}
	revokeKey(log)
	log.Timestamp += uint64(26 * time.Hour)
	for _, record := range records {
		log.AddStored(record)
	}
	return log
}

func endorseRecords(log *testlog.Log, commitTimestamp uint64) {
	log.AddKeyChange(evidence.EndorseRecords(log.RootKey, log.RecordSigner.GetCertificate(), commitTimestamp))
}

// verifyEachBundle verifies the log in slices of one bundle, as a parallel restore does.
func verifyEachBundle(t *testing.T, log *testlog.Log) error {
	snapshot, err := tiles.OpenSnapshot(tiles.Directory(log.Export(t)), log.GetRootKey())
	require.NoError(t, err)
	bundleCount := tiles.CountBundles(uint64(len(log.Leaves)))
	changes, err := ListKeyChanges(t.Context(), snapshot, Slice{EndBundle: bundleCount, WorkerCount: 1})
	for index := uint64(0); index < bundleCount && err == nil; index++ {
		_, err = VerifySlice(t.Context(), snapshot, SliceOptions{
			Options: Options{RootKey: log.GetRootKey()}, Slice: Slice{index, index + 1, 1}, KeyChanges: changes,
			VisitLeaves: func(*evidence.Tree, [][]byte) error { return nil }, VisitEvent: func(uint32, []byte) {},
		})
	}
	return err
}

func TestEndorsedRecordOfTheFirstReleaseVerifiesAfterAClockJump(t *testing.T) {
	log := newLogWithClockJump(300, (*testlog.Log).AddDelayedRevocation)
	lastTimestamp := log.Timestamp
	requireFailure := func() {
		_, err := verifyLog(t, log, Options{})
		requireRecordError(t, err, 310, fmt.Sprintf("last of 300 such records from record 11 on, and no endorsement covers its commit_timestamp=%d", lastTimestamp))
		require.ErrorContains(t, verifyEachBundle(t, log), "no endorsement covers")
	}
	requireFailure()
	endorseRecords(log, lastTimestamp-1)
	requireFailure()

	endorseRecords(log, lastTimestamp)
	endorseRecords(log, 1)
	report, err := verifyLog(t, log, Options{})
	require.NoError(t, err)
	require.EqualValues(t, 300, report.AfterRevocationCount)
	require.NoError(t, verifyEachBundle(t, log))
}

func TestEndorsementAdmitsNoOtherRecord(t *testing.T) {
	for reason, change := range map[string]func(log *testlog.Log){
		"no endorsement covers": func(log *testlog.Log) {
			endorseRecords(log, log.Timestamp)
			timestamp := log.Timestamp
			log.Timestamp -= uint64(26*time.Hour) + 500
			record := log.SignTransfer("backdated", testlog.NewTransfer("funding", "bob", 1))
			log.Timestamp = timestamp
			log.AddStored(record)
		},
		"which record 10 revoked": func(log *testlog.Log) {
			log.AddTransfer("funding", "bob", 1)
			endorseRecords(log, log.Timestamp)
		},
		"does not precede its commit timestamp": func(log *testlog.Log) { endorseRecords(log, log.Timestamp+uint64(time.Hour)) },
		"expected root key": func(log *testlog.Log) {
			log.AddKeyChange(evidence.EndorseRecords(evidence.DeriveKey("other root"), log.RecordSigner.GetCertificate(), log.Timestamp))
		},
	} {
		log := newLogWithClockJump(1, (*testlog.Log).AddDelayedRevocation)
		change(log)
		_, err := verifyLog(t, log, Options{})
		require.ErrorContains(t, err, reason)
	}

	log := newLogWithClockJump(1, func(log *testlog.Log) {
		log.AddKeyChange(evidence.RevokeKey(log.RootKey, log.RecordSigner.GetCertificate()))
	})
	endorseRecords(log, log.Timestamp)
	_, err := verifyLog(t, log, Options{})
	requireRecordError(t, err, 11, "which record 10 revoked")
}
