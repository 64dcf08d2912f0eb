package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	pollInterval  = 200 * time.Millisecond
	repairTimeout = 5 * time.Minute
	// maxStatusAge is the age up to which a gateway repeats a status.
	maxStatusAge = time.Second
	// maxSilenceDuration is above the time for which placement counts a dead node as live, before scaling.
	maxSilenceDuration = 3 * time.Second
)

// damageState keeps the disk faults within the fault model: no range loses a second replica before
// the first has been rebuilt.
type damageState struct {
	// changeTimes holds the nodes that were damaged or added since the cluster was last seen repaired.
	changeTimes map[string]time.Time
	// starts holds the latest start of each node that a status has shown.
	starts map[string]observedStart
	// latentNode may have damage in a block that it has not read, until its disk is replaced.
	latentNode string
	// repairErr is the result of the latest checkRepair.
	repairErr error
	// repairedRanges are those of the latest status that passed it.
	repairedRanges []*kaldenv1.RangeInfo
}

// observedStart dates a start by the injector's clock, because a fault may have set the node's.
type observedStart struct {
	nodeTime        uint64
	observationTime time.Time
}

func (d *damageState) observeStarts(infos []*kaldenv1.NodeInfo) {
	if d.starts == nil {
		d.starts = map[string]observedStart{}
	}
	for _, info := range infos {
		if info.IsLive && d.starts[info.Name].nodeTime != info.StartTime {
			d.starts[info.Name] = observedStart{info.StartTime, time.Now()}
		}
	}
}

func (c *Cluster) recordChange(node string) {
	if c.damage.changeTimes == nil {
		c.damage.changeTimes = map[string]time.Time{}
	}
	c.damage.changeTimes[node] = time.Now()
}

// RecordDamage implements faults.Disks.
func (c *Cluster) RecordDamage(node string, damage faults.Damage, _ string) {
	switch c.recordChange(node); damage {
	case faults.DamageStore:
		c.damage.latentNode = ""
	case faults.DamageFile, faults.DamageRows:
		c.damage.latentNode = node
	case faults.DamageLog: // A node reads its whole log when it starts.
	}
}

// CanLoseDisk implements faults.Disks.
func (c *Cluster) CanLoseDisk(node string) bool {
	return len(c.damage.changeTimes) == 0 && cmp.Or(c.damage.latentNode, node) == node
}

// CanLoseRack implements faults.Disks. Placement never moves a further voter of a range into one rack while there are three.
func (c *Cluster) CanLoseRack(nodes []string) bool {
	return len(c.damage.repairedRanges) > 0 && !slices.ContainsFunc(c.damage.repairedRanges, func(info *kaldenv1.RangeInfo) bool {
		inRack := slices.DeleteFunc(slices.Clone(info.Replicas), func(node string) bool { return !slices.Contains(nodes, node) })
		return quorum.MinRackCount*len(inRack) > len(info.Replicas)
	})
}

// CanReboot implements faults.Disks.
func (c *Cluster) CanReboot() bool {
	return len(c.damage.changeTimes) == 0 && c.damage.latentNode == ""
}

// FindLeader implements faults.Processes.
func (c *Cluster) FindLeader(table keyspace.Table) string {
	leader := map[keyspace.Table]*kaldenv1.RangeLeader{
		keyspace.TableOracle: c.status.GetOracle(), keyspace.TableEvidence: c.status.GetEvidenceTail(), keyspace.TablePlacement: c.status.GetPlacement(),
	}[table].GetLeader()
	if !slices.Contains(c.ListNodes(), leader) {
		return ""
	}
	return leader
}

// PollStatus observes leaders and repairs until Close. Schedules and WaitForRepair need it.
func (c *Cluster) PollStatus() {
	c.loop.Post(func() { eventloop.Repeat(c.loop, pollInterval, c.readStatus) })
}

func (c *Cluster) readStatus() {
	for _, node := range c.local.Nodes {
		c.reportFailure(node.RemoveRetiredStores()) // A rebuild next to one would need twice the disk space.
	}
	startTime := time.Now()
	c.startCall(maxStatusAge, func(ctx context.Context) func() {
		listed, listErr := c.client.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
		status, statusErr := c.client.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
		ranges := c.listRanges(ctx)
		return func() {
			c.status = status
			c.damage.observeStarts(listed.GetNodes())
			if c.damage.repairErr = cmp.Or(listErr, statusErr, c.checkRepair(listed.GetNodes(), startTime)); c.damage.repairErr == nil {
				clear(c.damage.changeTimes)
				c.damage.repairedRanges = ranges
			}
		}
	})
}

// checkRepair requires that every range is fully replicated, by a status from after the restart of each changed node.
func (c *Cluster) checkRepair(infos []*kaldenv1.NodeInfo, queryTime time.Time) error {
	racks := map[string]bool{}
	for _, node := range c.ListNodes() {
		racks[c.GetRack(node)] = true
		if !slices.ContainsFunc(infos, func(info *kaldenv1.NodeInfo) bool {
			startTime, minAge := time.Unix(0, int64(info.StartTime)), maxStatusAge
			if c.local.GetFaultsFile() != "" {
				// The node's clock may be wrong. A previous process can be observed after the change, but not for minAge.
				startTime, minAge = c.damage.starts[node].observationTime, 2*maxStatusAge+c.local.GetTimeout(maxSilenceDuration)
			}
			changeTime, isChanged := c.damage.changeTimes[node]
			return info.Name == node && info.IsLive && (!isChanged || startTime.After(changeTime) && queryTime.Sub(startTime) > minAge)
		}) {
			return fmt.Errorf("%s has not rejoined", node)
		}
	}
	exposedCount := c.status.GetUnavailableRangeCount() + c.status.GetUnderReplicatedRangeCount()
	if len(racks) < 3 {
		exposedCount -= c.status.GetRackDependentRangeCount() // No placement survives the loss of any rack.
	}
	if exposedCount > 0 || c.status.GetIsPartial() {
		return fmt.Errorf("status is {%v}", c.status)
	}
	return nil
}

// WaitForRepair waits until every range is fully replicated, and every drain and decommissioning has ended.
func (c *Cluster) WaitForRepair() error {
	return wait.PollUntilSuccess(c.ctx, pollInterval, repairTimeout, func() (err error) {
		c.CallInjector(func(injector *faults.Injector) { err = errors.Join(c.damage.repairErr, injector.CheckNodeStates()) })
		return err
	})
}
