package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
)

const (
	nodePollInterval = 100 * time.Millisecond
	// finalCheckTimeout covers several check-ins of each process, also at a large timeout_scale.
	finalCheckTimeout = time.Minute
)

// nodeChange describes a command that changes the state of nodes.
type nodeChange struct {
	name, summary string
	start         func(kaldenv1.AdminClient, context.Context, *kaldenv1.ChangeNodesRequest, ...grpc.CallOption) (*kaldenv1.ChangeNodesResponse, error)
	// finalStates are the node states that end the wait.
	finalStates []string
	// countRemaining returns the work that is left on a node, for the progress bar.
	countRemaining func(*kaldenv1.NodeInfo) uint32
	// hasFinalCheck repeats the check of start once the nodes are in a final state.
	hasFinalCheck bool
}

var decommissioning = nodeChange{
	name: "decommission", summary: "Move all replicas off nodes that leave the cluster", hasFinalCheck: true,
	start: kaldenv1.AdminClient.DecommissionNodes, finalStates: []string{"decommissioned"}, countRemaining: (*kaldenv1.NodeInfo).GetReplicaCount,
}

func init() {
	nodeCommand.AddCommand(
		newNodeListCommand(),
		addDryRunFlag(newNodeChangeCommand(nodeChange{
			name: "drain", summary: "Move all leaders off nodes that are about to stop for a short time",
			start: kaldenv1.AdminClient.DrainNodes, finalStates: []string{"drained", "decommissioned"}, countRemaining: (*kaldenv1.NodeInfo).GetLeaderCount,
		})),
		addDryRunFlag(newNodeChangeCommand(decommissioning)),
		newNodeChangeCommand(nodeChange{
			name: "undrain", summary: "Return drained or decommissioned nodes to service",
			start: kaldenv1.AdminClient.UndrainNodes, finalStates: []string{"active"}, countRemaining: func(*kaldenv1.NodeInfo) uint32 { return 1 },
		}),
	)
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List all nodes", Args: cobra.NoArgs}
	return newClientCommand(command, func(command *cobra.Command, _ []string, cluster *client.Client) error {
		nodes, err := cluster.Admin.ListNodes(command.Context(), &kaldenv1.ListNodesRequest{})
		if err != nil {
			return err
		}
		return printNodes(command, nodes)
	})
}

func addDryRunFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("dry-run", false, "change nothing; report whether the nodes can stop now, and which ranges block that")
	return command
}

func newNodeChangeCommand(change nodeChange) *cobra.Command {
	command := &cobra.Command{Use: change.name + " NAME...", Short: change.summary, Args: cobra.MinimumNArgs(1)}
	return newClientCommand(command, func(command *cobra.Command, names []string, cluster *client.Client) error {
		dryRunFlag := command.Flag("dry-run")
		request := &kaldenv1.ChangeNodesRequest{Names: names, DryRun: dryRunFlag != nil && dryRunFlag.Value.String() == "true"}
		response, err := change.start(cluster.Admin, command.Context(), request)
		if err != nil {
			return err
		}
		if request.DryRun {
			return printDryRun(command, names, response)
		}
		nodes, err := waitForNodes(command.Context(), cluster, names, change)
		if err != nil {
			return fmt.Errorf("wait for the %s, which continues in the cluster: %w", change.name, err)
		}
		return printNodes(command, nodes)
	})
}

// waitForNodes returns the named nodes once all are in a final state of change.
func waitForNodes(ctx context.Context, cluster *client.Client, names []string, change nodeChange) (*kaldenv1.ListNodesResponse, error) {
	bar := newProgressBar(-1, change.name)
	defer bar.Close()
	for {
		listed, err := cluster.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
		if err != nil {
			return nil, err
		}
		listed.Nodes = slices.DeleteFunc(listed.Nodes, func(node *kaldenv1.NodeInfo) bool { return !slices.Contains(names, node.Name) })
		isFinished, remainingCount := true, uint32(0)
		for _, node := range listed.Nodes {
			if slices.Contains(change.finalStates, node.State) {
				continue
			}
			if node.State == "active" {
				return nil, fmt.Errorf("node %s has been returned to service", node.Name)
			}
			isFinished, remainingCount = false, remainingCount+change.countRemaining(node)
		}
		if isFinished {
			return listed, runFinalCheck(ctx, cluster, names, change)
		}
		bar.Describe(fmt.Sprintf("%s: %d ranges left", change.name, remainingCount))
		if !wait.Sleep(ctx, nodePollInterval) {
			return nil, ctx.Err()
		}
	}
}

// runFinalCheck fails while a process would not find the cluster without the named nodes.
func runFinalCheck(ctx context.Context, cluster *client.Client, names []string, change nodeChange) error {
	if !change.hasFinalCheck {
		return nil
	}
	return wait.PollUntilSuccess(ctx, nodePollInterval, finalCheckTimeout, func() error {
		verdict, err := change.start(cluster.Admin, ctx, &kaldenv1.ChangeNodesRequest{Names: names, DryRun: true})
		if verdict.GetRefusal() != "" {
			return fmt.Errorf("the nodes are empty, but must keep running: %s", verdict.Refusal)
		}
		return err
	})
}

func printDryRun(command *cobra.Command, names []string, response *kaldenv1.ChangeNodesResponse) error {
	err := printResult(command, response, func(output io.Writer) {
		if response.CanStop {
			fmt.Fprintf(output, "%s can stop now: every range keeps its majority.\n", strings.Join(names, ", "))
			return
		}
		fmt.Fprintf(output, "%s cannot stop now: %d ranges would lose their majority.\n", strings.Join(names, ", "), response.BlockingRangeCount)
		fmt.Fprintln(output, "RANGE\tTABLE\tREPLICAS")
		for _, info := range response.BlockingRanges {
			fmt.Fprintf(output, "%d\t%s\t%s\n", info.RangeId, info.Table, strings.Join(info.Replicas, ","))
		}
	})
	if err == nil && response.Refusal != "" {
		return errors.New(response.Refusal)
	}
	return err
}

func printNodes(command *cobra.Command, listed *kaldenv1.ListNodesResponse) error {
	return printResult(command, listed, func(output io.Writer) {
		fmt.Fprintln(output, "NODE\tRACK\tADDRESS\tLIVE\tSTATE\tROLE\tREPLICAS\tLEADERS\tCOPYSETS\tOPERATIONS/S\tFREE")
		for _, node := range listed.Nodes {
			fmt.Fprintf(output, "%s\t%s\t%s\t%t\t%s\t%s\t%d\t%d\t%d\t%d\t%.1f GiB\n", node.Name, node.Rack, node.Address, node.IsLive, node.State, node.Role,
				node.ReplicaCount, node.LeaderCount, node.CopysetCount, node.OperationsPerSecond, float64(node.AvailableBytes)/(1<<30))
		}
	})
}
