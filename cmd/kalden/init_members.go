package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// memberEditor changes the members of a directory and of its cluster.
type memberEditor struct {
	command  *cobra.Command
	layout   provision.Layout
	topology provision.Topology
	// cluster is nil if it did not answer. nodes is then empty.
	cluster *directoryCluster
	nodes   map[string]*kaldenv1.NodeInfo
}

func newMemberCommand(command *cobra.Command, run func(ctx context.Context, editor *memberEditor, args []string) error) *cobra.Command {
	layout := addDirectoryFlag(command)
	addDirectoryClusterFlags(command)
	command.RunE = func(command *cobra.Command, args []string) (err error) {
		editor := &memberEditor{command: command, layout: *layout}
		if editor.topology, err = layout.ReadTopology(); err != nil {
			return err
		}
		defer func() { editor.cluster.closeClient() }()
		return run(command.Context(), editor, args)
	}
	return addJSONFlag(command)
}

// connectCluster passes isOptional to openDirectoryCluster.
func (e *memberEditor) connectCluster(ctx context.Context, isOptional bool) (err error) {
	if e.cluster, err = openDirectoryCluster(e.command, e.layout, isOptional); e.cluster != nil {
		e.nodes, err = e.cluster.listNodes(ctx)
	}
	return err
}

func newInitAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add", Short: "Create the directories of further nodes and gateways", Args: cobra.NoArgs,
		Long: "Create the directories of further nodes and gateways. Each inherits the hosts and the pattern of\n" +
			"further addresses that the existing ones share. A node may take the name or address of a decommissioned one.",
	}
	var added provision.Topology
	addMemberFlags(command, &added)
	topologyFile := command.Flags().String("topology", "", "JSON `FILE` with only the further nodes and gateways, instead of the flags")
	command.MarkFlagsOneRequired("node", "gateway", "topology")
	command.MarkFlagsMutuallyExclusive("topology", "node")
	command.MarkFlagsMutuallyExclusive("topology", "gateway")
	return newMemberCommand(addUncheckedFlag(command), func(ctx context.Context, editor *memberEditor, _ []string) error {
		if *topologyFile != "" {
			if err := config.ReadJSON(*topologyFile, &added); err != nil {
				return err
			}
			if len(added.Nodes)+len(added.Gateways) == 0 || !reflect.DeepEqual(added, provision.Topology{Version: added.Version, Nodes: added.Nodes, Gateways: added.Gateways}) {
				return fmt.Errorf("topology=%q must have nodes or gateways, and no other field but version", *topologyFile)
			}
		}
		return editor.addMembers(ctx, added)
	})
}

func (e *memberEditor) addMembers(ctx context.Context, added provision.Topology) error {
	// A further gateway cannot harm the cluster, which may have no other one that answers.
	if err := e.connectCluster(ctx, len(added.Nodes) == 0); err != nil {
		return err
	}
	change := provision.MemberChange{Nodes: added.Nodes, Gateways: added.Gateways}
	remaining := e.topology
	remaining.Nodes = nil
	for _, member := range e.topology.Nodes {
		node := e.nodes[member.Name]
		isReused := slices.ContainsFunc(slices.Concat(added.Nodes, added.Gateways), func(other provision.Member) bool {
			return other.Name == member.Name || other.Address == member.Address
		})
		if isReused && node.GetState() == "decommissioned" {
			change.RemovedNames = append(change.RemovedNames, member.Name)
		} else {
			remaining.Nodes = append(remaining.Nodes, member)
		}
	}
	remaining.InheritFields(change.Nodes, change.Gateways)
	if _, err := e.topology.ApplyChange(change); err != nil {
		return fmt.Errorf("%w\n`kalden init replace` renews a process under its name, and `kalden init remove` frees its name and address", err)
	}
	for _, node := range change.Nodes {
		if node.MonitoringAddress == "" && slices.ContainsFunc(remaining.Nodes, func(other provision.Member) bool { return other.MonitoringAddress != "" }) {
			fmt.Fprintf(standardError, "Warning: %s has no monitoring_address, because those of the other nodes share no pattern that fits it. Set it in its config.json.\n", node.Name)
		}
	}
	return e.createMembers(ctx, change)
}

// createMembers applies change, and prints the directories to copy.
func (e *memberEditor) createMembers(ctx context.Context, change provision.MemberChange) error {
	if _, err := e.topology.ApplyChange(change); err != nil {
		return err
	}
	if err := e.requireFreeAddresses(ctx, slices.Concat(change.Nodes, change.Gateways)); err != nil {
		return err
	}
	for _, gateway := range change.Gateways {
		if slices.Contains(change.RemovedNames, gateway.Name) && e.isGateway(gateway.Name) && e.cluster != nil {
			if err := e.refuseGateway(ctx, gateway.Name, true); err != nil {
				return err
			}
		}
	}
	// The files come first: the name of a node that is active again could not be added a second time.
	if err := e.changeDirectory(change); err != nil {
		return err
	}
	for _, member := range change.Nodes {
		// A name keeps its state in placement, so the new node would otherwise stay empty.
		if node, isRegistered := e.nodes[member.Name]; isRegistered && node.State != "active" {
			if _, err := e.cluster.Admin.UndrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: []string{member.Name}}); err != nil {
				return fmt.Errorf("the directories are written, but %s is still %s, so run `kalden node undrain` for each new node: %w", node.Name, node.State, err)
			}
		}
	}
	return printMembers(e.command, e.layout, provision.Topology{Nodes: change.Nodes, Gateways: change.Gateways})
}

func (e *memberEditor) isGateway(name string) bool {
	return slices.ContainsFunc(e.topology.Gateways, func(gateway provision.Member) bool { return gateway.Name == name })
}

// refuseGateway makes the nodes refuse every server that the directory has so far created for the gateway of name.
func (e *memberEditor) refuseGateway(ctx context.Context, name string, isReplaced bool) error {
	return e.layout.Update(func(directory *provision.Directory) error {
		generation, err := directory.RaiseServerGeneration()
		if err == nil {
			_, err = e.cluster.Admin.RemoveGateway(ctx, &kaldenv1.RemoveGatewayRequest{Name: name, MinServerGeneration: generation, IsReplaced: isReplaced})
		}
		return err
	})
}

// requireFreeAddresses fails while a node with the name or address of one of members runs, as a decommissioned one may.
func (e *memberEditor) requireFreeAddresses(ctx context.Context, members []provision.Member) error {
	if e.cluster == nil {
		return nil
	}
	return wait.PollUntilSuccess(ctx, nodePollInterval, e.cluster.timeout, func() error {
		nodes, err := e.cluster.listNodes(ctx)
		for _, node := range nodes {
			if node.IsLive && slices.ContainsFunc(members, func(member provision.Member) bool { return member.Name == node.Name || member.Address == node.Address }) {
				return fmt.Errorf("node %s at address=%q is %s, and still running: stop it first", node.Name, node.Address, node.State)
			}
		}
		return err
	})
}

func (e *memberEditor) changeDirectory(change provision.MemberChange) error {
	change.Seeds = e.cluster.getSeeds()
	return e.layout.Update(func(directory *provision.Directory) error { return directory.ChangeMembers(change) })
}

func (e *memberEditor) requireStopped(ctx context.Context, format string, names ...string) error {
	return e.cluster.requireNoProcess(ctx, format, func(process *kaldenv1.ProcessInfo) bool {
		return process.IsLive && slices.Contains(names, process.Name)
	})
}

func newInitReplaceCommand() *cobra.Command {
	command := &cobra.Command{Use: "replace NAME", Short: "Create a new directory for a node or gateway whose server is lost", Args: cobra.ExactArgs(1)}
	address := command.Flags().String("address", "", "`HOST:PORT` of the new server (default: that of the lost one)")
	return newMemberCommand(addUncheckedFlag(command), func(ctx context.Context, editor *memberEditor, args []string) error {
		return editor.replaceMember(ctx, args[0], *address)
	})
}

func (e *memberEditor) replaceMember(ctx context.Context, name, address string) error {
	member, isMember := e.topology.FindMember(name)
	if !isMember {
		return fmt.Errorf("name=%q is neither a node nor a gateway of directory=%q", name, e.layout)
	}
	if err := e.connectCluster(ctx, false); err != nil {
		return err
	}
	if e.cluster != nil {
		if err := e.requireStopped(ctx, "%s is running: stop it first or, to keep all copies of the data, add the new process and then remove this one", name); err != nil {
			return err
		}
	}
	if _, isRegistered := e.nodes[name]; isRegistered {
		verdict, err := e.cluster.Admin.DrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: []string{name}, DryRun: true})
		if err != nil {
			return err
		}
		if verdict.Refusal != "" {
			return fmt.Errorf("the data of %s is still needed: %s", name, verdict.Refusal)
		}
	}
	change, moved := provision.MemberChange{RemovedNames: []string{name}}, member.MoveTo(cmp.Or(address, member.Address))
	if e.isGateway(name) {
		change.Gateways = append(change.Gateways, moved)
	} else {
		change.Nodes = append(change.Nodes, moved)
	}
	if len(change.Nodes) > 0 {
		var err error
		if change.KeepsData, err = e.needsFirstStore(ctx, member, moved.Address); err != nil {
			return err
		}
	}
	return e.createMembers(ctx, change)
}

func newInitRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME...", Short: "Decommission nodes and forget stopped gateways, in the cluster and in the directory", Args: cobra.MinimumNArgs(1)}
	return newMemberCommand(command, func(ctx context.Context, editor *memberEditor, names []string) error {
		return editor.removeMembers(ctx, names)
	})
}

func (e *memberEditor) removeMembers(ctx context.Context, names []string) error {
	change := provision.MemberChange{RemovedNames: names}
	if _, err := e.topology.ApplyChange(change); err != nil {
		return err
	}
	if err := e.connectCluster(ctx, false); err != nil {
		return err
	}
	nodeNames, gatewayNames, err := e.classifyNames(names)
	if err != nil {
		return err
	}
	if err := e.requireStopped(ctx, "stop these gateways first, after their clients have left them: %s", gatewayNames...); err != nil {
		return err
	}
	// The removal of a gateway is permanent, so a refused decommissioning must precede it, unless the seeds of these gateways are the only reason.
	if len(nodeNames) > 0 && len(gatewayNames) > 0 {
		_, err := e.cluster.Admin.DecommissionNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: nodeNames})
		if err != nil && !namesOnlyProcesses(err.Error(), gatewayNames) {
			return err
		}
	}
	for _, name := range gatewayNames {
		if err := e.refuseGateway(ctx, name, false); err != nil {
			return err
		}
	}
	if len(nodeNames) > 0 {
		if err := e.decommissionNodes(ctx, nodeNames); err != nil {
			return err
		}
	}
	if err := e.changeDirectory(change); err != nil {
		return err
	}
	return printResult(e.command, map[string][]string{"removed": names}, func(output io.Writer) {
		fmt.Fprintf(output, "Removed %s. Their servers can be switched off.\n", joinNames(names))
	})
}

var refusalListPattern = regexp.MustCompile(`(\d+) processes, among them \[(.*?)]`)

// namesOnlyProcesses reports whether a refusal lists all the processes that it counts, and each is one of names.
func namesOnlyProcesses(refusal string, names []string) bool {
	match := refusalListPattern.FindStringSubmatch(refusal)
	if match == nil {
		return false
	}
	listed := strings.Fields(match[2])
	return match[1] == fmt.Sprint(len(listed)) && !slices.ContainsFunc(listed, func(name string) bool { return !slices.Contains(names, name) })
}

// classifyNames returns those of names that the cluster must remove.
func (e *memberEditor) classifyNames(names []string) (nodeNames, gatewayNames []string, err error) {
	for _, name := range names {
		member, isMember := e.topology.FindMember(name)
		switch {
		case slices.ContainsFunc(e.cluster.listed.Processes, func(process *kaldenv1.ProcessInfo) bool { return process.Name == name && process.Kind == "gateway" }):
			gatewayNames = append(gatewayNames, name)
		case e.isGateway(name):
			gatewayNames = append(gatewayNames, name) // It has never started, or an earlier attempt has removed it.
		case e.nodes[name] != nil:
			nodeNames = append(nodeNames, name)
		case !isMember:
			return nil, nil, fmt.Errorf("name=%q is neither a node nor a gateway of the cluster or of directory=%q", name, e.layout)
		case e.isUnstarted(member):
			return nil, nil, fmt.Errorf("node %s has never started, but ranges have replicas at its address=%q: start its original directory once at that address, on any server, and then remove it",
				name, member.Address)
		}
	}
	return nodeNames, gatewayNames, nil
}

func (e *memberEditor) decommissionNodes(ctx context.Context, names []string) error {
	_, err := e.cluster.Admin.DecommissionNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: names})
	if err != nil {
		return err
	}
	if _, err = waitForNodes(ctx, e.cluster.Client, names, decommissioning); err != nil {
		return fmt.Errorf("wait for the decommission, which continues in the cluster; repeat this command to finish: %w", err)
	}
	// The seeds may have moved.
	e.cluster.listed, err = e.cluster.Admin.ListProcesses(ctx, &kaldenv1.ListProcessesRequest{})
	return err
}
