package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestLongReportArrivesInPages(t *testing.T) {
	missing := map[uint64]*kaldenv1.UnestablishedTransfer{}
	for id := range uint64(maxListedCount + 1) {
		missing[id] = &kaldenv1.UnestablishedTransfer{TransferId: id, AccountAmounts: map[string]int64{strings.Repeat("a", 1000): 1}}
	}
	command := &Command{SendStep: func(_ string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
		r := &replay{step: &step{response: &kaldenv1.RecoverRangesResponse{}}, request: request, missing: missing}
		require.False(t, r.buildReport())
		require.Less(t, proto.Size(r.response), 4<<20)
		return r.response, nil
	}}
	report, err := command.replayOutcomes()
	require.NoError(t, err)
	require.EqualValues(t, maxListedCount+1, report.MissingRecordCount)
	require.EqualValues(t, maxListedCount-1, report.MissingRecords[len(report.MissingRecords)-1].TransferId)
	for index, listed := range report.MissingRecords {
		require.EqualValues(t, index, listed.TransferId)
	}
}

func TestPreviousAddressNamesLostStore(t *testing.T) {
	replaced := protocol.Replica{Location: protocol.Location{Store: 1, Address: "old:1"}}
	p := &planner{
		clusterSurvey: &clusterSurvey{names: map[string]string{"new:1": "node-1"}}, lostNodes: []string{"old:1", "other:1"},
		known: []*protocol.Descriptor{{Replicas: []protocol.Replica{replaced}}},
	}
	unknownNames, _ := p.listUnknownNames(nil)
	require.Equal(t, []string{"other:1"}, unknownNames)
	require.False(t, p.isRemaining(replaced))
}

func TestInferredTailChangesExplainEveryKey(t *testing.T) {
	listKeys := func(changes []keyspace.TailChange) (keys [][]byte) {
		for timestamp := uint64(1); timestamp < 4000; timestamp += 7 {
			tailCount := keyspace.TailSchedule{InitialCount: 1, Changes: changes}.GetMaxCount(timestamp, timestamp)
			keys = append(keys, keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(timestamp, tailCount), timestamp))
		}
		return keys
	}
	lost := []keyspace.TailChange{{MinTimestamp: 500, TailCount: 3}, {MinTimestamp: 1000, TailCount: 256}, {MinTimestamp: 2000, TailCount: 1}, {MinTimestamp: 3000, TailCount: 5}}
	inferred := inferTailChanges(keyspace.TailSchedule{InitialCount: 1, Changes: lost[:1]}, listKeys(lost))
	require.Len(t, inferred, len(lost))
	require.Equal(t, listKeys(lost), listKeys(inferred))
}

func TestInheritedKeyDoesNotIdentifyBackup(t *testing.T) {
	backup := &BackupState{ID: 1, CheckpointKeyID: 7, RecoveryPoint: 10}
	require.False(t, backup.isKnownTo(sealer.JournalState{Head: &sealer.Head{Timestamp: 20, ActiveKeys: map[evidence.KeyID][]byte{7: {1}}}}))
}

// requireSealedHalfFound gives the search only the root hash of every second of candidateCount leaves.
func requireSealedHalfFound(t *testing.T, candidateCount byte) {
	var sealed evidence.Tree
	var leaves []searchedLeaf
	for index := range candidateCount {
		if leaves = append(leaves, searchedLeaf{hash: tlog.Hash{index}, candidate: &attempt{}}); index%2 == 1 {
			sealed.AppendSubtree(0, tlog.Hash{index}, nil)
		}
	}
	_, isFound := searchLeaves(evidence.Tree{}, leaves, &evidence.Checkpoint{TreeSize: sealed.Size, RootHash: sealed.ComputeRoot(nil)}, new(maxSearchedHashCount))
	require.True(t, isFound, "no subset of the leaves has the root hash")
	for index, leaf := range leaves {
		require.Equal(t, index%2 == 1, leaf.candidate.decision.State.IsFinal())
	}
}

func TestSearchFindsSealedHalfOfFewCommits(t *testing.T) { requireSealedHalfFound(t, 14) }

func TestKnownBugRootHashAloneDoesNotTellWhichCommitsAreSealed(t *testing.T) {
	knownbug.ExpectFailure(t, "without the journal, a backup and the sealer's memory, a range recovery is refused if a checkpoint has only some of many unanswered commits", `no subset of the leaves has the root hash`, func(t *testing.T) {
		requireSealedHalfFound(t, 60)
	})
}

func TestReplayOfEarlierReleaseDoesNotSettleAttachment(t *testing.T) {
	journal := &incompleteRange{Descriptor: &protocol.Descriptor{
		StartKey: sealer.GetAttachmentKey(), EndKey: keyspace.TableJournal.GetEndKey(), Recovery: protocol.RangeRecovery{Stage: protocol.StageReplayed, Timestamp: 1},
	}}
	r := &replay{step: &step{ranges: []*incompleteRange{journal}}, request: &kaldenv1.RecoverRangesRequest{}, memoryGaps: []*memoryGap{{processTimestamp: 1}}}
	_, err := r.chooseAttachment()
	require.ErrorContains(t, err, "may have missed the attachment")
}
