package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
)

var rangeIDsByTable = map[string]uint64{"placement": 1, "oracle": 2, "evidence": 3, "account": 4, "archive": 5}

// newHealthySurvey has node-1 to node-9, in the racks a, b and c in turn, and two gateways.
func newHealthySurvey() *survey {
	newLeader := func(table string) *kaldenv1.RangeLeader {
		return &kaldenv1.RangeLeader{RangeId: rangeIDsByTable[table], Leader: "node-9"}
	}
	s := &survey{status: &kaldenv1.ClusterStatus{
		Oracle: newLeader("oracle"), Placement: newLeader("placement"), EvidenceTail: newLeader("evidence"),
		EvidenceTailCount: 1, Clock: &kaldenv1.LedgerClock{IsSet: true}, NodeCount: 9, LiveNodeCount: 9,
	}}
	for index := range 9 {
		s.nodes = append(s.nodes, placement.NodeStatus{
			Node:  placement.Node{Name: fmt.Sprint("node-", index+1), Rack: string(rune('a' + index%3))},
			State: placement.StateActive, IsLive: true, AvailableBytes: 500, TotalBytes: 1000,
		})
	}
	rates := placement.TransferRates{Committed: 500}
	s.gateways = []placement.Gateway{{Name: "gateway-1", Rates: rates}, {Name: "gateway-2", Rates: rates}}
	return s
}

func (s *survey) stopNodes(numbers ...int) {
	for _, number := range numbers {
		s.nodes[number-1].IsLive = false
		s.status.LiveNodeCount--
	}
}

// loseRange stops node-1 and node-2, which are the majority of one range of table.
func (s *survey) loseRange(table string) {
	s.stopNodes(1, 2)
	s.status.UnavailableRangeCount, s.status.UnderReplicatedRangeCount = 1, 1
	s.isConfirmedDown = map[uint64]bool{rangeIDsByTable[table]: true}
	s.unavailableRanges = []*kaldenv1.RangeInfo{{Table: table, UnhealthyReplicas: []string{"node-2", "node-1"}}}
}

func TestDiagnosisOfEachFailure(t *testing.T) {
	const moving, partlyMoving, stopped, unknown = kaldenv1.Diagnosis_MOVING, kaldenv1.Diagnosis_PARTLY_MOVING, kaldenv1.Diagnosis_STOPPED, kaldenv1.Diagnosis_UNKNOWN
	setRates := func(s *survey, rates placement.TransferRates) {
		s.gateways[0].Rates, s.gateways[1].Rates = rates, rates
	}
	clearRates := func(s *survey) { setRates(s, placement.TransferRates{}) }
	for name, test := range map[string]struct {
		inject        func(s *survey)
		expectedState kaldenv1.Diagnosis_MoneyState
		expectedKinds []string
		// expectedText is a regular expression for the summary, followed by each description and action.
		expectedText string
	}{
		"none":                         {func(*survey) {}, moving, nil, `^Money is moving: 1000 transfers/s\.$`},
		"idle":                         {clearRates, moving, nil, "^Money can move"},
		"a few retries":                {func(s *survey) { s.gateways[1].Rates.Retry = 20 }, moving, nil, "^Money is moving"},
		"one retry of an idle cluster": {func(s *survey) { setRates(s, placement.TransferRates{Retry: 1}) }, moving, nil, "^Money can move"},
		"overload":                     {func(s *survey) { s.gateways[1].Rates.Retry = 500 }, moving, []string{"overload"}, `gateway-2 \(50%\).*add gateways or nodes`},
		"only retries":                 {func(s *survey) { setRates(s, placement.TransferRates{Retry: 50}) }, stopped, []string{"overload"}, "^No money is moving"},
		"node": {func(s *survey) { s.stopNodes(4); s.status.UnderReplicatedRangeCount = 7 }, moving, []string{"nodes_down", "under_replicated"},
			"1 node down: node-4.*decommission.*7 ranges.*Stop no other node"},
		"decommissioned node": {func(s *survey) { s.stopNodes(4); s.nodes[3].State = placement.StateDecommissioning }, moving, nil, ""},
		"many nodes":          {func(s *survey) { s.stopNodes(1, 2, 3, 4, 5, 6) }, moving, []string{"nodes_down"}, "6 nodes down: node-1, .*node-5 and 1 more"},
		"rack":                {func(s *survey) { s.stopNodes(1, 4, 7) }, moving, []string{"rack_down"}, "Rack a is down: node-1, node-4 and node-7"},
		"site":                {func(s *survey) { s.stopNodes(1, 4, 7); s.status.PreferredRacks = []string{"a"} }, moving, []string{"rack_down"}, "Rack a is down.*rack prefer.*node decommission"},
		"hung disk": {func(s *survey) {
			s.status.DegradedNodes = []*kaldenv1.DegradedNode{{Node: "node-2", Cause: "slow_disk"}}
		},
			moving, []string{"nodes_degraded"}, `node-2 \(slow disk\)`},
		"link": {func(s *survey) {
			s.status.DegradedLinks = []*kaldenv1.DegradedLink{{Node: "node-2", Peer: "gateway-1", Cause: "packet_loss"}}
		},
			moving, []string{"links_degraded"}, `node-2 to gateway-1 \(packet loss\)`},
		"uneven racks": {func(s *survey) { s.nodes[2].Rack, s.nodes[5].Rack = "a", "b" }, moving, []string{"uneven_racks"}, "loss of two nodes can stop one"},
		"full disk":    {func(s *survey) { s.nodes[2].AvailableBytes = 99 }, moving, []string{"disks_almost_full"}, "free on node-3"},
		"empty or damaged disk": {func(s *survey) {
			s.status.UnderReplicatedRangeCount, s.underReplicatedRanges = 3, []*kaldenv1.RangeInfo{{UnhealthyReplicas: []string{"node-5"}}}
		}, moving, []string{"under_replicated"}, "node-5 are catching up or being rebuilt.*check its disk.*retired-"},
		"running repair": {func(s *survey) {
			s.status.Repair = &kaldenv1.RepairStatus{IsRunning: true, DurationMs: 3000, CompletedMoveCount: 1}
		},
			moving, []string{"repair_running"}, `A repair started 3s ago, and has completed 1 range move\.`},
		"complete repair": {func(s *survey) {
			s.status.Repair = &kaldenv1.RepairStatus{DurationMs: 3000, EndAgeMs: 5000, CompletedMoveCount: 7}
		},
			moving, []string{"repair_ended"}, "A repair ended 5s ago, after 3s and 7 range moves. Every range has all its replicas"},
		"incomplete repair": {func(s *survey) { s.status.Repair, s.status.UnderReplicatedRangeCount = &kaldenv1.RepairStatus{}, 2 },
			moving, []string{"under_replicated", "repair_ended"}, "Some ranges are under-replicated now"},
		"old repair": {func(s *survey) { s.status.Repair = &kaldenv1.RepairStatus{EndAgeMs: 601_000} }, moving, nil, ""},
		"run-time check": {func(s *survey) {
			s.status.StoppedReplicas = []*kaldenv1.StoppedReplicas{{Node: "node-3", RangeIds: []uint64{12}}}
		},
			moving, []string{"replicas_stopped"}, `node-3 \(range 12\).*invariant violated`},
		"old copy": {func(s *survey) {
			s.status.UnavailableRangeCount, s.hasUnavailableHotRange = 2, true
			s.status.WaitingRanges = []*kaldenv1.WaitingRanges{{Node: "node-1", AwaitedNode: "node-2", RangeCount: 2, Cause: "absent_voter"}}
		}, partlyMoving, []string{"absent_voter", "ranges_unavailable"}, "Start node-2 with the disk that it had.*run `kalden node trust-disks`.*refuses a node without a valid anchor.*run `kalden node accept-data-loss node-2`"},
		"waiting history": {func(s *survey) {
			s.stopNodes(2)
			s.status.UnavailableRangeCount, s.isOnlyHistoryWaiting = 1, true
			s.unavailableRanges = []*kaldenv1.RangeInfo{{Table: "archive", UnhealthyReplicas: []string{"node-2"}}}
			s.status.WaitingRanges = []*kaldenv1.WaitingRanges{{Node: "node-1", AwaitedNode: "node-2", RangeCount: 1, Cause: "absent_voter"}}
		}, moving, []string{"absent_voter", "nodes_down"}, "answer reads.*`kalden node decommission node-2`.*`kalden node trust-disks`. 1 node down.*decommission NAME"},
		"silent gateway": {func(s *survey) { s.gateways[1] = placement.Gateway{Name: "gateway-2", IsDown: true} }, moving, []string{"gateways_down"}, "500 transfers/s.*silent: gateway-2"},
		"slow gateway":   {func(s *survey) { s.gateways[1].Problem = "it is slow" }, moving, []string{"gateways_not_ready"}, "gateway-2, because it is slow"},
		"no ready gateway": {func(s *survey) { s.gateways = []placement.Gateway{{Name: "gateway-1", Problem: "its key is revoked"}} },
			stopped, []string{"gateways_not_ready"}, "its key is revoked"},
		"isolated gateway": {func(s *survey) { s.stopNodes(1, 2, 3, 4, 5, 6, 7, 8, 9); s.status.IsPartial = true; clearRates(s) },
			stopped, []string{"no_node_reachable"}, "^No money is moving through gateway-1.*Ask another gateway"},
		"hot range": {func(s *survey) { s.loseRange("account"); s.hasUnavailableHotRange = true }, partlyMoving, []string{"ranges_unavailable", "nodes_down"},
			"^Only some money can move.*Bring back node-1 and node-2"},
		"tail": {func(s *survey) { s.loseRange("evidence"); s.status.EvidenceTail.Leader = ""; clearRates(s) }, stopped, []string{"ranges_unavailable", "nodes_down"}, "evidence tail"},
		"one of two tails": {func(s *survey) {
			s.loseRange("evidence")
			s.status.EvidenceTail.Leader, s.status.EvidenceTailCount = "", 2
		},
			partlyMoving, []string{"ranges_unavailable", "nodes_down"}, ""},
		"cold range": {func(s *survey) { s.loseRange("archive") }, moving, []string{"history_unavailable", "nodes_down"}, "Bring back node-1 and node-2"},
		"oracle": {func(s *survey) {
			s.loseRange("oracle")
			clearRates(s)
			s.status.Oracle.Leader, s.gateways[1].Problem = "", "the oracle is unreachable"
		},
			stopped, []string{"oracle_down", "nodes_down"}, "The oracle has no leader.*Bring back node-1 and node-2"},
		"placement": {func(s *survey) { s.loseRange("placement"); s.status.IsPartial = true }, moving, []string{"placement_down", "nodes_down"},
			"^Money is moving: 500 transfers/s through gateway-1.*Bring back node-1 and node-2"},
		"probe timeouts under load": {func(s *survey) {
			s.loseRange("placement")
			s.status.IsPartial, s.status.Oracle.Leader, s.status.EvidenceTail.Leader = true, "", ""
		}, moving, []string{"probe_timeout", "placement_down", "nodes_down"}, "^Money is moving: 500 .*no answer from the oracle and the evidence tail"},
		"probe timeout of an idle cluster": {func(s *survey) { s.status.Oracle.Leader = ""; clearRates(s) }, unknown, []string{"probe_timeout"}, "^It is unknown"},
		"probe timeout with only retries": {func(s *survey) { s.status.Oracle.Leader = ""; setRates(s, placement.TransferRates{Retry: 50}) },
			stopped, []string{"oracle_down"}, "^No money is moving"},
		"probe timeout with waiting replicas": {func(s *survey) {
			s.status.EvidenceTail.Leader, s.status.WaitingRanges = "", []*kaldenv1.WaitingRanges{{Node: "node-1", AwaitedNode: "node-2", RangeCount: 2, Cause: "absent_voter"}}
			clearRates(s)
		}, stopped, []string{"absent_voter", "ranges_unavailable"}, "^No money is moving"},
		"commits beside a lost oracle": {func(s *survey) { s.loseRange("oracle"); s.status.Oracle.Leader = "" },
			unknown, []string{"oracle_down", "nodes_down"}, "^Money may have just stopped: the latest count is 1000 "},
		"commits beside unanswered pings": {func(s *survey) { s.stopNodes(1, 2, 3, 4, 5, 6, 7, 8, 9); s.status.IsPartial = true },
			unknown, []string{"no_node_reachable"}, "^Money may have just stopped.* through gateway-1"},
		"clock jump": {func(s *survey) {
			s.status.Clock.Voters = []*kaldenv1.VoterClock{{Node: "node-1", SkewMs: -60_000}, {Node: "node-2", SkewMs: 5}}
		},
			moving, []string{"clock_skew"}, `clock of node-1 \(by 1m0s\)\.`},
		"clocks disagree": {func(s *survey) { s.status.Clock.IsSet = false; clearRates(s) }, stopped, []string{"clock_not_set"}, "Correct the clocks"},
		"background work": {func(s *survey) {
			s.status.OldestLockAgeMs, s.status.SealingLagMs, s.status.BackupLagMs, s.status.ArchivePassAgeMs = 11_000, 31_000, 31_000, 26*60_000
		}, moving, []string{"lock_stuck", "sealing_behind", "backup_behind", "archive_stalled"}, ""},
		"index": {func(s *survey) { s.status.IndexLagMs = 31_000 }, moving, []string{"index_behind"}, "search index is 31s behind"},
		"one witness": {func(s *survey) {
			s.status.Cosigning = &kaldenv1.CosigningStatus{LagMs: 3000, Witnesses: []*kaldenv1.WitnessStatus{{Name: "first", LagMs: 3000}, {Name: "second", LagMs: 31_000}}}
		}, moving, []string{"witnesses_behind"}, `without second\.`},
		"quorum of witnesses": {func(s *survey) {
			s.status.Cosigning = &kaldenv1.CosigningStatus{LagMs: 31_000, Witnesses: []*kaldenv1.WitnessStatus{{Name: "first", LagMs: 31_000}}}
		}, moving, []string{"cosigning_behind"}, "for 31s"},
		"unfinished upgrade": {func(s *survey) {
			s.status.Differences = []*kaldenv1.ProcessDifference{{Attribute: "version", Processes: []string{"node-2"}}}
		},
			moving, []string{"processes_differ"}, `version \(node-2\)`},
		"two racks": {func(s *survey) { s.status.UnderReplicatedRangeCount, s.status.RackDependentRangeCount = 4, 4 }, moving, []string{"rack_dependent"}, "4 ranges"},
	} {
		t.Run(name, func(t *testing.T) {
			surveyed := newHealthySurvey()
			test.inject(surveyed)
			surveyed.ownGateway = surveyed.gateways[0]
			result := diagnoseCluster(surveyed)
			var kinds []string
			text := result.Summary
			for _, problem := range result.Problems {
				require.NotEmpty(t, problem.Action)
				kinds, text = append(kinds, problem.Kind), text+" "+problem.Description+" "+problem.Action
			}
			require.Equal(t, test.expectedState, result.MoneyState, text)
			require.Equal(t, test.expectedKinds, kinds, text)
			require.Regexp(t, test.expectedText, text)
		})
	}
}
