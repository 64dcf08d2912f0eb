package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

func TestBackupDoesNotCoverAnAttemptThatSpansItsCheckpoint(t *testing.T) {
	var journal journalView
	backup := &BackupState{ID: 1, RecoveryPoint: 100, MinUncoveredTimestamp: 90}
	require.True(t, journal.computeBackupCoverage(backup).CoversAttempt(89))
	require.False(t, journal.computeBackupCoverage(backup).CoversAttempt(90))
}

func TestEarlierStateOfABackupDoesNotCoverALaterCancellation(t *testing.T) {
	var journal journalView
	backup := &BackupState{ID: 1, RecoveryPoint: 100}
	attachment := &journal.newest.Attachment
	attachment.BackupID, attachment.Release.Timestamp, attachment.ConfirmedTimestamp = 1, 150, 150
	for changeTimestamp, isCovered := range map[uint64]bool{0: false, 100: true, 101: false} {
		attachment.ChangeTimestamp = changeTimestamp
		require.Equal(t, isCovered, journal.computeBackupCoverage(backup).CoversAttempt(101), "changeTimestamp=%d", changeTimestamp)
	}
}

func TestIdleBackupCoversItsLastConfirmationAfterTheLogHasGrown(t *testing.T) {
	journal := journalView{heads: []*sealer.Head{{Tree: evidence.Tree{Size: 9}, RescanTimestamp: 301}}}
	backup := &BackupState{ID: 1, Release: sealer.Release{TreeSize: 5}, RecoveryPoint: 100, MinUncoveredTimestamp: 101}
	for headTreeSize, expected := range map[uint64]uint64{5: 140, 6: 100} {
		journal.newest.Attachment = sealer.Attachment{
			BackupID: 1, Release: sealer.Release{TreeSize: 5, Timestamp: 150}, ConfirmedTimestamp: 150, ChangeTimestamp: 100, HeadTreeSize: headTreeSize, HeadRescanTimestamp: 141,
		}
		require.Equal(t, expected, journal.computeBackupCoverage(backup).CoveredStart)
	}
}

func TestInheritedKeyDoesNotIdentifyBackup(t *testing.T) {
	backup := &BackupState{ID: 1, CheckpointKeyID: 7, RecoveryPoint: 10}
	require.False(t, backup.isKnownTo(sealer.JournalState{Head: &sealer.Head{Timestamp: 20, ActiveKeys: map[evidence.KeyID][]byte{7: {1}}}}))
}

func TestReplayOfEarlierReleaseDoesNotSettleAttachment(t *testing.T) {
	journal := &incompleteRange{Descriptor: &protocol.Descriptor{
		StartKey: sealer.GetAttachmentKey(), EndKey: keyspace.TableJournal.GetEndKey(), Recovery: protocol.RangeRecovery{Stage: protocol.StageReplayed, Timestamp: 1},
	}}
	r := &outcomeReconciler{
		client: &rangeClient{ranges: rangeSet{journal}}, request: &kaldenv1.RecoverRangesRequest{},
		facts: &decision.Facts{MemoryGaps: []decision.MemoryGap{{ProcessTimestamp: 1}}},
	}
	_, err := r.chooseAttachment()
	require.ErrorContains(t, err, "may have missed the attachment")
}
