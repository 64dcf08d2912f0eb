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
)

const (
	// restartCheckTimeout bounds one check of a condition that a rolling restart waits for.
	restartCheckTimeout = 10 * time.Second
	// redundancyTimeout bounds the first wait for a process whose absence nothing else can make up for.
	redundancyTimeout = 5 * time.Second
	// defaultGatewayPause exceeds the time for which nginx avoids a server after a failure: its
	// fail_timeout of 10 s, which it compares in whole seconds.
	defaultGatewayPause = 12 * time.Second
)

// rollingRestart restarts one process at a time through an operator's program.
type rollingRestart struct {
	program                   string
	waitTimeout, gatewayPause time.Duration
	admin                     kaldenv1.AdminClient
	// isSelected is set if the operator has named the processes. They then restart also if they are down.
	isSelected bool

	// pendingNodes and pendingGateways have not been restarted.
	pendingNodes, pendingGateways []string
	restartedNames                []string
	// gatewayReadyTime is when the gateway that was restarted last became ready.
	gatewayReadyTime time.Time
}

func init() {
	var restart rollingRestart
	command := &cobra.Command{
		Use:   "rolling-restart --command PROGRAM [NAME...]",
		Short: "Restart nodes and gateways one at a time, without a failed transfer",
		Long: "Restart the named processes, or all running nodes and then all running gateways.\n" +
			"`PROGRAM node NAME` or `PROGRAM gateway NAME` must end the process and start it again.",
	}
	command.Flags().StringVar(&restart.program, "command", "", "the `PROGRAM` that restarts one process")
	command.Flags().DurationVar(&restart.waitTimeout, "wait", 10*time.Minute, "limit of each wait for the cluster; the progress of a repair renews it")
	command.Flags().DurationVar(&restart.gatewayPause, "gateway-pause", defaultGatewayPause, "time that a load balancer gets to use a restarted gateway again, before the next one stops")
	cobra.CheckErr(command.MarkFlagRequired("command"))
	rootCommand.AddCommand(newClientCommand(command, restart.restartProcesses))
}

func (r *rollingRestart) restartProcesses(command *cobra.Command, names []string, cluster *client.Client) error {
	ctx := command.Context()
	if _, err := exec.LookPath(r.program); err != nil {
		return fmt.Errorf("command=%q: %w", r.program, err)
	}
	if r.waitTimeout <= 0 || r.gatewayPause < 0 {
		return fmt.Errorf("wait=%s must be positive, and gateway-pause=%s must not be negative", r.waitTimeout, r.gatewayPause)
	}
	r.admin, r.isSelected = cluster.Admin, len(names) > 0
	if err := r.selectProcesses(ctx, names); err != nil {
		return err
	}
	err := r.restartNodes(ctx)
	if err == nil {
		err = r.restartGateways(ctx)
	}
	skippedNames := append(append([]string{}, r.pendingNodes...), r.pendingGateways...)
	if err != nil {
		return fmt.Errorf("with %q not yet restarted: %w", skippedNames, err)
	}
	return printResult(command, map[string][]string{"restarted": r.restartedNames, "skipped": skippedNames}, func(output io.Writer) {
		fmt.Fprintf(output, "Restarted %d processes.\n", len(r.restartedNames))
		if len(skippedNames) > 0 {
			fmt.Fprintf(output, "Skipped, because they are down: %s\n", joinNames(skippedNames))
		}
	})
}

// selectProcesses sets the pending processes to names, or to all if it is empty.
func (r *rollingRestart) selectProcesses(ctx context.Context, names []string) error {
	listed, err := r.admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	if err != nil {
		return err
	}
	gateways, err := r.listGateways(ctx)
	if err != nil {
		return err
	}
	var nodeNames, gatewayNames []string
	for _, node := range listed.Nodes {
		switch node.State {
		case "active":
			nodeNames = append(nodeNames, node.Name)
		case "draining", "drained":
			return fmt.Errorf("node %s has state=%q: finish that first, or run `kalden node undrain %[1]s`", node.Name, node.State)
		}
	}
	for _, gateway := range gateways {
		gatewayNames = append(gatewayNames, gateway.Name)
		// An earlier command may just have restarted it. Its clock may be ahead.
		if startTime := time.Unix(0, min(int64(gateway.StartTime), time.Now().UnixNano())); startTime.After(r.gatewayReadyTime) {
			r.gatewayReadyTime = startTime
		}
	}
	if !r.isSelected {
		names = slices.Concat(nodeNames, gatewayNames)
	}
	for _, name := range names {
		switch {
		case slices.Contains(nodeNames, name):
			r.pendingNodes = append(r.pendingNodes, name)
		case slices.Contains(gatewayNames, name):
			r.pendingGateways = append(r.pendingGateways, name)
		default:
			return fmt.Errorf("name=%q is neither an active node nor a gateway of the cluster", name)
		}
	}
	return r.waitUntil(ctx, min(r.waitTimeout, redundancyTimeout), "enough live processes", func(ctx context.Context) error {
		return errors.Join(r.checkNodeRedundancy(ctx), r.checkGatewayRedundancy(ctx))
	})
}

func (r *rollingRestart) runProgram(ctx context.Context, kind, name string) error {
	doneCount := len(r.restartedNames)
	fmt.Fprintf(standardError, "Restarting %s (%d of %d)\n", name, doneCount+1, doneCount+len(r.pendingNodes)+len(r.pendingGateways))
	process := exec.CommandContext(ctx, r.program, kind, name)
	process.Stdout, process.Stderr = os.Stderr, os.Stderr
	if err := process.Run(); err != nil {
		return fmt.Errorf("run %s: %w", process, err)
	}
	return nil
}

// recordRestart moves name from pendingNames to the restarted ones.
func (r *rollingRestart) recordRestart(pendingNames *[]string, name string) {
	index := slices.Index(*pendingNames, name)
	*pendingNames, r.restartedNames = slices.Delete(*pendingNames, index, index+1), append(r.restartedNames, name)
}

func (r *rollingRestart) waitUntil(ctx context.Context, timeout time.Duration, description string, check func(context.Context) error) error {
	err := wait.PollUntilSuccess(ctx, nodePollInterval, timeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, restartCheckTimeout)
		defer cancel()
		return check(ctx)
	})
	if err != nil {
		return fmt.Errorf("wait up to %s for %s: %w", timeout, description, err)
	}
	return nil
}
