package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/console"
)

func init() { rootCommand.AddCommand(newDevCommand()) }

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster in the foreground",
		Long: "Run a local cluster in the foreground, with one process per node and gateway. A new cluster has\n" +
			"3 nodes and 2 gateways by default; an existing directory is reopened. Ctrl-C stops the processes.",
		Args: cobra.NoArgs,
	}
	layout := addDirectoryFlag(command)
	options := devcluster.Options{OnExit: printProcessExit, ColocatesGateways: true}
	command.Flags().AddFlagSet(newLocalClusterFlags(&options))
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Directory = string(*layout)
		ctx, output := command.Context(), command.OutOrStdout()
		cluster, err := devcluster.Start(ctx, options)
		if ctx.Err() != nil && err != nil {
			return nil
		}
		if err != nil {
			return err
		}
		defer cluster.Stop()
		fmt.Fprintf(output, "Ready: %s.\n", describeLocalCluster(cluster))
		for _, gateway := range cluster.Gateways {
			fmt.Fprintf(output, "  %s  https://%s\n", gateway.Name, gateway.Address)
		}
		fmt.Fprintf(output, "Console: https://%s%s (sign in with the token in cluster.json)\n", cluster.Gateways[0].Address, console.Path)
		fmt.Fprintf(output, "In another terminal:\n  export %s=%q\n  kalden status\nCtrl-C stops the cluster.\n", clusterVariable, cluster.GetClusterFile())
		<-ctx.Done()
		return nil
	}
	return command
}
