package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// The thresholds of deploy/prometheus/alerts.yml.
const (
	maxSealingLagMs    = 30_000
	maxIndexLagMs      = 30_000
	maxBackupLagMs     = 30_000
	maxLockAgeMs       = 10_000
	maxArchivePassMs   = 25 * 60_000
	maxPurgedBoundMs   = 48 * 3_600_000
	maxClockSkewMs     = 1000
	minFreeDiskPercent = 10
)

var causeTexts = map[health.Cause]string{
	health.CauseDelay: "slow network", health.CauseLoss: "packet loss", health.CauseDisk: "slow disk", health.CauseCPU: "too little CPU time",
	health.CauseUnreachable: "a gateway cannot reach it", health.CauseGatewayLink: "slow link to a gateway",
	health.CauseQuorumLinks: "slow links to other nodes", health.CauseCut: "cut",
}

func describeCause(cause string) string { return cmp.Or(causeTexts[health.Cause(cause)], cause) }

// describeGatewayProblem spells out the cause with which the readiness error of a degraded gateway ends.
func describeGatewayProblem(problem string) string {
	prefix, cause, _ := strings.Cut(problem, "cause=")
	return prefix + describeCause(cause)
}

func getNodeStatusName(node placement.NodeStatus) string { return node.Name }

func isNodeDown(node placement.NodeStatus) bool {
	return !node.IsLive && (node.State != placement.StateDecommissioning || node.ReplicaCount > 0)
}

func listUnhealthyNodes(ranges []*kaldenv1.RangeInfo) (names []string) {
	for _, info := range ranges {
		names = append(names, info.UnhealthyReplicas...)
	}
	return names
}

// describeRecovery returns the action for the unavailable ranges of the tables that isSelected accepts.
func (d *diagnosis) describeRecovery(isSelected func(table string) bool, fallback string) string {
	names := listUnhealthyNodes(filterItems(d.unavailableRanges, func(info *kaldenv1.RangeInfo) bool { return isSelected(info.Table) }))
	if len(names) == 0 {
		return fallback
	}
	return "Bring back " + joinNames(names) + ", keeping the disks. If most disks of a range are gone, run `kalden range recover`."
}

func (d *diagnosis) describeSystemRecovery(table keyspace.Table) string {
	return d.describeRecovery(func(name string) bool { return name == table.String() },
		fmt.Sprintf("Check the nodes that `kalden range show --%s` names, and their links to %s.", table, d.ownGateway.Name))
}

// checkWaits reports the waits that are not simply for a majority, once per cause and awaited node.
func (d *diagnosis) checkWaits() {
	waitsByKey := make(map[string][]*kaldenv1.WaitingRanges)
	for _, wait := range d.status.WaitingRanges {
		key := wait.Cause + " " + wait.AwaitedNode
		waitsByKey[key] = append(waitsByKey[key], wait)
	}
	for _, key := range slices.Sorted(maps.Keys(waitsByKey)) {
		cause, awaited := waitsByKey[key][0].Cause, waitsByKey[key][0].AwaitedNode
		describeWaits := func(relation string) string {
			return joinNames(mapItems(waitsByKey[key], func(wait *kaldenv1.WaitingRanges) string {
				return fmt.Sprintf("%d ranges on %s %s %s", wait.RangeCount, wait.Node, relation, awaited)
			}))
		}
		lostNames := slices.Compact(slices.Sorted(slices.Values(append(listAbsentNodes(d.status.WaitingRanges), awaited))))
		lastResort := fmt.Sprintf("run `kalden node accept-data-loss %s`, which can lose acknowledged transfers.", strings.Join(lostNames, " "))
		switch cause {
		case causeNames[protocol.CauseAbsentVoter]:
			if !slices.ContainsFunc(waitsByKey[key], func(wait *kaldenv1.WaitingRanges) bool { return !wait.IsFirstStart }) {
				d.addProblem(cause, critical, describeWaits("wait for the first start of")+".",
					"Start "+awaited+" with its original directory, on any server at that address. If `kalden init replace` has moved that directory, it is in `retired`.")
				continue
			}
			if d.isOnlyHistoryWaiting {
				d.addProblem(cause, warning, describeWaits("wait for")+". They hold history and answer reads, so only archiving into them pauses.",
					"Start "+awaited+" with the disk that it had. If it will not return, run `kalden node decommission "+awaited+"`, or wait for `replace_after`. "+
						"If they still wait then, and no disk was restored from a copy, run `kalden node trust-disks`.")
				continue
			}
			d.addProblem(cause, critical, describeWaits("wait for")+", which may have acknowledged entries that their disk lacks.",
				"Start "+awaited+" with the disk that it had. Or, if no disk was restored from a copy, except those whose stores are retired, run `kalden node trust-disks`, which loses nothing. "+
					"It refuses a node without a valid anchor, as after an upgrade from storage format 1. As a last resort, "+lastResort)
		case causeNames[protocol.CauseLostEntries]:
			d.addProblem(cause, critical, describeWaits("lack entries that were lost by the disk of")+".", "Restore a backup, or "+lastResort)
		case causeNames[protocol.CauseIncomplete]:
			d.addProblem(cause, critical, fmt.Sprintf("%d ranges on %s are incomplete after the loss of their other replicas.", waitsByKey[key][0].RangeCount, awaited),
				"Run `kalden range recover` until it has ended.")
		case causeNames[protocol.CauseConflict]:
			d.addProblem(cause, critical, describeWaits("have a history that conflicts with that of")+".", "Restore a backup.")
		}
	}
}

func (d *diagnosis) checkOracle() {
	clock := d.status.Clock
	switch {
	case d.isRangeDown(d.status.Oracle):
		d.addProblem("oracle_down", critical, "The oracle has no leader, so all transfers and reads fail.", d.describeSystemRecovery(keyspace.TableOracle))
	case clock != nil && !clock.IsSet:
		d.addProblem("clock_not_set", critical, "The ledger clock is not set: "+clock.UnsetReason+".", "Correct the clocks of the oracle's nodes, or start more of them.")
	default:
		skewed := filterItems(clock.GetVoters(), func(voter *kaldenv1.VoterClock) bool { return max(voter.SkewMs, -voter.SkewMs) > maxClockSkewMs })
		if len(skewed) > 0 {
			d.addProblem("clock_skew", warning, "The ledger's time differs from the clock of "+joinNames(mapItems(skewed, func(voter *kaldenv1.VoterClock) string {
				return fmt.Sprintf("%s (by %s)", voter.Node, (time.Duration(voter.SkewMs) * time.Millisecond).Abs().Round(100*time.Millisecond))
			}))+".", "Correct the wrong clocks before you restart all nodes. If the ledger's time is wrong, use `kalden clock step`.")
		}
	}
}

func (d *diagnosis) checkRanges() {
	isDataTable := func(table string) bool {
		return table != keyspace.TableOracle.String() && table != keyspace.TablePlacement.String()
	}
	action := d.describeRecovery(isDataTable, "Bring back the nodes that are down, keeping the disks. If none is down, repair their links to "+d.ownGateway.Name+".")
	count := formatCount(d.status.UnavailableRangeCount, "range")
	if d.status.IsPartial {
		count = "at least " + count
	}
	switch {
	case d.isTailDown() && d.status.EvidenceTailCount <= 1:
		d.addProblem("ranges_unavailable", critical, "Unavailable: "+count+", including the evidence tail, which every transfer writes.", action)
	case d.hasUnavailableHotRange || d.isTailDown():
		d.addProblem("ranges_unavailable", critical, "Unavailable: "+count+". Transfers and reads fail for the accounts and request keys there.", action)
	case d.isOnlyHistoryWaiting: // checkWaits reports them.
	case slices.ContainsFunc(d.unavailableRanges, func(info *kaldenv1.RangeInfo) bool { return isDataTable(info.Table) }):
		d.addProblem("history_unavailable", warning, "Unavailable: "+count+", none of which transfers write. Sealing, archiving and reads of history can wait.", action)
	}
}

func (d *diagnosis) checkProbes() {
	if names := d.listUnconfirmedTimeouts(); len(names) > 0 {
		d.addProblem("probe_timeout", warning, fmt.Sprintf("%s got no answer from %s in time, but nothing confirms an outage.", d.ownGateway.Name, joinNames(names)),
			"An election or an overload can cause this. If it lasts, ask another gateway, and check the links of "+d.ownGateway.Name+".")
	}
}

func (d *diagnosis) checkStoppedReplicas() {
	if len(d.status.StoppedReplicas) > 0 {
		d.addProblem("replicas_stopped", critical, "A run-time check has failed, and stopped replicas on "+joinNames(mapItems(d.status.StoppedReplicas, func(stopped *kaldenv1.StoppedReplicas) string {
			return fmt.Sprintf("%s (range %s)", stopped.Node, joinNames(mapItems(stopped.RangeIds, func(id uint64) string { return fmt.Sprint(id) })))
		}))+".", "Report the log line `invariant violated`, and restart the node. If it stops again, wait for a corrected binary or restore a backup.")
	}
}

func (d *diagnosis) checkPlacement() {
	if d.status.IsPartial {
		d.addProblem("placement_down", warning,
			"Placement does not answer, so repair and balancing wait. The counts cover only what "+d.ownGateway.Name+" sees.", d.describeSystemRecovery(keyspace.TablePlacement))
	}
}

func (d *diagnosis) describeRackRecovery() string {
	action := "Restore the rack, and stop no other node: one more failure can stop a range."
	if len(d.status.PreferredRacks) > 0 {
		action += " To keep the leaders from returning with it, put it last with `kalden rack prefer`." +
			" If it will not return, only `kalden node decommission` of its nodes copies its history."
	} else {
		action += " If it will not return, add nodes in another rack and run `kalden node decommission` for its nodes."
	}
	return action
}

// checkNodes reports a rack of several nodes that are all down as one problem.
func (d *diagnosis) checkNodes() {
	downByRack, hasLiveNode := make(map[string][]string), make(map[string]bool)
	for _, node := range d.nodes {
		if hasLiveNode[node.Rack] = hasLiveNode[node.Rack] || node.IsLive; isNodeDown(node) {
			downByRack[node.Rack] = append(downByRack[node.Rack], node.Name)
		}
	}
	var names []string
	for _, rack := range slices.Sorted(maps.Keys(downByRack)) {
		if members := downByRack[rack]; hasLiveNode[rack] || len(members) == 1 || rack == "" {
			names = append(names, members...)
		} else {
			d.addProblem("rack_down", warning, fmt.Sprintf("Rack %s is down: %s.", rack, joinNames(members)), d.describeRackRecovery())
		}
	}
	if len(names) == 0 {
		return
	}
	action := "Restart the process. Its log says if a full or failing disk, or a wrong certificate, has stopped it."
	// Placement cannot rebuild a range without its majority, and needs three live nodes.
	if (d.status.UnavailableRangeCount == 0 || d.isOnlyHistoryWaiting) && d.status.LiveNodeCount >= quorum.MinVoterCount {
		action += " If the server will not return, `kalden node decommission NAME` rebuilds its replicas at once."
	}
	d.addProblem("nodes_down", warning, fmt.Sprintf("%s down: %s.", formatCount(len(names), "node"), joinNames(names)), action)
}

func (d *diagnosis) checkGateways() {
	var down, retrying []string
	unreadyByProblem := make(map[string][]string)
	for _, gateway := range d.listKnownGateways() {
		rates := gateway.Rates
		switch answerRate := rates.Committed + rates.Refused + rates.Retry; {
		case gateway.IsDown:
			down = append(down, gateway.Name)
		case !d.canIssueTimestamps(): // That makes every gateway unready.
		case gateway.Problem != "":
			unreadyByProblem[gateway.Problem] = append(unreadyByProblem[gateway.Problem], gateway.Name)
		case rates.Retry >= minRetryRate && 100*rates.Retry >= minRetryPercent*answerRate:
			retrying = append(retrying, fmt.Sprintf("%s (%d%%)", gateway.Name, 100*rates.Retry/answerRate))
		}
	}
	if len(down) > 0 {
		d.addProblem("gateways_down", warning, fmt.Sprintf("%s down or silent: %s.", formatCount(len(down), "gateway"), joinNames(down)),
			"Restart the process. Until then, clients retry on another gateway with the same request key.")
	}
	for _, problem := range slices.Sorted(maps.Keys(unreadyByProblem)) {
		d.addProblem("gateways_not_ready", warning, fmt.Sprintf("Not ready: %s, because %s.", joinNames(unreadyByProblem[problem]), describeGatewayProblem(problem)),
			"Read the gateway's log, and repair it. Go clients leave it by themselves; let a load balancer poll `/readyz`.")
	}
	if len(retrying) > 0 && !d.hasUnavailableHotRange && !d.isTailDown() {
		d.addProblem("overload", warning, "Clients must retry some of their transfers at "+joinNames(retrying)+", although every range that they need is available.",
			"If this lasts, add gateways or nodes. `kalden slow-requests` shows where the time goes.")
	}
}

func (d *diagnosis) checkDegradation() {
	if nodes := d.status.DegradedNodes; len(nodes) > 0 {
		d.addProblem("nodes_degraded", warning, fmt.Sprintf("%s degraded, and relieved of leaders: %s.", formatCount(len(nodes), "node"),
			joinNames(mapItems(nodes, func(node *kaldenv1.DegradedNode) string { return node.Node + " (" + describeCause(node.Cause) + ")" }))),
			"Repair the cause, or run `kalden node decommission NAME`. The node's log has the measurements.")
	}
	if links := d.status.DegradedLinks; len(links) > 0 {
		d.addProblem("links_degraded", warning, "Degraded links include "+joinNames(mapItems(links, func(link *kaldenv1.DegradedLink) string {
			return link.Node + " to " + link.Peer + " (" + describeCause(link.Cause) + ")"
		}))+".", "Repair the network between them, and check proxies and firewalls.")
	}
}

func (d *diagnosis) checkReplication() {
	count := int(d.status.UnderReplicatedRangeCount) - int(d.status.RackDependentRangeCount) - int(d.status.UnavailableRangeCount)
	if count <= 0 || d.status.IsPartial {
		return
	}
	description, action := "Under-replicated: "+formatCount(count, "range")+".", "Stop no other node until this has ended."
	isLive := make(map[string]bool)
	for _, node := range d.nodes {
		isLive[node.Name] = node.IsLive
	}
	if behind := filterItems(listUnhealthyNodes(d.underReplicatedRanges), func(name string) bool { return isLive[name] }); len(behind) > 0 {
		description += " Replicas on " + joinNames(behind) + " are catching up or being rebuilt."
		action += " Unless the node was restarted or given an empty disk, check its disk and its log. Afterwards delete any `retired-*` in its data directory."
	}
	d.addProblem("under_replicated", warning, description, action)
}

func (d *diagnosis) checkDisks() {
	full := filterItems(d.nodes, func(node placement.NodeStatus) bool {
		return node.AvailableBytes < node.TotalBytes/100*minFreeDiskPercent
	})
	if len(full) > 0 {
		d.addProblem("disks_almost_full", warning, fmt.Sprintf("Under %d%% of the disk is free on %s.", minFreeDiskPercent, joinNames(mapItems(full, getNodeStatusName))),
			"Free space, or add nodes. Look for `retired-*` in the data directory first, and delete it only while no range is under-replicated.")
	}
}

func formatAge(ageMs uint32) string {
	return (time.Duration(ageMs) * time.Millisecond).Round(time.Second).String()
}

func (d *diagnosis) checkBackgroundWork() {
	if ageMs := d.status.OldestLockAgeMs; ageMs > maxLockAgeMs {
		d.addProblem("lock_stuck", warning, "A lock is "+formatAge(ageMs)+" old, and blocks reads of its row.", "Restore the range of its primary, which the console shows.")
	}
	if lagMs := d.status.SealingLagMs; lagMs > maxSealingLagMs {
		d.addProblem("sealing_behind", warning, "The newest checkpoint is "+formatAge(lagMs)+" old, so new transfers have no receipt yet.",
			"Restore any unavailable range, and look for `sealing round failed` in the gateways' logs.")
	}
	if lagMs := d.status.IndexLagMs; lagMs > maxIndexLagMs {
		d.addProblem("index_behind", warning, "The search index is "+formatAge(lagMs)+" behind, so searches and trial balances wait or fail.",
			"After `kalden search rebuild`, wait until it has caught up. Otherwise correct any delay of sealing or the backup, and look for `indexing failed` and `the search index is behind` in the gateways' logs.")
	}
	if lagMs := d.status.BackupLagMs; lagMs > maxBackupLagMs {
		d.addProblem("backup_behind", warning, "The backup is "+formatAge(lagMs)+" behind.", "Read the log of `kalden backup run`, and restart or detach it.")
	}
	if d.status.ArchivePassAgeMs > maxArchivePassMs || d.status.PurgedBoundAgeMs > maxPurgedBoundMs {
		d.addProblem("archive_stalled", warning, "History is not moving to the archive, so hot ranges grow.", "Restore the cold range that `could not archive range` names in the nodes' logs.")
	}
}

func (d *diagnosis) checkSetup() {
	if differences := d.status.Differences; len(differences) > 0 {
		d.addProblem("processes_differ", notice, "Processes differ from the others in "+joinNames(mapItems(differences, func(difference *kaldenv1.ProcessDifference) string {
			return difference.Attribute + " (" + joinNames(difference.Processes) + ")"
		}))+".", "Finish the upgrade or rotation, or correct the setting. `kalden processes` lists the values.")
	}
	if count := d.status.RackDependentRangeCount; count > 0 {
		d.addProblem("rack_dependent", notice, "The loss of one rack would stop "+formatCount(count, "range")+".", "Run nodes in at least three racks.")
	}
	rackSizes := make(quorum.RackSizes)
	for _, node := range d.nodes {
		if node.State != placement.StateDecommissioning {
			rackSizes[node.Rack]++
		}
	}
	if len(rackSizes) >= quorum.MinRackCount && rackSizes.CountNodes() >= quorum.MaxVoterCount && !rackSizes.AllowsMaxVoterCount() {
		d.addProblem("uneven_racks", notice, "The racks cannot hold six voters, at most two each. Ranges have three, so the loss of two nodes can stop one.",
			"Add nodes until three racks have at least two each.")
	}
	if count := d.status.SharedAnchorNodeCount; count > 0 {
		d.addProblem("shared_anchors", notice, fmt.Sprintf("%d nodes have their anchor on the device of their data, so they may not recognize an old copy of that device.", count),
			"Set `anchor_directory` to another device.")
	}
}
