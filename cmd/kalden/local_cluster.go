package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/pflag"

	"github.com/kalden/kalden/internal/operations/devcluster"
)

// newLocalClusterFlags returns the flags that shape a local cluster. Their defaults are those in options.
func newLocalClusterFlags(options *devcluster.Options) *pflag.FlagSet {
	flags := pflag.NewFlagSet("local cluster", pflag.ContinueOnError)
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of nodes")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.BoolVar(&options.ColocatesGateways, "colocate-gateways", options.ColocatesGateways, "in a new cluster of six or more nodes, count each gateway as beside the node with its number")
	flags.DurationVar((*time.Duration)(&options.Placement.ReplaceAfter), "replace-after", time.Duration(options.Placement.ReplaceAfter),
		"how long a node may be down before its replicas are rebuilt (0: 5m)")
	flags.IntVar(&options.Placement.HotVoterCount, "hot-voters", options.Placement.HotVoterCount, "voters of the ranges that still change, 3 or 6 (0: 6 if the racks hold six nodes, at most two each)")
	flags.Int64Var(&options.MemoryMiB, "memory-mib", options.MemoryMiB, "bound of each node's resident memory (0: fit the machine)")
	flags.IntVar(&options.NodeCPUCount, "node-cpus", 0, "GOMAXPROCS of each node (0: fit the machine)")
	flags.IntVar(&options.GatewayCPUCount, "gateway-cpus", 0, "GOMAXPROCS of each gateway (0: fit the machine)")
	flags.Float64Var(&options.TimeoutScale, "timeout-scale", 0, "factor on all failure-detection intervals (0: fit the machine)")
	flags.IntVar(&options.EvidenceTailCount, "evidence-tails", 0, "number of evidence tails of a new cluster (0: 1)")
	flags.IntVar(&options.RangesPerTable, "ranges", 0, "account ranges, and request ranges, of a new cluster (0: about one per node that holds them)")
	flags.Uint64Var(&options.Archive.PeriodMiB, "archive-period-mib", 0, "size at which a hot range archives its rows (0: 32, or what fits the workload bank)")
	flags.DurationVar((*time.Duration)(&options.Archive.PurgeDelay), "archive-purge-delay", 0, "time for which archived rows stay in the hot range too (0: 10s, or what fits the workload bank)")
	flags.DurationVar(&options.RoundTrip, "round-trip", 0, "delay added to each round trip between processes, clients included")
	flags.DurationVar(&options.RackRoundTrip, "rack-round-trip", 0, "delay added only between nodes and gateways of different racks, which become sites")
	return flags
}

// rejectLocalFlags fails if one of localFlags is set although clusterPath selects a cluster.
func rejectLocalFlags(localFlags *pflag.FlagSet, clusterPath string) (conflict error) {
	localFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			conflict = fmt.Errorf("--%s shapes a local cluster, but --cluster or %s selects %s", flag.Name, clusterVariable, clusterPath)
		}
	})
	return conflict
}

func printProcessExit(_ *devcluster.Process, cause error) {
	fmt.Fprintln(standardError, "kalden:", cause)
}

func describeLocalCluster(cluster *devcluster.Cluster) string {
	resources := cluster.Resources
	description := fmt.Sprintf("%d nodes (%d MiB and %d CPUs each), %d gateways (%d CPUs each), timeout scale %g",
		len(cluster.Nodes), resources.MemoryMiB, resources.NodeCPUCount, len(cluster.Gateways), resources.GatewayCPUCount, resources.TimeoutScale)
	if roundTrip := cluster.GetRoundTrip(); roundTrip > 0 {
		description += ", round trip " + roundTrip.String()
	}
	if roundTrip := cluster.GetRackRoundTrip(); roundTrip > 0 {
		description += ", racks " + roundTrip.String() + " apart"
	}
	return description
}

// runWithTemporaryCluster calls run with a new local cluster, and then stops and deletes it. If run
// fails, the logs are kept.
func runWithTemporaryCluster(ctx context.Context, options devcluster.Options, run func(*devcluster.Cluster) error) error {
	directory, err := os.MkdirTemp("", "kalden-")
	if err != nil {
		return err
	}
	if options.Directory = directory; options.OnExit == nil {
		options.OnExit = printProcessExit
	}
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	err = run(cluster)
	cluster.Stop()
	if err == nil || ctx.Err() != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	for _, node := range cluster.Nodes {
		err = errors.Join(err, node.EraseData())
	}
	err = errors.Join(err, os.RemoveAll(cluster.GetBackupDirectory()))
	return fmt.Errorf("%w\nthe logs are in %s", err, directory)
}
