package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/provision"
)

// The ranges of a new cluster wait once for all their voters, and an empty store is none of them. A node that has never
// started is therefore replaced with its first store.

// waitReportTimeout exceeds the time after which nodes report the store that they wait for.
const waitReportTimeout = 5 * time.Second

// minWaitingNodeCount nodes must wait for a first start. A single one may be an old copy, beside which the first store would hide a loss.
const minWaitingNodeCount = 2

// needsFirstStore reports whether the replacement of member at newAddress must keep the data in its directory. It fails if
// ranges wait for that store, and the replacement cannot have it.
func (e *memberEditor) needsFirstStore(ctx context.Context, member provision.Member, newAddress string) (bool, error) {
	waitingCount := 0
	if e.cluster == nil {
		waitingCount = e.countFirstStartWaiters(ctx, member)
	}
	if waitingCount == 0 && !e.isUnstarted(member) {
		return false, ctx.Err()
	}
	entries, _ := os.ReadDir(provision.GetDataDirectory(e.layout.GetNodeDirectory(member.Name)))
	if len(entries) > 0 && newAddress == member.Address && (e.cluster != nil || waitingCount >= minWaitingNodeCount) {
		return true, nil
	}
	if e.cluster != nil {
		if status, err := e.cluster.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{}); len(listWaitsFor(status, member)) == 0 {
			return false, err
		}
	}
	return false, fmt.Errorf("the data of %s is still needed: it has never started, and ranges wait for its first store at address=%q: "+
		"start its original directory once at that address, on any server, or run `kalden node accept-data-loss %[2]s`", member.Name, member.Address)
}

// isUnstarted reports whether a store at the address of member has replicas, and has never reported. Placement lists it under that address.
func (e *memberEditor) isUnstarted(member provision.Member) bool {
	return e.cluster != nil && slices.ContainsFunc(e.cluster.listed.Processes, func(process *kaldenv1.ProcessInfo) bool { return process.Name == member.Address })
}

func listWaitsFor(status *kaldenv1.ClusterStatus, member provision.Member) []*kaldenv1.WaitingRanges {
	return slices.DeleteFunc(status.GetWaitingRanges(), func(waiting *kaldenv1.WaitingRanges) bool { return waiting.AwaitedNode != member.Address })
}

// countFirstStartWaiters returns the number of nodes whose ranges with member have never run, or zero if any node shows
// the opposite. It asks for the status, which needs no placement.
func (e *memberEditor) countFirstStartWaiters(ctx context.Context, member provision.Member) int {
	timeout, _ := e.command.Flags().GetDuration("timeout")
	cluster, err := openClient(getDirectoryClusterFile(e.command, e.layout), timeout)
	if err != nil {
		return 0 // connectCluster has warned of it.
	}
	defer cluster.Close()
	isWaiting := map[string]bool{}
	for deadline := time.Now().Add(max(timeout, waitReportTimeout)); len(isWaiting) < minWaitingNodeCount && time.Now().Before(deadline); wait.Sleep(ctx, nodePollInterval) {
		status, err := cluster.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
		if err != nil {
			break
		}
		for _, waiting := range listWaitsFor(status, member) {
			if !waiting.IsFirstStart {
				return 0
			}
			isWaiting[waiting.Node] = true
		}
	}
	return len(isWaiting)
}
