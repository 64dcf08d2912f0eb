package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/ballast"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/logqueue"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/probe"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/membership"
)

const (
	// The heap is mostly buffers without pointers, so a collection is cheap, while the first touch
	// of a page is not. A ballast, which is never touched, spaces the collections of a small heap.
	gcPercent      = 50
	ballastDivisor = 16
)

// stopFenceTimeout, before scaling, bounds the wait of a stopping node for the observers of its fences.
const stopFenceTimeout = 500 * time.Millisecond

// Run runs a node until ctx is done. It only fences its peers, and does not close the store: stopping is the same as a crash,
// so there is only one recovery path, and the process is expected to exit. Tests pass overrides
// to inject the clock and disk faults that would otherwise need privileges.
func Run(ctx context.Context, settings *config.Node, overrides ...func(*Options)) error {
	loop, err := settings.NewLoop()
	if err != nil {
		return err
	}
	memoryBytes := settings.GetMemoryBytes()
	limitOffHeapArenas()
	ballastBytes := memoryBytes / ballastDivisor
	governor := newMemoryGovernor(memoryBytes, ballastBytes)
	defer runtime.KeepAlive(ballast.AllocateUntouched(ballastBytes))
	adviseHugePages(governor.heapLimit - ballastBytes)
	debug.SetGCPercent(gcPercent)
	debug.SetMemoryLimit(governor.heapLimit)

	tlsConfig, err := settings.LoadClusterTLS()
	if err != nil {
		return err
	}
	member, memberErr := membership.Open(&settings.Process)
	describe, describeErr := membership.DescribeNode(settings, tlsConfig)
	if err := errors.Join(memberErr, describeErr); err != nil {
		return err
	}
	if err := member.CheckRunningCluster(ctx, tlsConfig, transport.Options{Name: settings.Address}, multiraft.HasCurrentFormat(vfs.Default, settings.DataDirectory)); err != nil {
		return err
	}
	lock, err := lockDataDirectory(ctx, settings, tlsConfig)
	if err != nil {
		return fmt.Errorf("open data_directory %s: %w", settings.DataDirectory, err)
	}
	defer lock.Close()
	if err := checkDuplicateMarker(ctx, settings); err != nil {
		return err
	}
	anchors, hasSharedAnchor, err := locateAnchors(settings)
	if err := errors.Join(err, syncConfiguration(vfs.Default, settings)); err != nil {
		return err
	}
	if anchors.VolatileFile, err = createVolatileFile(sharedMemoryDirectory, settings.DataDirectory, anchors.Owner); err != nil {
		slog.Warn("the node has no file in memory, so after each restart its ranges wait for all their voters", "error", err)
	}
	anchors.VolatileFS, anchors.CreateVolatileFile = vfs.Default, func() error {
		_, err := createVolatileFile(sharedMemoryDirectory, settings.DataDirectory, anchors.Owner)
		return err
	}
	if err := adoptNewAddress(ctx, settings, tlsConfig, anchors.Owner); err != nil {
		return fmt.Errorf("open data_directory %s: %w", settings.DataDirectory, err)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	network := transport.New(transport.Options{
		Loop: loop, Timing: settings.GetTiming(), TLS: tlsConfig, Listener: listener, Name: settings.Address, Version: member.Version,
		OnNewerGateway: member.RaiseGatewayGeneration,
	})
	member.WatchGatewayGenerations(network.SetGatewayGenerations)
	options := Options{
		Loop: loop, Network: network, FS: vfs.Default, Logger: slog.Default(), Fail: func(cause error) { stopProcess(loop, cause) },
		Name: settings.Name, Rack: settings.Rack, Machine: settings.Machine, Address: settings.Address, Seeds: settings.Seeds, BootID: config.ReadBootID(),
		DataDirectory: settings.DataDirectory, Timing: settings.GetTiming(), MemoryBytes: memoryBytes, ServerGeneration: settings.ServerGeneration,
		Provenance: anchors, HasSharedAnchor: hasSharedAnchor, Forwarders: settings.Forwarders, Version: member.Version,
		Placement: settings.Placement.GetSettings(), Archive: settings.Archive.GetSettings(), CPUCount: runtime.GOMAXPROCS(0),
		ProcessID: network.GetProcessID(), WatchesArchiveRepair: true,
		CheckAddress: func(address string, processID uint64) error { return network.CheckAddress(ctx, address, processID) },
		MeasureCPUTime: func() time.Duration {
			usage := eventloop.MeasureProcessUsage()
			return (usage.UserTime + usage.SystemTime) / time.Duration(runtime.GOMAXPROCS(0))
		},
		GetDiskUsage: func() (uint64, uint64, error) {
			usage, err := vfs.Default.GetDiskUsage(settings.DataDirectory)
			return usage.AvailBytes, usage.TotalBytes, err
		},
	}
	for _, override := range overrides {
		override(&options)
	}
	node, err := openOrRetire(ctx, options, func() error { return prepareRetirement(ctx, settings, tlsConfig, settings.Address) })
	if err != nil {
		return errors.Join(fmt.Errorf("open data_directory %s: %w", settings.DataDirectory, err), listener.Close())
	}
	network.SetProbeServer(probe.NewServer(probe.NewClient(network.DialProbe, options.Timing), func(ctx context.Context) (probe.Statistics, error) {
		return node.collectStatistics(ctx, loop, options.ProcessID)
	}))
	describe = addRepairAttributes(describe, options)
	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(options.Timing.Apply(stopFenceTimeout), stop)
		loop.Post(func() { node.Store.FenceBeforeStop(stop) })
	})()
	group, ctx := errgroup.WithContext(runContext)
	group.Go(func() error { return network.Run(ctx, node) })
	group.Go(func() error { return member.Run(ctx, loop, node.router, describe) })
	if settings.MonitoringAddress != "" {
		group.Go(func() error { return serveMonitoring(ctx, settings.MonitoringAddress, tlsConfig, loop, node) })
	}
	var pauseFilter slowtrace.LogFilter
	loop.ReportPauses(func(pause eventloop.Pause) {
		if pauseFilter.ShouldLog(loop.Now(), pause.Duration) {
			slog.Info("event loop paused", "duration", pause.Duration, "detail", pause.String())
		}
	})
	governor.caches = node.listElasticCaches(memoryBytes)
	go governor.governMemory(ctx)
	go writeProfilesOnSignal(ctx, settings.DataDirectory)
	loop.Run(ctx)
	return recordDuplicate(settings, group.Wait())
}

// stopProcess exits. A retired or adopted store restarts in place instead, to rejoin unattended, and so does
// one that has aborted an excision.
func stopProcess(loop *eventloop.Runner, cause error) {
	isAdopted := errors.Is(cause, multiraft.ErrDirectoryAdopted)
	if isAdopted {
		slog.Info("node restarts", "reason", cause)
	} else {
		slog.Error("node stops", "error", cause)
	}
	if isAdopted || errors.Is(cause, multiraft.ErrStoreRetired) || errors.Is(cause, storage.ErrExcisionAborted) {
		executable, err := os.Executable()
		if err == nil {
			logqueue.StandardError.Flush()
			loop.DisableCPUReservation()
			err = syscall.Exec(executable, os.Args, os.Environ())
		}
		slog.Error("restart in place", "error", err)
	}
	logqueue.StandardError.Flush()
	os.Exit(1)
}

// listElasticCaches puts the block cache first, because the kernel's page cache backs it. The filters of
// runs come last: each takes an eightieth of an account's cache slot, and without it every miss reads that run.
func (n *Node) listElasticCaches(memoryBytes int64) []elasticCache {
	keys := elasticCache{fullBytes: memoryBytes / keyIndexDivisor, setBytes: n.KeyIndex.LimitResidentBases}
	accounts := elasticCache{fullBytes: memoryBytes / accountCacheDivisor, setBytes: n.accounts.SetBudget}
	filters := elasticCache{fullBytes: memoryBytes / blockCacheDivisor, setBytes: n.Store.LimitRunFilters}
	if getOffHeapBytes(memoryBytes) > 0 {
		return []elasticCache{keys, accounts, filters}
	}
	return []elasticCache{{fullBytes: memoryBytes / blockCacheDivisor, setBytes: n.Store.LimitBlockCache}, keys, accounts, filters}
}
