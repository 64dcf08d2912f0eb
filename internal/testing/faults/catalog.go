package faults

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

type fault struct {
	name        string
	isSupported func(Cluster) bool
	// drawTarget returns "" if nothing qualifies.
	drawTarget func(*Injector) string
	// inject reports whether the fault applied.
	inject func(i *Injector, target string) bool
}

func hasCapability[C any](cluster Cluster) bool {
	_, isImplemented := cluster.(C)
	return isImplemented
}

// groups lists every fault, by topic. docs/internals/testing.md describes them.
var groups = [][]fault{{
	{"node_kill", hasCapability[Processes], (*Injector).DrawNode, (*Injector).killNode},
	{"node_restart", hasCapability[Processes], (*Injector).DrawNode, (*Injector).restartNode},
	{"node_pause", hasCapability[Processes], (*Injector).DrawNode, (*Injector).pauseNode},
}, {
	{"rack_pause", hasCapability[Processes], (*Injector).DrawNode, (*Injector).pauseRack},
	{"site_loss", hasCapability[Processes], (*Injector).DrawNode, (*Injector).loseSite},
	{"cluster_kill", hasCapability[Processes], selectCluster, (*Injector).killCluster},
	{"two_node_kill", hasCapability[Processes], (*Injector).DrawNode, (*Injector).killTwoNodes},
	{"gateway_pause", hasCapability[Processes], (*Injector).drawGateway, (*Injector).pauseGateway},
	{"gateway_crash", hasCapability[Processes], (*Injector).drawGateway, (*Injector).crashGateway},
}, {
	{"partition", hasCapability[Links], (*Injector).DrawNode, (*Injector).partitionNetwork},
	{"isolation", hasCapability[Links], (*Injector).drawProcess, (*Injector).isolateProcess},
	{"half_open_connections", hasCapability[Network], (*Injector).DrawNode, (*Injector).resetPeers},
	{"partial_partition", hasCapability[Links], selectCluster, (*Injector).cutRandomLinks},
	{"rack_cut", hasCapability[Links], (*Injector).DrawNode, (*Injector).cutRacks},
	{"slow_links", hasCapability[Links], (*Injector).DrawNode, (*Injector).delayLinks},
	{"disconnect", hasCapability[Network], (*Injector).DrawNode, (*Injector).closeConnection},
	{"gateway_stall", hasCapability[Links], (*Injector).drawGateway, (*Injector).stallGateway},
	{"duplicate_requests", hasCapability[Internals], (*Injector).drawGateway, (*Injector).duplicateRequests},
}, {
	{"clock_jump", hasCapability[ClockOffsets], (*Injector).drawProcess, (*Injector).jumpClock},
	{"time_source_step", hasCapability[Clocks], (*Injector).DrawNode, (*Injector).stepTimeSource},
	{"hardware_clock", hasCapability[ClockOffsets], (*Injector).DrawNode, (*Injector).offsetHardwareClock},
	{"frozen_machine", hasCapability[Clocks], (*Injector).DrawNode, (*Injector).freezeMachine},
}, {
	{"slow_disk", hasCapability[SlowDisks], (*Injector).DrawNode, (*Injector).delayDisk},
	{"power_loss", hasCapability[Devices], (*Injector).DrawNode, (*Injector).losePower},
	{"cluster_power_loss", hasCapability[Devices], (*Injector).DrawNode, (*Injector).loseAllPower},
	{"io_error", hasCapability[Devices], (*Injector).DrawNode, (*Injector).failOperation},
	{"full_disk", hasCapability[Devices], (*Injector).DrawNode, (*Injector).fillDisk},
}, {
	{"empty_disk", hasCapability[Disks], (*Injector).drawDisk, (*Injector).loseDisk},
	{"old_disk", hasCapability[Disks], (*Injector).drawDisk, (*Injector).restoreObservedCopy},
	{"old_copy", hasCapability[Disks], (*Injector).drawDisk, (*Injector).restoreUnobservedCopy},
	{"corrupt_disk", hasCapability[Disks], (*Injector).drawDisk, (*Injector).corruptDisk},
	{"damaged_log", hasCapability[Disks], (*Injector).drawDisk, (*Injector).damageLog},
	{"damaged_rows", hasCapability[Disks], (*Injector).drawDisk, (*Injector).damageRows},
	{"damaged_key_index", hasCapability[Disks], (*Injector).DrawNode, (*Injector).damageKeyIndex},
	{"foreign_directory", hasCapability[Internals], (*Injector).DrawNode, (*Injector).startOnForeignDirectory},
	{"reboot_beside_dead_rack", hasCapability[Disks], (*Injector).DrawNode, (*Injector).rebootBesideDeadRack},
	{"power_cut_one_dead", hasCapability[Disks], (*Injector).DrawNode, (*Injector).cutPowerWithOneDead},
	{"power_cut_two_dead", hasCapability[Disks], (*Injector).DrawNode, (*Injector).cutPowerWithTwoDead},
	{"rack_on_images", hasCapability[Disks], (*Injector).drawDisk, (*Injector).restoreRack},
}, {
	{"split", hasCapability[Administration], (*Injector).DrawNode, (*Injector).splitRange},
	{"tail_count", hasCapability[Administration], selectCluster, (*Injector).changeTailCount},
	{"leader_transfer", hasCapability[Administration], (*Injector).DrawNode, (*Injector).transferLeader},
	{"rack_preference", hasCapability[Administration], (*Injector).DrawNode, (*Injector).changeRackPreference},
	{"replica_move", hasCapability[Internals], (*Injector).DrawNode, (*Injector).moveReplicas},
}, {
	{"new_node", hasCapability[Administration], selectCluster, (*Injector).addNode},
	{"drain", hasCapability[Administration], (*Injector).DrawNode, (*Injector).drainNode},
	{"concurrent_drains", hasCapability[Administration], selectCluster, (*Injector).drainConcurrently},
	{"decommission", hasCapability[Administration], (*Injector).DrawNode, (*Injector).DecommissionNode},
	{"maintenance", hasCapability[Internals], selectCluster, (*Injector).startStatusMonitor},
}, {
	{"backup", hasCapability[Backups], selectCluster, (*Injector).runBackup},
}, buildDegradationGroup()}

// ListDegradations returns the sorted keys of Degradations.
func ListDegradations() []string { return slices.Sorted(maps.Keys(Degradations)) }

func buildDegradationGroup() (group []fault) {
	isSupported := func(cluster Cluster) bool { return hasCapability[Links](cluster) && hasCapability[Syncs](cluster) }
	for _, name := range ListDegradations() {
		group = append(group, fault{name, isSupported, (*Injector).DrawNode, func(i *Injector, target string) bool {
			return Degradations[name](i, i.drawLastingDuration(), target)
		}})
	}
	return group
}

// ListNames returns the names of all faults.
func ListNames() (names []string) {
	for _, listed := range slices.Concat(groups...) {
		names = append(names, listed.name)
	}
	return names
}

// CheckNames fails unless cluster supports each of the named faults.
func CheckNames(cluster Cluster, names []string) error {
	supported := slices.Concat(listGroups(cluster, ListNames())...)
	for _, name := range names {
		if !slices.Contains(supported, name) {
			return fmt.Errorf("fault=%q must be one of %s", name, strings.Join(supported, ", "))
		}
	}
	return nil
}

// ListGroups returns those of names that the cluster supports, by topic.
func (i *Injector) ListGroups(names []string) [][]string { return listGroups(i.cluster, names) }

func listGroups(cluster Cluster, names []string) [][]string {
	selected := make([][]string, len(groups))
	for index, group := range groups {
		for _, listed := range group {
			if listed.isSupported(cluster) && slices.Contains(names, listed.name) {
				selected[index] = append(selected[index], listed.name)
			}
		}
	}
	return selected
}
