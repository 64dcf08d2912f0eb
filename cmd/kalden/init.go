package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

func init() {
	initCommand := newInitCommand()
	initCommand.AddCommand(newInitAddCommand(), newInitReplaceCommand(), newInitRemoveCommand())
	rootCommand.AddCommand(initCommand)
}

// addDirectoryFlag adds the required --directory flag of the commands that work on a cluster's files.
func addDirectoryFlag(command *cobra.Command) *provision.Layout {
	layout := new(provision.Layout)
	command.Flags().StringVar((*string)(layout), "directory", "", "directory of the cluster's keys and configuration")
	cobra.CheckErr(command.MarkFlagRequired("directory"))
	return layout
}

// addMemberFlags adds --node and --gateway, which append to topology.
func addMemberFlags(command *cobra.Command, topology *provision.Topology) {
	command.Flags().Func("node", "a node as `NAME,RACK,HOST:PORT` (repeatable)", func(value string) error {
		fields := strings.Split(value, ",")
		if len(fields) != 3 {
			return errors.New("expected NAME,RACK,HOST:PORT")
		}
		topology.Nodes = append(topology.Nodes, provision.Member{Name: fields[0], Rack: fields[1], Address: fields[2]})
		return nil
	})
	command.Flags().Func("gateway", "a gateway as `NAME,HOST:PORT[,NODE]`, where NODE shares its machine (repeatable)", func(value string) error {
		fields := strings.Split(value, ",")
		if len(fields) < 2 || len(fields) > 3 || len(fields) == 3 && fields[2] == "" {
			return errors.New("expected NAME,HOST:PORT or NAME,HOST:PORT,NODE")
		}
		gateway := provision.Member{Name: fields[0], Address: fields[1]}
		if len(fields) == 3 {
			gateway.Node = fields[2]
		}
		topology.Gateways = append(topology.Gateways, gateway)
		return nil
	})
}

// addTopologyFlags adds the flags that describe a new cluster, and returns the function that reads them.
func addTopologyFlags(command *cobra.Command) func() (provision.Topology, error) {
	var topology provision.Topology
	addMemberFlags(command, &topology)
	flags := command.Flags()
	flags.Int64Var(&topology.Settings.MemoryMiB, "memory-mib", provision.DefaultMemoryMiB, "bound of each node's resident memory; below 512, overload can exceed it")
	flags.Float64Var(&topology.Settings.TimeoutScale, "timeout-scale", 1, "factor on all failure-detection intervals")
	flags.IntVar(&topology.EvidenceTailCount, "evidence-tails", 1, "initial number of evidence tails")
	topologyFile := flags.String("topology", "", "JSON `FILE` with the nodes, gateways and settings, instead of the flags")
	for _, name := range []string{"node", "gateway", "memory-mib", "timeout-scale", "evidence-tails"} {
		command.MarkFlagsMutuallyExclusive("topology", name)
	}
	return func() (provision.Topology, error) {
		var err error
		if *topologyFile != "" {
			err = config.ReadJSON(*topologyFile, &topology)
		}
		return topology, err
	}
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create the certificates, keys and configuration of a new cluster",
		Example: `  kalden init --directory bank --node node-1,a,10.0.1.1:7400 --node node-2,b,10.0.2.1:7400 \
    --node node-3,c,10.0.3.1:7400 --gateway gateway-1,10.0.1.2:7401`,
		Args: cobra.NoArgs,
	}
	layout := addDirectoryFlag(command)
	readTopology := addTopologyFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		topology, err := readTopology()
		if err != nil {
			return err
		}
		if err := layout.Create(topology); err != nil {
			return err
		}
		return printMembers(command, *layout, topology)
	}
	return addJSONFlag(command)
}

type memberProcess struct {
	Name      string `json:"name"`
	Role      string `json:"role"`
	Address   string `json:"address"`
	Directory string `json:"directory"`
}

// memberSummary lists the directories that a command has created.
type memberSummary struct {
	Processes   []memberProcess `json:"processes"`
	ClusterFile string          `json:"cluster_file"`
}

func summarizeMembers(layout provision.Layout, topology provision.Topology) memberSummary {
	var summary memberSummary
	if _, err := layout.ReadGrant(provision.AdminCredential); err == nil {
		summary.ClusterFile = layout.GetClusterFile(provision.AdminCredential)
	}
	for _, member := range topology.Nodes {
		summary.Processes = append(summary.Processes, memberProcess{member.Name, "node", member.Address, layout.GetNodeDirectory(member.Name)})
	}
	for _, member := range topology.Gateways {
		summary.Processes = append(summary.Processes, memberProcess{member.Name, "gateway", member.Address, layout.GetGatewayDirectory(member.Name)})
	}
	return summary
}

func (s memberSummary) printText(output io.Writer) {
	fmt.Fprintln(output, "NAME\tADDRESS\tCOPY TO ITS SERVER\tRUN IN THE COPY")
	for _, process := range s.Processes {
		fmt.Fprintf(output, "%s\t%s\t%s\tkalden %s --config config.json\n", process.Name, process.Address, process.Directory, process.Role)
	}
	fmt.Fprintf(output, "\nCluster file with every role: %s\nKeep the operator directory off the servers, and back it up.\n", cmp.Or(s.ClusterFile, "none"))
}

func printMembers(command *cobra.Command, layout provision.Layout, topology provision.Topology) error {
	summary := summarizeMembers(layout, topology)
	return printResult(command, summary, summary.printText)
}
