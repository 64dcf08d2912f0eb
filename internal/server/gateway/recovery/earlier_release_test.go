package recovery

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// runBesideEarlierGateway returns the steps that have taken effect, but for DESCRIBE_GATEWAY. The gateway "old" answers as 0ed8e51 does.
func runBesideEarlierGateway(urls []string, supplyErr error) (steps []string, err error) {
	executeStep := func(target string, request *kaldenv1.RecoverRangesRequest) *kaldenv1.RecoverRangesResponse {
		if request.Step != kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY {
			steps = append(steps, fmt.Sprint(target, " ", request.Step))
		}
		return &kaldenv1.RecoverRangesResponse{GatewayState: []byte("{}"), IsCompleted: true}
	}
	command := Command{
		GatewayURLs: urls, PrintProgress: func(string) {}, HandleReport: func(*kaldenv1.RecoverRangesResponse) error { return nil },
		SendLocalStep: func(request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
			return executeStep("local", request), nil
		},
		SendStep: func(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
			switch {
			case url == "down":
				return nil, errors.New("connection refused")
			case url != "new" && len(request.Sources) > 0:
				return nil, errors.New("RecoverRangesRequest has the unknown field number 7")
			case url != "new" && supplyErr != nil:
				return nil, supplyErr
			}
			return executeStep(url, request), nil
		},
	}
	err = command.Run()
	return steps, err
}

func TestGatewayOfEarlierReleaseOnlySuppliesRecords(t *testing.T) {
	steps, err := runBesideEarlierGateway([]string{"old", "down"}, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"local PLAN", "local START", "old SUPPLY_RECENT", "local REPLAY", "local RELEASE"}, steps)

	steps, err = runBesideEarlierGateway([]string{"old", "down", "new"}, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"new PLAN", "new START", "new SUPPLY_RECENT", "old SUPPLY_RECENT", "new REPLAY", "new RELEASE"}, steps)
}

func TestFailedSupplyOfEarlierReleaseStopsCommand(t *testing.T) {
	steps, err := runBesideEarlierGateway([]string{"old"}, protocol.ErrDeadlineExceeded)
	require.ErrorIs(t, err, protocol.ErrDeadlineExceeded)
	require.Equal(t, []string{"local PLAN", "local START"}, steps)
}

func TestOnlyEarlierNodesBesideLostReplicaNeedUpgrade(t *testing.T) {
	newReplica := func(address, otherAddress string, version versions.Version) surveyedReplica {
		descriptor := &protocol.Descriptor{Replicas: []protocol.Replica{{Location: protocol.Location{Store: 1, Address: otherAddress}}}}
		return surveyedReplica{protocol.SurveyedReplica{Descriptor: descriptor}, protocol.Location{Address: address}, version}
	}
	p := &planner{clusterSurvey: &clusterSurvey{}, lostNodes: []string{"lost:1"}}
	replicas := []surveyedReplica{newReplica("upgraded:1", "lost:1", versions.Latest), newReplica("unrelated:1", "other:1", 0)}
	require.NoError(t, p.requireUpgradedNodes(replicas))
	require.ErrorContains(t, p.requireUpgradedNodes(append(replicas, newReplica("survivor:1", "lost:1", 0))), `the nodes ["survivor:1"] run an earlier release`)
}

func TestReplayOfEarlierReleaseDoesNotSettleAttachment(t *testing.T) {
	journal := &incompleteRange{Descriptor: &protocol.Descriptor{
		StartKey: sealer.GetAttachmentKey(), EndKey: keyspace.TableJournal.GetEndKey(), Recovery: protocol.RangeRecovery{Stage: protocol.StageReplayed, Timestamp: 1},
	}}
	r := &replay{step: &step{ranges: []*incompleteRange{journal}}, request: &kaldenv1.RecoverRangesRequest{}, memoryGaps: []*memoryGap{{processTimestamp: 1}}}
	_, err := r.chooseAttachment()
	require.ErrorContains(t, err, "may have missed the attachment")
}

func TestRepeatedTailChangeKeepsEveryCount(t *testing.T) {
	for _, changes := range [][]keyspace.TailChange{nil, {{MinTimestamp: 5, TailCount: 4}, {MinTimestamp: 9, TailCount: 7, IsAutomatic: true}}} {
		original := keyspace.TailSchedule{InitialCount: 2, Changes: changes}
		repeated := keyspace.TailSchedule{InitialCount: 2, Changes: repeatLastChange(original)}
		require.Len(t, repeated.Changes, len(changes)+repeatedChangeCount)
		require.Equal(t, original.GetConfiguredCount(), repeated.GetConfiguredCount())
		for timestamp := range uint64(12) {
			require.Equal(t, original.GetMaxCount(timestamp, timestamp), repeated.GetMaxCount(timestamp, timestamp))
		}
	}
}
