// Package devcluster runs a cluster on one machine, with one process per node and gateway. It is
// behind `kalden dev`, and tests, fault injection and benchmarks use it directly.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// Sizes of a new cluster whose Options have none.
const (
	DefaultNodeCount    = 3
	DefaultGatewayCount = 2
)

// minColocatedNodeCount is the size from which a cluster has six voters.
const minColocatedNodeCount = 6

var racks = []string{"a", "b", "c"}

// Options configures a Cluster. A zero field selects its default, or when a directory is reopened,
// what the cluster has.
type Options struct {
	// Directory holds all files. It is created, or reopened if it holds a cluster.
	Directory string
	// Binary is the kalden executable. Default: the running one.
	Binary string
	// A reopened cluster grows to NodeCount and GatewayCount. It never shrinks.
	NodeCount, GatewayCount int
	// Resources defaults to what fits the machine, also on reopening.
	Resources
	Placement config.Placement
	Archive   config.Archive
	// EvidenceTailCount and RangesPerTable apply when the cluster is created.
	EvidenceTailCount, RangesPerTable int
	// ColocatesGateways makes each gateway name the node with its number, in a new cluster of at least minColocatedNodeCount
	// nodes. A reopened cluster keeps its layout, and extends it to added gateways.
	ColocatesGateways bool
	// IsPinningDisabled is that of config.Process.
	IsPinningDisabled bool
	// RoundTrip is added to the round trip of every connection to a node or gateway. A reopened cluster
	// accepts one only if it was created with one.
	RoundTrip time.Duration
	// RackRoundTrip adds to that between nodes and gateways of different racks, which makes the racks sites: gateways
	// get racks too, and the racks are preferred in the order of their names.
	RackRoundTrip time.Duration
	// IsInstrumented runs the relay, also without a RoundTrip, and makes it and the nodes follow GetFaultsFile.
	IsInstrumented bool
	// OnExit, if set, is called from any goroutine when a process ends other than by Kill or Stop.
	OnExit func(process *Process, cause error)
}

// Cluster is a running local cluster. Its methods must not be called concurrently, unlike those of
// its processes.
type Cluster struct {
	Nodes, Gateways []*Process
	// Resources are the settings in use.
	Resources Resources

	options Options
	layout  provision.Layout
	ports   portReservations

	isRelayed bool
	relays    []*Process
	// backups has the process of StartBackup, if any.
	backups []*Process
}

// Start creates or reopens a cluster, starts its processes, waits until it accepts transfers and
// writes its cluster file. The caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options}
	if err := c.startCluster(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) startCluster(ctx context.Context) error {
	if c.options.Directory == "" {
		return errors.New("directory is required")
	}
	directory, err := filepath.Abs(c.options.Directory)
	if err != nil {
		return err
	}
	c.layout = provision.Layout(directory)
	if c.options.Binary == "" {
		c.options.Binary, err = os.Executable()
	} else {
		c.options.Binary, err = filepath.Abs(c.options.Binary)
	}
	if err != nil {
		return fmt.Errorf("locate the kalden executable: %w", err)
	}
	isNew, err := c.prepareDirectory(ctx)
	if err != nil {
		return err
	}
	// The file's presence means that the cluster is ready, so that of an earlier run must go.
	if err := os.RemoveAll(c.GetClusterFile()); err != nil {
		return err
	}
	if err := errors.Join(c.startRelays(), c.startInOrder(ctx)); err != nil {
		return err
	}
	wait := c.WaitUntilReady // A node of an older cluster may be decommissioned or under repair.
	if isNew {
		wait = c.WaitUntilHealthy
	}
	if err := wait(ctx); err != nil {
		return err
	}
	return c.WriteClusterFile()
}

// prepareDirectory writes or updates the configuration, and reserves the ports.
func (c *Cluster) prepareDirectory(ctx context.Context) (isNew bool, err error) {
	topology, err := c.layout.ReadTopology()
	if isNew = errors.Is(err, fs.ErrNotExist); err != nil && !isNew {
		return false, err
	}
	if err := c.resolveOptions(topology); err != nil {
		return false, err
	}
	for _, member := range slices.Concat(topology.Nodes, topology.Gateways) {
		if err := c.ports.reclaimAddresses(ctx, member.Address, member.ListenAddress, member.GRPCListenAddress, member.MonitoringAddress); err != nil {
			return false, fmt.Errorf("reopen directory=%q: %s may still be running: %w", c.layout, member.Name, err)
		}
	}
	c.addProcesses(topology.Nodes, topology.Gateways)
	nodes, gateways, err := c.planMembers(c.options.NodeCount, c.options.GatewayCount)
	if err != nil {
		return false, err
	}
	settings := provision.Settings{
		MemoryMiB: c.Resources.MemoryMiB, NodeCPUCount: c.Resources.NodeCPUCount, GatewayCPUCount: c.Resources.GatewayCPUCount,
		TimeoutScale: c.Resources.TimeoutScale, Placement: c.resolvePlacement(topology.Settings.Placement),
		Archive: cmp.Or(c.options.Archive, topology.Settings.Archive), IsPinningDisabled: c.options.IsPinningDisabled || topology.Settings.IsPinningDisabled,
	}
	if isNew {
		err = c.layout.Create(provision.Topology{
			Nodes: nodes, Gateways: gateways, Settings: settings,
			EvidenceTailCount: c.options.EvidenceTailCount, RangesPerTable: c.options.RangesPerTable,
		})
	} else {
		err = c.layout.Update(func(directory *provision.Directory) error {
			if err := directory.ApplySettings(settings); err != nil {
				return err
			}
			// An earlier release has created the credential with fewer roles.
			if _, err := c.layout.ReadGrant(provision.AdminCredential); err == nil {
				if err := directory.GrantRoles(provision.AdminCredential, config.AllRoles); err != nil {
					return err
				}
			}
			return directory.AddMembers(nodes, gateways)
		})
	}
	c.addProcesses(nodes, gateways)
	return isNew, err
}

// resolvePlacement returns the settings of the options, or else the existing ones.
func (c *Cluster) resolvePlacement(existing config.Placement) config.Placement {
	settings := c.options.Placement
	if reflect.ValueOf(settings).IsZero() {
		settings = existing
	}
	if settings.PreferredRacks == nil {
		settings.PreferredRacks = existing.PreferredRacks
	}
	if settings.PreferredRacks == nil && c.options.RackRoundTrip > 0 {
		settings.PreferredRacks = racks[:min(len(racks), c.options.NodeCount)]
	}
	return settings
}

// resolveOptions applies the defaults. existing is empty for a new cluster.
func (c *Cluster) resolveOptions(existing provision.Topology) error {
	options := &c.options
	options.NodeCount = cmp.Or(options.NodeCount, len(existing.Nodes), DefaultNodeCount)
	options.GatewayCount = cmp.Or(options.GatewayCount, len(existing.Gateways), DefaultGatewayCount)
	if options.NodeCount < 1 || options.GatewayCount < 1 {
		return fmt.Errorf("nodes=%d and gateways=%d must be positive", options.NodeCount, options.GatewayCount)
	}
	if tailCount := cmp.Or(existing.EvidenceTailCount, 1); len(existing.Nodes) > 0 && cmp.Or(options.EvidenceTailCount, tailCount) != tailCount {
		return fmt.Errorf("evidence tails=%d: directory=%q was created with %d; use `kalden evidence set-tails`", options.EvidenceTailCount, c.layout, tailCount)
	}
	options.NodeCount, options.GatewayCount = max(options.NodeCount, len(existing.Nodes)), max(options.GatewayCount, len(existing.Gateways))
	options.ColocatesGateways = options.ColocatesGateways && len(existing.Nodes) == 0 && options.NodeCount >= minColocatedNodeCount ||
		slices.ContainsFunc(existing.Gateways, func(gateway provision.Member) bool { return gateway.Node != "" })
	if err := c.resolveRelay(existing); err != nil {
		return err
	}
	machineBytes, err := getMachineMemory()
	if err != nil {
		return fmt.Errorf("read the machine's memory size: %w", err)
	}
	c.Resources, err = planResources(*options, runtime.GOMAXPROCS(0), machineBytes>>20)
	return err
}

// planMembers names and addresses the members that bring the cluster to nodeCount and gatewayCount.
func (c *Cluster) planMembers(nodeCount, gatewayCount int) (nodes, gateways []provision.Member, err error) {
	for index := len(c.Nodes); index < nodeCount && err == nil; index++ {
		member := provision.Member{Name: fmt.Sprint("node-", index+1), Rack: racks[index%len(racks)]}
		if err = c.assignAddresses(&member); err == nil {
			member.MonitoringAddress, err = c.ports.reserveFreeAddress()
		}
		nodes = append(nodes, member)
	}
	for index := len(c.Gateways); index < gatewayCount && err == nil; index++ {
		member := provision.Member{Name: fmt.Sprint("gateway-", index+1)}
		if c.options.RackRoundTrip > 0 {
			member.Rack = racks[index%len(racks)]
		}
		if c.options.ColocatesGateways && index < nodeCount {
			member.Node = fmt.Sprint("node-", index+1)
		}
		if err = c.assignAddresses(&member); err == nil {
			member.GRPCListenAddress, err = c.ports.reserveFreeAddress()
		}
		gateways = append(gateways, member)
	}
	return nodes, gateways, err
}

func (c *Cluster) assignAddresses(member *provision.Member) (err error) {
	if member.Address, err = c.ports.reserveFreeAddress(); err == nil && c.isRelayed {
		member.ListenAddress, err = c.ports.reserveFreeAddress()
	}
	return err
}

func (c *Cluster) addProcesses(nodes, gateways []provision.Member) {
	c.addRelay(slices.Concat(nodes, gateways))
	for _, member := range nodes {
		directory := c.layout.GetNodeDirectory(member.Name)
		process := c.newProcess("node", member, directory)
		process.DataDirectory = provision.GetDataDirectory(directory)
		if c.options.IsInstrumented {
			process.Command = []string{c.options.Binary, "instrumented-node", "--config", provision.GetConfigFile(directory), "--faults-file", c.GetFaultsFile()}
		}
		c.Nodes = append(c.Nodes, process)
	}
	for _, member := range gateways {
		c.Gateways = append(c.Gateways, c.newProcess("gateway", member, c.layout.GetGatewayDirectory(member.Name)))
	}
}

func (c *Cluster) newProcess(subcommand string, member provision.Member, directory string) *Process {
	return &Process{
		Name: member.Name, Rack: member.Rack, Address: member.Address, MonitoringAddress: member.MonitoringAddress,
		Command: []string{c.options.Binary, subcommand, "--config", provision.GetConfigFile(directory)},
		LogFile: filepath.Join(directory, subcommand+".log"),
		onExit:  c.options.OnExit, timerSlack: c.GetTimeout(timerSlackPerScale) - timerSlackPerScale,
	}
}

// AddNode creates and starts a node with an empty disk, in the next rack.
func (c *Cluster) AddNode() (*Process, error) {
	nodes, _, err := c.planMembers(len(c.Nodes)+1, 0)
	if err != nil {
		return nil, err
	}
	if err := c.layout.Update(func(directory *provision.Directory) error { return directory.AddMembers(nodes, nil) }); err != nil {
		return nil, err
	}
	c.addProcesses(nodes, nil)
	node := c.Nodes[len(c.Nodes)-1]
	if err := errors.Join(c.startRelays(), node.Start()); err != nil {
		return nil, err
	}
	return node, c.WriteClusterFile()
}

// ListProcesses returns the nodes and then the gateways.
func (c *Cluster) ListProcesses() []*Process { return slices.Concat(c.Nodes, c.Gateways) }

// FindProcess returns the node or gateway with name, or nil.
func (c *Cluster) FindProcess(name string) *Process {
	for _, process := range c.ListProcesses() {
		if process.Name == name {
			return process
		}
	}
	return nil
}

// StartProcesses starts processes in parallel.
func StartProcesses(processes []*Process) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, process := range processes {
		group.Go(process.Start)
	}
	return group.Wait()
}

// KillProcesses kills processes at the same time, and waits for them to exit.
func KillProcesses(processes []*Process) { forEachProcess(processes, (*Process).Kill) }

func forEachProcess(processes []*Process, visit func(*Process)) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() { visit(process) })
	}
	group.Wait()
}

// Stop stops the processes that this Cluster started, gateways first. The files stay.
func (c *Cluster) Stop() {
	forEachProcess(c.backups, (*Process).Stop)
	forEachProcess(c.Gateways, (*Process).Stop)
	forEachProcess(c.Nodes, (*Process).Stop)
	forEachProcess(c.relays, (*Process).Stop)
	c.ports.releaseAll()
}

// GetLayout returns the directory of the cluster.
func (c *Cluster) GetLayout() provision.Layout { return c.layout }

// GetClusterFile returns the path of cluster.json.
func (c *Cluster) GetClusterFile() string { return filepath.Join(string(c.layout), "cluster.json") }

// describeCluster returns the content of cluster.json.
func (c *Cluster) describeCluster() (*config.Cluster, error) {
	file, err := config.LoadCluster(c.layout.GetClusterFile(provision.AdminCredential))
	if err != nil {
		return nil, err
	}
	file.EvidenceRootKeyFile, file.Gateways = c.layout.GetRootKeyFile(), nil
	describe := func(process *Process) config.LocalProcess {
		return config.LocalProcess{PID: process.GetPID(), Command: process.Command, LogFile: process.LogFile}
	}
	for _, gateway := range c.Gateways {
		file.Gateways = append(file.Gateways, config.ClusterGateway{Name: gateway.Name, URL: "https://" + gateway.Address, LocalProcess: describe(gateway)})
	}
	for _, node := range c.Nodes {
		file.Nodes = append(file.Nodes, config.ClusterNode{
			Name: node.Name, Rack: node.Rack, Address: node.Address, DataDirectory: node.DataDirectory,
			MonitoringAddress: node.MonitoringAddress, LocalProcess: describe(node),
		})
	}
	return file, nil
}

// WriteClusterFile atomically writes cluster.json, with the current process IDs.
func (c *Cluster) WriteClusterFile() error {
	file, err := c.describeCluster()
	if err != nil {
		return err
	}
	return config.WriteJSON(c.GetClusterFile(), file, config.SecretMode)
}

// GetTimeout scales duration as the processes scale theirs.
func (c *Cluster) GetTimeout(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * max(c.Resources.TimeoutScale, 1))
}
