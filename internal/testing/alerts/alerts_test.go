//go:build promtool

// Package alerts causes the condition of each Prometheus alert on a cluster of real processes, and
// evaluates the shipped rules on the metrics of those processes. It needs promtool on PATH.
package alerts

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
)

type cause struct {
	name string
	// nodeCount is 3 by default.
	nodeCount int
	// hotVoterCount is 3 by default.
	hotVoterCount  int
	isInstrumented bool
	start          func(*fixture)
	// expected lists every alert that fires, as its name and then any labels. All others must stay silent.
	expected []string
	// ignored matches the names of alerts that depend on the random layout of the cluster.
	ignored string
}

var causes = []cause{
	{name: "healthy", start: func(f *fixture) {
		f.restartWithFaults(f.Nodes[0], nodeFaults{UsedDiskBytes: 0.8 * diskBytes})
		f.createClientCertificate(31 * day)
		f.reissueCertificate("api", f.layout.GetGatewayDirectory("gateway-1"), 31*day)
		f.waitUntilHealthy()
		f.startBackup()
		f.startTransfers()
	}},
	{name: "stopped_backup", start: (*fixture).stopBackup, expected: []string{"KaldenBackupLagHigh", "KaldenIndexLagHigh"}},
	{name: "stopped_backup_and_isolated_gateway", start: func(f *fixture) {
		f.startBackup()()
		f.isolateGateway(f.Gateways[1])
	}, expected: []string{"KaldenBackupLagHigh", "KaldenIndexLagHigh", `KaldenProcessNotReady instance="gateway-2"`}},
	{name: "silent_witness", start: (*fixture).startSilentWitness, expected: []string{"KaldenCosigningLagHigh", `KaldenWitnessLagHigh witness="silent"`}},
	{name: "killed_gateway", start: func(f *fixture) { f.Gateways[0].Kill() }, expected: []string{`KaldenProcessDown instance="gateway-1"`}},
	{name: "killed_node", start: func(f *fixture) { f.Nodes[0].Kill() }, expected: []string{
		`KaldenProcessDown instance="node-1"`, "KaldenNodesDown", "KaldenRangesUnderReplicated",
	}},
	{name: "killed_majority", start: func(f *fixture) {
		devcluster.KillProcesses(f.Nodes[:2])
		f.startTransfers()
	}, expected: []string{
		"KaldenOracleDown", "KaldenPlacementDown", "KaldenTransfersFailing", "KaldenSealingLagHigh", "KaldenIndexLagHigh",
		`KaldenProcessDown instance="node-1"`, `KaldenProcessDown instance="node-2"`,
		`KaldenProcessNotReady instance="gateway-1"`, `KaldenProcessNotReady instance="gateway-2"`,
	}},
	{name: "six_voters", nodeCount: 6, hotVoterCount: 6, start: func(f *fixture) {
		f.waitForSixVoters()
		f.startTransfers()
	}},
	{name: "six_voters_killed_rack", nodeCount: 6, hotVoterCount: 6, start: func(f *fixture) {
		f.waitForSixVoters()
		devcluster.KillProcesses([]*devcluster.Process{f.Nodes[0], f.Nodes[3]})
	}, expected: []string{
		`KaldenProcessDown instance="node-1"`, `KaldenProcessDown instance="node-4"`, "KaldenNodesDown", "KaldenRangesUnderReplicated",
	}},
	{name: "six_voters_killed_half", nodeCount: 6, hotVoterCount: 6, start: func(f *fixture) {
		f.waitForSixVoters()
		devcluster.KillProcesses(f.Nodes[:3])
		f.startTransfers()
	}, expected: []string{
		"KaldenOracleDown", "KaldenPlacementDown", "KaldenTransfersFailing", "KaldenSealingLagHigh", "KaldenIndexLagHigh",
		`KaldenProcessDown instance="node-1"`, `KaldenProcessDown instance="node-2"`, `KaldenProcessDown instance="node-3"`,
		`KaldenProcessNotReady instance="gateway-1"`, `KaldenProcessNotReady instance="gateway-2"`,
	}},
	{name: "orphan_locks", nodeCount: 9, start: (*fixture).killRequestRange, ignored: "KaldenProcessDown", expected: []string{
		"KaldenRangesUnavailable", "KaldenLockStuck", "KaldenSealingLagHigh", "KaldenIndexLagHigh", "KaldenTransfersFailing", "KaldenNodesDown", "KaldenRangesUnderReplicated",
	}},
	{name: "delayed_purge", start: (*fixture).delayPurges, expected: []string{"KaldenArchiveStalled"}},
	{name: "pausing_nodes", start: (*fixture).pauseNodesInTurn, expected: []string{
		`KaldenElectionsFrequent instance="node-1"`, `KaldenElectionsFrequent instance="node-2"`, `KaldenElectionsFrequent instance="node-3"`,
	}},
	{name: "clock_steps", start: func(f *fixture) {
		f.injectFaults(nodeFaults{ClockOffset: 400 * day}, f.Nodes[1])
		f.injectFaults(nodeFaults{ClockOffset: -5 * time.Second}, f.Nodes[2])
	}, expected: []string{`KaldenClockSkewHigh node="node-2"`, `KaldenClockSkewHigh node="node-3"`}},
	{name: "clocks_disagree_after_outage", start: func(f *fixture) {
		devcluster.KillProcesses(f.Nodes)
		for index, node := range f.Nodes {
			f.restartWithFaults(node, nodeFaults{ClockOffset: time.Duration(index) * time.Hour})
		}
	}, expected: []string{
		"KaldenClockNotSet", "KaldenSealingLagHigh", "KaldenIndexLagHigh", `KaldenProcessNotReady instance="gateway-1"`, `KaldenProcessNotReady instance="gateway-2"`,
	}},
	{name: "disk_space", start: func(f *fixture) {
		f.restartWithFaults(f.Nodes[0], nodeFaults{UsedDiskBytes: 0.91 * diskBytes})
		f.restartWithFaults(f.Nodes[1], nodeFaults{UsedDiskBytes: 0.6 * diskBytes, DiskBytesPerSecond: 2e6})
		f.restartWithFaults(f.Nodes[2], nodeFaults{UsedDiskBytes: 0.1 * diskBytes, DiskBytesPerSecond: 2e6})
	}, expected: []string{`KaldenDiskAlmostFull instance="node-1"`, `KaldenDiskFillingUp instance="node-2"`}},
	{name: "slow_disks", start: func(f *fixture) {
		f.injectFaults(nodeFaults{SyncDelay: 30 * time.Millisecond}, f.Nodes...)
		f.startTransfers()
	}, expected: []string{"KaldenTransferLatencyHigh"}},
	{name: "one_slow_disk", start: func(f *fixture) {
		f.injectFaults(nodeFaults{SyncDelay: 75 * time.Millisecond}, f.Nodes[1])
		f.startTransfers()
	}, expected: []string{`KaldenNodeDegraded instance="node-2",cause="slow_disk"`}},
	{name: "late_gateway", isInstrumented: true, start: func(f *fixture) { f.delayGatewayLinks(f.Nodes...) }, expected: []string{
		`KaldenGatewayDegraded instance="gateway-2",cause="network_delay"`, `KaldenProcessNotReady instance="gateway-2"`,
	}, ignored: "KaldenTransferLatencyHigh"},
	{name: "late_gateway_link", isInstrumented: true, start: func(f *fixture) { f.delayGatewayLinks(f.Nodes[0]) }, expected: []string{
		`KaldenLinkDegraded instance="node-1",peer="gateway/gateway-2",cause="network_delay"`, `KaldenNodeDegraded instance="node-1",cause="slow_gateway_link"`,
	}},
	{name: "stalled_disk", start: func(f *fixture) { f.injectFaults(nodeFaults{SyncDelay: time.Hour}, f.Nodes[2]) }, expected: []string{
		`KaldenProcessNotReady instance="node-3"`, "KaldenNodesDown", "KaldenRangesUnderReplicated",
	}},
	{name: "flipped_bit", start: (*fixture).flipRowBit, expected: []string{`KaldenDiskDamaged instance="node-1"`}},
	{name: "malformed_row", start: (*fixture).storeMalformedRow, expected: []string{`KaldenReplicaStopped instance="node-1"`, "KaldenRangesUnderReplicated"}},
	{name: "revoked_token", start: (*fixture).callWithRevokedToken, expected: []string{"KaldenAuthenticationFailing"}},
	{name: "expiring_server_certificates", start: func(f *fixture) {
		f.reissueCertificate("api", f.layout.GetGatewayDirectory("gateway-1"), 29*day)
		f.reissueCertificate("cluster", f.layout.GetNodeDirectory("node-2"), 29*day)
	}, expected: []string{
		`KaldenCertificateExpiring instance="gateway-1",certificate="api"`, `KaldenCertificateExpiring instance="node-2",certificate="cluster"`,
	}},
	{name: "expiring_client_certificate", start: func(f *fixture) { f.createClientCertificate(29 * day) }, expected: []string{
		`KaldenClientCertificateExpiring credential="payments"`,
	}},
}

func TestEveryRuleHasCause(t *testing.T) {
	var names []string
	for _, c := range causes {
		for _, alert := range c.expected {
			names = append(names, strings.Fields(alert)[0])
		}
	}
	rules := loadRules(t)
	require.NotEmpty(t, rules)
	for _, r := range rules {
		assert.True(t, slices.Contains(names, r.Alert), "no entry of causes expects alert=%s", r.Alert)
	}
}

// A recording stands for a lasting condition, so one from the transition to it is replaced by the next.
func TestCauseFiresExactlyItsAlerts(t *testing.T) {
	for _, c := range causes {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, c)
			f.expectsSlowTransfers.Store(slices.Contains(c.expected, "KaldenTransferLatencyHigh"))
			baseline := f.scrapeProcesses()
			c.start(f)
			require.NoError(t, wait.PollUntilSuccess(t.Context(), time.Millisecond, testTimeout, func() error {
				err := evaluateRules(t, baseline, f.recordScrapes(), c)
				if err != nil {
					t.Log(err)
				}
				return err
			}))
			f.waitForDiagnosis(c.name)
		})
	}
}
