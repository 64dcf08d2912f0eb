package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/rollingrestart"
)

// defaultGatewayPause exceeds the time for which nginx avoids a server after a failure: its
// fail_timeout of 10 s, which it compares in whole seconds.
const defaultGatewayPause = 12 * time.Second

func init() {
	var program string
	var options rollingrestart.Options
	command := &cobra.Command{
		Use:   "rolling-restart --command PROGRAM [NAME...]",
		Short: "Restart nodes and gateways in turn, without a failed transfer",
		Long: "Restart the named processes, or all running nodes and then all running gateways.\n" +
			"`PROGRAM node NAME` or `PROGRAM gateway NAME` must end the process and start it again.\n" +
			"It runs concurrently for nodes of one rack that have no range in common.",
	}
	command.Flags().StringVar(&program, "command", "", "the `PROGRAM` that restarts one process")
	command.Flags().IntVar(&options.BatchSize, "batch-size", 0, "maximum number of nodes that restart concurrently (default: a tenth of the cluster's nodes, rounded up)")
	command.Flags().DurationVar(&options.WaitTimeout, "wait", 10*time.Minute, "limit of each wait for the cluster; the progress of a repair renews it")
	command.Flags().DurationVar(&options.GatewayPause, "gateway-pause", defaultGatewayPause, "time that a load balancer gets to use a restarted gateway again, before the next one stops")
	cobra.CheckErr(command.MarkFlagRequired("command"))
	rootCommand.AddCommand(newClientCommand(command, func(command *cobra.Command, names []string, cluster *client.Client) error {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("command=%q: %w", program, err)
		}
		options.Admin, options.Names, options.Progress = cluster.Admin, names, standardError
		options.RestartProcess = func(ctx context.Context, kind, name string) error { return runRestartProgram(ctx, program, kind, name) }
		result, err := rollingrestart.RestartProcesses(command.Context(), options)
		if err != nil {
			return err
		}
		return printResult(command, result, func(output io.Writer) {
			fmt.Fprintf(output, "Restarted %d processes.\n", len(result.RestartedNames))
			if len(result.SkippedNames) > 0 {
				fmt.Fprintf(output, "Skipped, because they are down: %s\n", joinNames(result.SkippedNames))
			}
		})
	}))
}

func runRestartProgram(ctx context.Context, program, kind, name string) error {
	process := exec.CommandContext(ctx, program, kind, name)
	process.Stdout, process.Stderr = os.Stderr, os.Stderr
	if err := process.Run(); err != nil {
		return fmt.Errorf("run %s: %w", process, err)
	}
	return nil
}
