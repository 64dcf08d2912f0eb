package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/membership"
)

const uncheckedFlag = "unchecked"

// directoryCluster is the running cluster of a directory.
type directoryCluster struct {
	*client.Client
	// timeout is how long a command waits for the cluster to notice a copied file or a stopped process.
	timeout time.Duration
	// listed is the latest answer of ListProcesses.
	listed *kaldenv1.ListProcessesResponse
}

// addDirectoryClusterFlags adds the flags of openDirectoryCluster. KALDEN_CLUSTER does not apply, because it may name another cluster.
func addDirectoryClusterFlags(command *cobra.Command) {
	command.Flags().String("cluster", "", "cluster `FILE` with the role admin (default: clients/admin/cluster.json of the directory)")
	command.Flags().Duration("timeout", 5*time.Second, "deadline of each call and, times timeout_scale, of the wait for the cluster to notice a copied file or a stopped process")
}

// addUncheckedFlag is for a command that an operator may need while the cluster is stopped.
func addUncheckedFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(uncheckedFlag, false, "if the cluster does not answer, change the files without the safety checks")
	return command
}

func getDirectoryClusterFile(command *cobra.Command, layout provision.Layout) string {
	return cmp.Or(command.Flag("cluster").Value.String(), layout.GetClusterFile(provision.AdminCredential))
}

// openDirectoryCluster connects to the cluster of layout. If that does not answer it fails, because silence does not show
// that a cluster is stopped. With --unchecked, or with isOptional and without --cluster, it warns and returns nil instead.
func openDirectoryCluster(command *cobra.Command, layout provision.Layout, isOptional bool) (*directoryCluster, error) {
	keyIDs, err := layout.ReadAuthorityKeyIDs(provision.ClusterAuthority)
	if err != nil {
		return nil, err
	}
	explicitPath, path, cluster := command.Flag("cluster").Value.String(), getDirectoryClusterFile(command, layout), new(directoryCluster)
	cluster.timeout, _ = command.Flags().GetDuration("timeout")
	if cluster.Client, err = openClient(path, cluster.timeout); err == nil {
		cluster.listed, err = cluster.Admin.ListProcesses(command.Context(), &kaldenv1.ListProcessesRequest{})
	}
	if err == nil && !slices.ContainsFunc(cluster.listed.Processes, func(process *kaldenv1.ProcessInfo) bool {
		return isTrusted(process, provision.ClusterAuthority, keyIDs.Signing) || isTrusted(process, provision.ClusterAuthority, keyIDs.Previous)
	}) {
		cluster.closeClient()
		return nil, fmt.Errorf("ask the cluster of %s: no process trusts the cluster CA of directory=%q, so this is another cluster", path, layout)
	}
	if err == nil {
		scale, _ := strconv.ParseFloat(cluster.listed.Processes[0].Attributes[membership.TimeoutScaleAttribute], 64)
		cluster.timeout = protocol.Timing{Scale: max(scale, 1)}.Apply(cluster.timeout)
		return cluster, nil
	}
	cluster.closeClient()
	if command.Flag(uncheckedFlag) == nil || command.Context().Err() != nil {
		return nil, fmt.Errorf("ask the cluster of %s: %w", path, err)
	}
	if isUnchecked, _ := command.Flags().GetBool(uncheckedFlag); !isUnchecked && (!isOptional || explicitPath != "") {
		return nil, fmt.Errorf("ask the cluster of %s: %w\nno file was changed; pass --cluster for another credential, or --%s if the cluster is stopped", path, err, uncheckedFlag)
	}
	fmt.Fprintf(standardError, "Warning: this step is not checked against the running processes, because the cluster of %s did not answer: %v\n", path, err)
	return nil, nil
}

func isTrusted(process *kaldenv1.ProcessInfo, authority provision.Authority, keyID string) bool {
	return keyID != "" && slices.Contains(strings.Split(process.Attributes[string(authority)+membership.TrustedSuffix], ","), keyID)
}

// closeClient accepts a nil receiver.
func (c *directoryCluster) closeClient() {
	if c != nil && c.Client != nil {
		_ = c.Close()
	}
}

// getSeeds accepts a nil receiver.
func (c *directoryCluster) getSeeds() []string {
	if c == nil {
		return nil
	}
	return c.listed.Seeds
}

// requireNoProcess fails with the names of the processes for which isBlocker still holds after c.timeout.
// format has one verb, for those names.
func (c *directoryCluster) requireNoProcess(ctx context.Context, format string, isBlocker func(*kaldenv1.ProcessInfo) bool) error {
	return wait.PollUntilSuccess(ctx, nodePollInterval, c.timeout, func() error {
		listed, err := c.Admin.ListProcesses(ctx, &kaldenv1.ListProcessesRequest{})
		if err != nil {
			return err
		}
		c.listed = listed
		var names []string
		for _, process := range listed.Processes {
			if isBlocker(process) && process.IsLive {
				names = append(names, process.Name)
			} else if isBlocker(process) {
				names = append(names, process.Name+" (down)")
			}
		}
		if len(names) > 0 {
			return fmt.Errorf(format, joinNames(names))
		}
		return nil
	})
}

// listNodes returns the registered nodes by name, also the decommissioned ones.
func (c *directoryCluster) listNodes(ctx context.Context) (map[string]*kaldenv1.NodeInfo, error) {
	listed, err := c.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	nodes := make(map[string]*kaldenv1.NodeInfo)
	for _, node := range listed.GetNodes() {
		nodes[node.Name] = node
	}
	return nodes, err
}
