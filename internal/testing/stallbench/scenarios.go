package stallbench

import (
	"slices"
	"time"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/workload"
)

// Scenario is one kind of failure.
type Scenario struct {
	Name    string
	cluster devcluster.Options
	// prepare, if set, runs before the load starts.
	prepare  func(*session, *workload.Benchmark) error
	runTrial func(*session) (trial, error)
	// finishTrial, if set, adds metrics to the only trial of a soak after the load has stopped.
	finishTrial func(*session, *workload.Benchmark, trial) error
	// targets holds the highest acceptable values.
	targets                                         Metrics
	needsNewCluster, isSoak, hasOtherMerchantClient bool
}

const (
	// replaceAfter is short, so that a trial does not wait five minutes for a repair to start.
	replaceAfter = config.Duration(3 * time.Second)
	// killedStallLimit and silentStallLimit are in milliseconds.
	killedStallLimit, silentStallLimit = 60, 200
	// jointStallLimit, in milliseconds, applies to a leader that fails together with its gateway.
	jointStallLimit = 500
	// deadlineLimit is the client's deadline, in milliseconds.
	deadlineLimit = 5000
	// recoveryLimit is the time after a fault from which p99 must meet its target, in milliseconds.
	recoveryLimit = 2000
	// goodputLossLimit is in percent of the capacity.
	goodputLossLimit = 20
)

// ListScenarios returns all scenarios.
func ListScenarios() []Scenario {
	kill, pause, freeze := (*faults.Injector).KillProcesses, (*faults.Injector).PauseProcesses, (*faults.Injector).DelayDisks
	three, five := devcluster.Options{NodeCount: 3}, devcluster.Options{NodeCount: 5}
	nine := devcluster.Options{NodeCount: 9, Placement: config.Placement{ReplaceAfter: replaceAfter}}
	// Only a larger cluster has a majority of placement whose loss leaves the other ranges available.
	sparse := devcluster.Options{NodeCount: 15, RangesPerTable: 3}
	// With a hot set, added nodes would stand by and receive nothing. hot-set-formed has the default settings.
	growing := devcluster.Options{NodeCount: 6, RangesPerTable: 12, Placement: config.Placement{MinHotCopysets: 9}}
	manyRanges := devcluster.Options{NodeCount: 3, RangesPerTable: 1500}
	spareGateway := devcluster.Options{NodeCount: 5, GatewayCount: 3}
	colocated := devcluster.Options{NodeCount: 6, GatewayCount: 3, ColocatesGateways: true}
	joint := Metrics{metricStall: jointStallLimit, metricMerchantStall: jointStallLimit, metricErrors: 0}
	smallRanges := devcluster.Options{NodeCount: 5, Placement: config.Placement{MaxRangeMiB: 16}}
	recovery, split := Metrics{metricRecovery: recoveryLimit}, Metrics{metricStall: 100, metricErrors: 0}
	deadline := Metrics{metricMaxLatency: deadlineLimit, metricMaxReadLatency: deadlineLimit}
	background := Metrics{metricP99Percent: 125, metricErrors: 0}
	return slices.Concat([]Scenario{
		{Name: "oracle-killed", cluster: five, runTrial: failLeader(selectOracle, kill), targets: Metrics{metricStall: killedStallLimit, metricRecovery: recoveryLimit}},
		{Name: "oracle-silent", cluster: five, runTrial: failLeader(selectOracle, pause), targets: Metrics{metricStall: silentStallLimit, metricRecovery: recoveryLimit}},
		{Name: "tail-killed", cluster: five, runTrial: failLeader(selectTail, kill), targets: Metrics{metricStall: killedStallLimit, metricRecovery: recoveryLimit}},
		{Name: "tail-silent", cluster: five, runTrial: failLeader(selectTail, pause), targets: Metrics{metricStall: silentStallLimit, metricRecovery: recoveryLimit}},
		{Name: "tail-disk-stalled", cluster: five, prepare: mountDisks, runTrial: failLeader(selectTail, freeze), targets: Metrics{metricStall: 1500}},
		{Name: "merchant-killed", cluster: five, runTrial: failLeader(selectMerchant, kill), targets: Metrics{metricMerchantStall: killedStallLimit, metricRecovery: recoveryLimit}},
		{Name: "merchant-silent", cluster: five, runTrial: failLeader(selectMerchant, pause), targets: Metrics{metricMerchantStall: silentStallLimit, metricRecovery: recoveryLimit}},
		{Name: "merchant-disk-stalled", cluster: five, prepare: mountDisks, runTrial: failLeader(selectMerchant, freeze), targets: Metrics{metricMerchantStall: 1500}},
		{Name: "placement-killed", cluster: five, runTrial: failLeader(selectPlacement, kill), targets: Metrics{metricStall: killedStallLimit, metricRecovery: recoveryLimit}},
		{Name: "placement-silent", cluster: five, runTrial: failLeader(selectPlacement, pause), targets: Metrics{metricStall: silentStallLimit, metricRecovery: recoveryLimit}},
		{Name: "many-ranges-killed", cluster: manyRanges, runTrial: failLeader(selectTail, kill), targets: Metrics{metricStall: 150, metricRecovery: recoveryLimit}},
		{Name: "gateway-killed", cluster: five, runTrial: failGateway(kill), targets: Metrics{metricMerchantStall: killedStallLimit, metricMaxReadLatency: 300}},
		{Name: "gateway-silent", cluster: five, runTrial: failGateway(pause), targets: Metrics{metricMerchantStall: 100, metricMaxReadLatency: 1000}},
		{
			Name: "orphan-locks-killed", cluster: spareGateway, hasOtherMerchantClient: true, prepare: prepareOrphans,
			runTrial: newOrphanLockTrial(false), targets: Metrics{metricMerchantStall: 100, metricResolution: 300},
		},
		{
			Name: "orphan-locks-silent", cluster: spareGateway, hasOtherMerchantClient: true, prepare: prepareOrphans,
			runTrial: newOrphanLockTrial(true), targets: Metrics{metricMerchantStall: 100, metricResolution: 1000},
		},
		{Name: "tail-split-commanded", cluster: five, runTrial: splitTail, targets: split},
		{Name: "tail-split-automatic", cluster: smallRanges, runTrial: waitForTailMove, targets: split},
		{Name: "colocated-leader-killed", cluster: colocated, runTrial: failLeader(selectOracle, kill), targets: Metrics{metricStall: killedStallLimit, metricErrors: 0}},
		{Name: "colocated-leader-silent", cluster: colocated, runTrial: failLeader(selectOracle, pause), targets: Metrics{metricStall: silentStallLimit, metricErrors: 0}},
		{Name: "colocated-machine-killed", cluster: colocated, runTrial: failColocatedLeader(kill), targets: joint},
		{Name: "colocated-machine-silent", cluster: colocated, runTrial: failColocatedLeader(pause), targets: joint},
		{Name: "colocated-tail-split", cluster: colocated, runTrial: splitTail, targets: split},
		{Name: "node-destroyed", cluster: nine, runTrial: destroyNode, targets: recovery},
		{Name: "rack-cut-off", cluster: nine, runTrial: cutOffRack, targets: recovery},
		{Name: "nodes-added", cluster: growing, needsNewCluster: true, runTrial: addNodes((*session).checkBalanced), targets: recovery},
		{Name: "hot-set-formed", cluster: devcluster.Options{NodeCount: 6, RangesPerTable: 12}, needsNewCluster: true, runTrial: addNodes((*session).checkHotSet), targets: recovery},
		{Name: "empty-disk", cluster: three, needsNewCluster: true, runTrial: replaceDisk(false)},
		{Name: "old-disk", cluster: three, needsNewCluster: true, runTrial: replaceDisk(true)},
		{Name: "background-none", cluster: five, runTrial: compareWithNormal(observeLoad), targets: background},
		{Name: "background-audit", cluster: five, needsNewCluster: true, runTrial: compareWithNormal(runCommand("audit", "--no-wait", "--concurrency=8", "--rate=100000000")), targets: background},
		{Name: "background-export", cluster: five, needsNewCluster: true, runTrial: compareWithNormal(runCommand("evidence", "export", "--no-wait", "--output", "")), targets: background},
		{Name: "background-backup", cluster: five, needsNewCluster: true, runTrial: compareWithNormal(runCommand("backup", "run", "--once", "")), targets: background},
		{Name: "background-catch-up", cluster: five, runTrial: compareWithNormal(returnNode(false)), targets: background},
		{Name: "background-rebuild", cluster: five, runTrial: compareWithNormal(returnNode(true)), targets: background},
		{Name: "background-balancing", cluster: growing, needsNewCluster: true, runTrial: compareWithNormal(addNodes((*session).checkBalanced)), targets: background},
		{Name: "majority-lost", cluster: devcluster.Options{NodeCount: 9}, runTrial: stopMajority("request"), targets: deadline},
		{Name: "oracle-down", cluster: five, runTrial: stopMajority("oracle"), targets: deadline},
		{Name: "placement-down", cluster: sparse, runTrial: stopMajority("placement"), targets: Metrics{metricErrors: 0}},
		{Name: "steady", cluster: three, isSoak: true, runTrial: observeSoak, targets: Metrics{metricSuspicions: 0, metricUnplannedElections: 0, metricDegraded: 0, metricErrors: 0}},
		{
			Name: "overload", cluster: three, isSoak: true, prepare: chooseOverload, runTrial: observeSoak, finishTrial: compareGoodput,
			targets: Metrics{
				metricSuspicions: 0, metricMaxLatency: deadlineLimit, metricMaxReadLatency: deadlineLimit,
				metricGoodputLoss: goodputLossLimit, finalPrefix + metricGoodputLoss: goodputLossLimit,
				metricReadGoodputLoss: goodputLossLimit, finalPrefix + metricReadGoodputLoss: goodputLossLimit,
			},
		},
	}, listSiteScenarios(), listDegradationScenarios())
}
