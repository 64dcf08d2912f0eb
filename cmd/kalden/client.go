package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/server/config"
)

const clusterVariable = "KALDEN_CLUSTER"

// newClientCommand gives command the --cluster, --timeout and --json flags, and makes it call run
// with a client of that cluster.
func newClientCommand(command *cobra.Command, run func(command *cobra.Command, args []string, cluster *client.Client) error) *cobra.Command {
	addClusterFlag(command)
	timeout := command.Flags().Duration("timeout", 5*time.Second, "deadline of each call")
	command.RunE = func(command *cobra.Command, args []string) error {
		path, err := getClusterPath(command)
		if err != nil {
			return err
		}
		cluster, err := openClient(path, *timeout)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(command, args, cluster)
	}
	return addJSONFlag(command)
}

func addClusterFlag(command *cobra.Command) {
	command.Flags().String("cluster", os.Getenv(clusterVariable), "cluster file (environment: "+clusterVariable+")")
}

func getClusterPath(command *cobra.Command) (string, error) {
	path := command.Flag("cluster").Value.String()
	if path == "" {
		return "", errors.New("no cluster file: set --cluster or " + clusterVariable)
	}
	return path, nil
}

// loadCluster reads the cluster file that --cluster or KALDEN_CLUSTER names.
func loadCluster(command *cobra.Command) (*config.Cluster, error) {
	path, err := getClusterPath(command)
	if err != nil {
		return nil, err
	}
	return config.LoadCluster(path)
}

func openClient(clusterPath string, timeout time.Duration) (*client.Client, error) {
	options, err := client.LoadOptions(clusterPath)
	if err != nil {
		return nil, err
	}
	options.Timeout = timeout
	return client.New(options)
}
