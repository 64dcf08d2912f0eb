// Package localcluster implements faults.Cluster for the real processes of a devcluster, with signals,
// files, the Admin service and the command line.
package localcluster

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/faults/instrument"
)

// maxFaultDuration exceeds the default deadline of a call.
const maxFaultDuration = 8 * time.Second

// Options configures a Cluster.
type Options struct {
	Seed uint64
	// OnFault, OnStep and OnFailure are those of faults.Options.
	OnFault, OnStep func(name, description string)
	OnFailure       func(error)
}

// Cluster runs an injector on a loop of its own. Other goroutines may call only the methods that are
// not in faults.Cluster.
type Cluster struct {
	ctx      context.Context
	local    *devcluster.Cluster
	client   *client.Client
	options  faults.Options
	injector *faults.Injector
	loop     *eventloop.Runner
	stopLoop context.CancelFunc

	removedNodes []string
	// status is the latest answer of PollStatus.
	status *kaldenv1.ClusterStatus
	damage damageState
	// commands holds the backup commands that may be running.
	commands           []*devcluster.Process
	mountedDirectories []string
}

// Start returns a cluster whose calls end with ctx. The caller must call Close before it stops local.
func Start(ctx context.Context, local *devcluster.Cluster, connection *client.Client, options Options) *Cluster {
	c := &Cluster{ctx: ctx, local: local, client: connection, loop: eventloop.NewRunner()}
	c.options = faults.Options{
		Loop: c.loop, Random: rand.New(rand.NewPCG(options.Seed, 0)), MaxDuration: maxFaultDuration, Latency: time.Millisecond,
		StartTransfers: func() {}, // The load is continuous.
		OnFault:        options.OnFault, OnStep: options.OnStep, OnFailure: options.OnFailure,
	}
	var capable faults.Cluster = c
	if local.GetFaultsFile() != "" {
		capable = &Instrumented{Cluster: c, nodeFaults: map[string]instrument.NodeFaults{}}
	}
	c.injector = faults.NewInjector(capable, c.options)
	// The loop outlasts ctx, so that Close can undo the faults.
	ctx, c.stopLoop = context.WithCancel(context.WithoutCancel(ctx))
	go c.loop.Run(ctx)
	return c
}

// CallInjector calls body on the loop, and waits for it.
func (c *Cluster) CallInjector(body func(*faults.Injector)) {
	isDone := make(chan struct{})
	c.loop.Post(func() {
		defer close(isDone)
		body(c.injector)
	})
	<-isDone
}

// Close undoes the faults, and stops the backup.
func (c *Cluster) Close() {
	c.CallInjector(func(injector *faults.Injector) {
		injector.EndFaults()
		c.stopBackup()
		c.stopLoop()
	})
}

func (c *Cluster) reportFailure(err error) {
	if err != nil {
		c.options.OnFailure(err)
	}
}

func (c *Cluster) listNames(processes []*devcluster.Process) (names []string) {
	for _, process := range processes {
		if !slices.Contains(c.removedNodes, process.Name) {
			names = append(names, process.Name)
		}
	}
	return names
}

func (c *Cluster) findProcesses(names []string) []*devcluster.Process {
	return slices.DeleteFunc(c.local.ListProcesses(), func(process *devcluster.Process) bool {
		return !slices.Contains(names, process.Name) || slices.Contains(c.removedNodes, process.Name)
	})
}

// ListNodes implements faults.Processes.
func (c *Cluster) ListNodes() []string { return c.listNames(c.local.Nodes) }

// ListGateways implements faults.Processes.
func (c *Cluster) ListGateways() []string { return c.listNames(c.local.Gateways) }

// GetRack implements faults.Processes.
func (c *Cluster) GetRack(process string) string { return c.local.FindProcess(process).Rack }

// IsRunning implements faults.Processes.
func (c *Cluster) IsRunning(process string) bool { return c.local.FindProcess(process).IsRunning() }

// StopProcesses implements faults.Processes.
func (c *Cluster) StopProcesses(mode faults.StopMode, processes ...string) {
	if mode != faults.StopTerminate {
		devcluster.KillProcesses(c.findProcesses(processes))
		return
	}
	for _, process := range c.findProcesses(processes) {
		process.Stop()
	}
}

// StartProcesses implements faults.Processes.
func (c *Cluster) StartProcesses(processes ...string) {
	c.reportFailure(devcluster.StartProcesses(c.findProcesses(processes)))
}

// SetPaused implements faults.Processes.
func (c *Cluster) SetPaused(process string, isPaused bool) {
	if isPaused {
		c.reportFailure(c.local.FindProcess(process).Pause())
	} else {
		c.reportFailure(c.local.FindProcess(process).Resume())
	}
}
