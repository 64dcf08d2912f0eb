package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/monitoring"
)

// restartCheckTimeout bounds one check of a condition that a rolling restart waits for.
const restartCheckTimeout = 10 * time.Second

// rollingRestart restarts one process at a time through an operator's program.
type rollingRestart struct {
	program     string
	waitTimeout time.Duration
	admin       kaldenv1.AdminClient
	caFile      string
}

func init() {
	var restart rollingRestart
	command := &cobra.Command{
		Use:   "rolling-restart --command PROGRAM [NAME...]",
		Short: "Restart nodes and gateways one at a time, without a failed transfer",
		Long: "Restart the named processes, or all nodes and then all gateways, which the cluster file must list.\n" +
			"`PROGRAM node NAME` or `PROGRAM gateway NAME` must end the process and start it again.",
	}
	command.Flags().StringVar(&restart.program, "command", "", "the `PROGRAM` that restarts one process")
	command.Flags().DurationVar(&restart.waitTimeout, "wait", 10*time.Minute, "limit of each wait for the cluster")
	cobra.CheckErr(command.MarkFlagRequired("command"))
	rootCommand.AddCommand(newClientCommand(command, restart.restartProcesses))
}

func (r *rollingRestart) restartProcesses(command *cobra.Command, names []string, cluster *client.Client) error {
	ctx := command.Context()
	if _, err := exec.LookPath(r.program); err != nil {
		return fmt.Errorf("command=%q: %w", r.program, err)
	}
	if r.waitTimeout <= 0 {
		return fmt.Errorf("wait=%s must be positive", r.waitTimeout)
	}
	file, err := loadCluster(command)
	if err != nil {
		return err
	}
	r.admin, r.caFile = cluster.Admin, file.CAFile
	listed, err := r.admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	if err != nil {
		return err
	}
	if len(names) == 0 {
		if err := r.checkGatewaysListed(ctx, file.Gateways); err != nil {
			return err
		}
	}
	if names, err = selectProcesses(names, listed.Nodes, file.Gateways); err != nil {
		return err
	}
	for index, name := range names {
		fmt.Fprintf(standardError, "Restarting %s (%d of %d)\n", name, index+1, len(names))
		if gatewayIndex := slices.IndexFunc(file.Gateways, func(gateway config.ClusterGateway) bool { return gateway.Name == name }); gatewayIndex >= 0 {
			err = r.restartGateway(ctx, file.Gateways[gatewayIndex])
		} else {
			err = r.restartNode(ctx, name)
		}
		if err != nil {
			return fmt.Errorf("restart %s, with %q not yet restarted: %w", name, names[index+1:], err)
		}
	}
	return printResult(command, map[string][]string{"restarted": names}, func(output io.Writer) {
		fmt.Fprintf(output, "Restarted %d processes.\n", len(names))
	})
}

// checkGatewaysListed fails if a running gateway is not in listed, since it would keep its old binary and certificates.
func (r *rollingRestart) checkGatewaysListed(ctx context.Context, listed []config.ClusterGateway) error {
	var running *kaldenv1.ListGatewaysResponse
	err := r.waitUntil(ctx, "the list of gateways", func(ctx context.Context) (err error) {
		if running, err = r.admin.ListGateways(ctx, &kaldenv1.ListGatewaysRequest{}); running.GetIsPartial() {
			return errors.New("placement has just elected a leader")
		}
		return err
	})
	var missingNames []string
	for _, gateway := range running.GetGateways() {
		if !slices.ContainsFunc(listed, func(other config.ClusterGateway) bool { return other.Name == gateway.Name }) {
			missingNames = append(missingNames, gateway.Name)
		}
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("the cluster file lacks the running gateways %q: add the name and URL of each to its field gateways", missingNames)
	}
	return err
}

// selectProcesses validates names, or returns all processes if it is empty.
func selectProcesses(names []string, nodes []*kaldenv1.NodeInfo, gateways []config.ClusterGateway) ([]string, error) {
	var allNames []string
	for _, node := range nodes {
		if node.State == "decommissioned" {
			continue
		}
		if node.State != "active" {
			return nil, fmt.Errorf("node %s has state=%q: finish that first, or run `kalden node undrain %[1]s`", node.Name, node.State)
		}
		allNames = append(allNames, node.Name)
	}
	for _, gateway := range gateways {
		allNames = append(allNames, gateway.Name)
	}
	for _, name := range names {
		if !slices.Contains(allNames, name) {
			return nil, fmt.Errorf("name=%q is neither an active node nor a gateway of the cluster file", name)
		}
	}
	if len(names) == 0 {
		return allNames, nil
	}
	return names, nil
}

func (r *rollingRestart) restartNode(ctx context.Context, name string) error {
	if err := r.waitUntil(ctx, "full replication", r.checkReplication); err != nil {
		return err
	}
	request := &kaldenv1.ChangeNodesRequest{Names: []string{name}}
	if _, err := r.admin.DrainNodes(ctx, request); err != nil {
		return err
	}
	drained, err := r.waitForNode(ctx, name, "the drain", func(node *kaldenv1.NodeInfo) bool { return node.State == "drained" })
	if err == nil {
		// Another node may have failed during the drain.
		err = r.waitUntil(ctx, "full replication", r.checkReplication)
	}
	if err == nil {
		err = r.runProgram(ctx, "node", name)
	}
	if err == nil {
		_, err = r.waitForNode(ctx, name, "a report of the new process", func(node *kaldenv1.NodeInfo) bool { return node.StartTime != drained.StartTime })
	}
	// A node that stayed drained would count as stopped, so it returns to service after a failure too.
	if _, undrainErr := r.admin.UndrainNodes(context.WithoutCancel(ctx), request); err != nil || undrainErr != nil {
		return errors.Join(err, undrainErr)
	}
	return r.waitUntil(ctx, "full replication", r.checkReplication)
}

func (r *rollingRestart) restartGateway(ctx context.Context, gateway config.ClusterGateway) error {
	if err := r.runProgram(ctx, "gateway", gateway.Name); err != nil {
		return err
	}
	return r.waitUntil(ctx, "readiness", func(ctx context.Context) error { return monitoring.CheckGatewayReadiness(ctx, r.caFile, gateway.URL) })
}

func (r *rollingRestart) runProgram(ctx context.Context, kind, name string) error {
	process := exec.CommandContext(ctx, r.program, kind, name)
	process.Stdout, process.Stderr = os.Stderr, os.Stderr
	if err := process.Run(); err != nil {
		return fmt.Errorf("run %s: %w", process, err)
	}
	return nil
}

// checkReplication accepts ranges that depend on a rack, because only one node stops at a time.
func (r *rollingRestart) checkReplication(ctx context.Context) error {
	status, err := r.admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
	if err == nil && (status.IsPartial || status.UnavailableRangeCount > 0 || status.UnderReplicatedRangeCount > status.RackDependentRangeCount) {
		err = fmt.Errorf("status has is_partial=%t unavailable_range_count=%d under_replicated_range_count=%d",
			status.IsPartial, status.UnavailableRangeCount, status.UnderReplicatedRangeCount)
	}
	return err
}

// waitForNode returns the node with name once it is live and meets condition.
func (r *rollingRestart) waitForNode(ctx context.Context, name, description string, condition func(*kaldenv1.NodeInfo) bool) (node *kaldenv1.NodeInfo, err error) {
	err = r.waitUntil(ctx, description, func(ctx context.Context) error {
		listed, err := r.admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
		if err != nil {
			return err
		}
		for _, node = range listed.Nodes {
			if node.Name == name && node.IsLive && condition(node) {
				return nil
			} else if node.Name == name {
				return fmt.Errorf("node has is_live=%t state=%q leader_count=%d start_time=%d", node.IsLive, node.State, node.LeaderCount, node.StartTime)
			}
		}
		return errors.New("node is not registered")
	})
	return node, err
}

func (r *rollingRestart) waitUntil(ctx context.Context, description string, check func(context.Context) error) error {
	err := wait.PollUntilSuccess(ctx, nodePollInterval, r.waitTimeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, restartCheckTimeout)
		defer cancel()
		return check(ctx)
	})
	if err != nil {
		return fmt.Errorf("wait up to %s for %s: %w", r.waitTimeout, description, err)
	}
	return nil
}
