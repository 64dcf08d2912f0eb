// Package simbench measures the production code on simulated machines: the latency of each kind of
// call, and the frames, Raft entries and syncs that a transfer costs. A result depends only on the options.
package simbench

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/simworld"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	nodeMemoryBytes = 256 << 20
	stageTimeout    = time.Minute
	// sendInterval is the resolution of the load generator's timer.
	sendInterval         = time.Millisecond
	preparationBatchSize = 5000
)

// Options shapes a Bench.
type Options struct {
	Hardware
	// MemoryBytes is that of each node. Zero selects nodeMemoryBytes.
	MemoryBytes             int64
	Seed                    uint64
	NodeCount, GatewayCount int
	// ColocatesGateways runs each gateway on the machine of the node with its index, and sends each call to the one beside its leader.
	ColocatesGateways bool
	// MachineCount, a multiple of 3, is the number of machines that the nodes share. Zero gives each its own.
	MachineCount int
	Bootstrap    placement.BootstrapOptions
	Placement    placement.Settings
	Archive      archive.Settings
	// KeyIndexBytes is that of node.Options.
	KeyIndexBytes int64
	// MaxTailRate is that of core.Options.
	MaxTailRate int
	// TailShrinkAfter is that of core.Options.
	TailShrinkAfter time.Duration
	// OmitsCohorts and OmitsIndexer are those of simulation.ClusterOptions.
	OmitsCohorts, OmitsIndexer bool
	// Workload defaults to mixed, and AccountCount to 10,000.
	Workload     string
	AccountCount int
	// Logger, if set, receives the logs of all processes.
	Logger *slog.Logger
}

// Bench is a simulated cluster with funded accounts.
type Bench struct {
	*simulation.Cluster
	network *network
	client  *client
	driver  *workload.Driver
}

// Start creates a cluster, and opens and funds its accounts. The caller must call Close.
func Start(options Options) (*Bench, error) {
	world := simworld.New(options.Seed)
	b := &Bench{network: newNetwork(world, options.Hardware)}
	b.client = &client{network: b.network}
	var err error
	traffic := workload.Options{Workload: cmp.Or(options.Workload, "mixed"), IsAmountsOnly: true, AccountCount: cmp.Or(options.AccountCount, 10_000)}
	if b.driver, err = workload.NewDriver(b.client, traffic, world.GetRandom()); err != nil {
		return nil, err
	}
	if options.ColocatesGateways {
		options.Bootstrap.ColocatedNodes = simulation.ListNodeNames(options.GatewayCount)
	}
	b.Cluster, err = simulation.NewCluster(world, cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), simulation.ClusterOptions{
		NodeCount: options.NodeCount, MachineCount: options.MachineCount, Bootstrap: options.Bootstrap, Placement: options.Placement,
		Archive: options.Archive, KeyIndexBytes: options.KeyIndexBytes, MaxTailRate: options.MaxTailRate, TailShrinkAfter: options.TailShrinkAfter,
		MemoryBytes: cmp.Or(options.MemoryBytes, nodeMemoryBytes), SyncTime: options.SyncTime, ExcludesPowerLoss: true,
		OmitsForwarders: options.NodeCount <= provision.MaxDirectNodeCount, OmitsCohorts: options.OmitsCohorts, OmitsIndexer: options.OmitsIndexer,
	})
	if err != nil {
		return nil, err
	}
	for index := range options.GatewayCount {
		nodeAddress := ""
		if options.ColocatesGateways {
			nodeAddress = b.Nodes[index].Address
		}
		b.client.addGateway(b.AddGateway(), nodeAddress)
	}
	if err := b.prepareAccounts(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func (b *Bench) prepareAccounts() error {
	if err := b.WaitUntilReady(stageTimeout); err != nil {
		return err
	}
	openings, fundings := b.driver.BuildPreparation()
	if err := runRequests(b, openings); err != nil {
		return err
	}
	return runRequests(b, fundings)
}

// runRequests fails unless every request succeeds.
func runRequests[Request proto.Message](b *Bench, requests []Request) (failure error) {
	for batch := range slices.Chunk(requests, preparationBatchSize) {
		for _, request := range batch {
			sendCall(b.client, request, func(response proto.Message, err error) {
				if result, isTransfer := response.(*kaldenv1.TransferResult); isTransfer && result.GetOutcome() != kaldenv1.Outcome_COMMITTED {
					err = fmt.Errorf("fund accounts: %v", result)
				}
				failure = cmp.Or(failure, err)
			})
		}
		if err := b.waitForResults(); err != nil {
			return err
		}
	}
	return failure
}

func (b *Bench) waitForResults() error {
	if !b.World.RunUntil(stageTimeout, func() bool { return b.client.pendingCount == 0 }) {
		return fmt.Errorf("%d calls have no result after timeout=%s", b.client.pendingCount, stageTimeout)
	}
	return nil
}

// MeasureCall sends one API request, and returns its response and its latency at the client.
func (b *Bench) MeasureCall(request proto.Message) (response proto.Message, latency time.Duration, err error) {
	startTime := b.World.Now()
	sendCall(b.client, request, func(result proto.Message, callErr error) { response, err = result, callErr })
	waitErr := b.waitForResults()
	return response, b.World.Now() - startTime, cmp.Or(waitErr, err)
}

// RunLoad sends load and waits for every result. It uses Rate, Warmup, Duration, TimelineInterval
// and OnResult. A fault that World.After has scheduled happens during the run.
func (b *Bench) RunLoad(load workload.Load) (*Report, error) {
	startTime := b.World.Now()
	getElapsedTime := func() time.Duration { return b.World.Now() - startTime }
	b.driver.BeginRun(load, getElapsedTime)
	sentCount := 0.0
	sendUntil := func(endTime time.Duration) counters {
		for getElapsedTime() < endTime {
			b.World.RunFor(sendInterval)
			for ; sentCount < load.Rate*getElapsedTime().Seconds(); sentCount++ {
				b.driver.SendCalls(time.Duration(sentCount / load.Rate * float64(time.Second)))
			}
		}
		return b.readCounters()
	}
	first := sendUntil(load.Warmup)
	last := sendUntil(load.Warmup + load.Duration)
	waitErr := b.waitForResults()
	report, err := b.driver.BuildReport()
	return newReport(report, first, last), errors.Join(waitErr, err)
}
