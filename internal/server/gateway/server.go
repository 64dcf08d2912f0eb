// Package gateway runs a gateway process: it connects the API server to the logic that coordinates
// transactions (package core). A running gateway stores nothing of the ledger, except administrative actions that cannot commit yet.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/ballast"
	"github.com/kalden/kalden/internal/domain/archiverepair"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/probe"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/apiserver"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/membership"
	"github.com/kalden/kalden/internal/server/monitoring"
)

const (
	// A gateway's live heap is a few megabytes, so the garbage collector would run many times a
	// second. The ballast, whose pages are never touched, makes it run once per 192 MiB allocated.
	// gcPercent is low so that a heap that fills the memory budget grows by only half.
	ballastBytes = 384 << 20
	gcPercent    = 50
)

// Run serves the API until ctx is done, lets calls in progress finish, and returns nil.
func Run(ctx context.Context, settings *config.Gateway) error {
	clusterTLS, clusterErr := settings.LoadClusterTLS()
	apiTLS, apiErr := settings.LoadAPITLS()
	clientCredentials, credentialsErr := config.OpenCredentials(settings.CredentialsFile)
	recordSigner, checkpointSigner, signersErr := settings.ReadSigners()
	loop, loopErr := settings.NewLoop()
	if err := errors.Join(loopErr, clusterErr, apiErr, credentialsErr, signersErr); err != nil {
		return err
	}
	member, memberErr := membership.Open(&settings.Process)
	describe, describeErr := membership.DescribeGateway(settings, clusterTLS, apiTLS, clientCredentials)
	clusterID, clusterIDErr := settings.LoadClusterID()
	actions, keyErr := newActionDirectory(settings)
	credentialChanges, credentialLogErr := newCredentialLog(settings)
	savedActions, actionsErr := actions.loadActions()
	if err := errors.Join(memberErr, describeErr, clusterIDErr, keyErr, actionsErr, credentialLogErr); err != nil {
		return err
	}
	credentialChanges.delayPendingEntries(savedActions)
	clientCredentials.ObserveVersions(credentialChanges.addVersion)
	identity := transport.Options{Name: settings.Name, IsGateway: true, ServerGeneration: settings.ServerGeneration}
	if err := member.CheckRunningCluster(ctx, clusterTLS, identity, false); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen on listen_address=%q: %w", settings.ListenAddress, err)
	}
	defer listener.Close()
	var grpcListener net.Listener
	if address := settings.GRPCListenAddress; address != "" {
		if grpcListener, err = new(net.ListenConfig).Listen(ctx, "tcp", address); err != nil {
			return fmt.Errorf("listen on grpc_listen_address=%q: %w", address, err)
		}
		defer grpcListener.Close()
	}
	debug.SetGCPercent(gcPercent)
	defer runtime.KeepAlive(ballast.AllocateUntouched(ballastBytes))
	go limitHeap(ctx)

	network, logic := newCore(settings, clusterTLS, core.Options{
		Loop: loop, Logger: slog.Default(), Version: member.Version, RecordSigner: recordSigner, CheckpointSigner: checkpointSigner, ClusterID: string(clusterID),
		// The version comes from the state file of an earlier process.
		HasPredecessor: member.Version.GetKnown() != 0 || settings.ServerGeneration > 0,
	})
	if err := openExclusionFile(settings, logic.Recovery.RestoreExclusions); err != nil {
		return err
	}
	openRackFile(settings, string(clusterID), logic.Recovery)
	outcomes := newOutcomeFile(settings, clusterID)
	outcomes.loadOutcomes(logic.Transactions)
	archiveState := newArchiveStateFile(settings, clusterID)
	logic.Recovery.CheckArchiveRepair = archiverepair.Start(archiverepair.Options{
		Loop: loop, Logger: slog.Default(), Timing: logic.Timing, Router: logic.Router, Transactions: logic.Transactions, RandomReads: logic.RandomReads,
		ListProcesses: placement.Client.ListProcesses, TrustsKeyIndex: settings.TrustKeyIndex, TrustsArchive: settings.TrustArchive,
		ReadUncommittedFrom: logic.Sealer.ReadUncommittedFrom,
		LoadState:           archiveState.loadState, SaveState: archiveState.saveState,
	})
	loop.Post(logic.Proofs.StartPolling)
	loop.Post(logic.Search.StartIndexing)
	recorder := logic.StartActionRecorder(settings.Name, actions, savedActions)
	server := apiserver.New(apiserver.Options{
		Settings: settings, Credentials: clientCredentials, Loop: loop, Core: logic,
		Registry:       monitoring.NewRegistry(map[string]*tls.Config{"cluster": clusterTLS, "api": apiTLS}),
		ActionRecorder: recorder, Probes: probe.NewClient(network.DialProbe, logic.Timing),
	})

	// The loop and the network outlive ctx, until the API has drained.
	coreCtx, stopCore := context.WithCancel(context.WithoutCancel(ctx))
	group, apiCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return member.Run(apiCtx, loop, logic.Router, describe) })
	stopRecording := credentialChanges.startRecording(coreCtx, clientCredentials, logic, recorder)
	group.Go(func() error { return network.Run(coreCtx, logic) })
	group.Go(func() error {
		defer stopCore()
		defer stopRecording()
		return server.ServeAPI(apiCtx, listener, grpcListener, apiTLS)
	})
	loop.Run(coreCtx)
	outcomes.saveOutcomes(logic.Transactions)
	return group.Wait()
}

// newCore completes options from settings.
func newCore(settings *config.Gateway, clusterTLS *tls.Config, options core.Options) (*transport.TLSNetwork, *core.Core) {
	options.Timing, options.Seeds, options.CPUCount = settings.GetTiming(), settings.Seeds, runtime.GOMAXPROCS(0)
	options.Rack, options.TailCount, options.SignatureBatchSize = settings.Rack, settings.EvidenceTailCount, settings.SignatureBatchSize
	options.MaxTailRate, options.TailShrinkAfter = settings.MaxTailRate, time.Duration(settings.TailShrinkAfter)
	options.Address, options.BootID = strings.TrimPrefix(settings.GetURL(), "https://"), config.ReadBootID()
	network := transport.New(transport.Options{
		Loop: options.Loop, Timing: options.Timing, TLS: clusterTLS, Name: settings.Name, Version: options.Version, Logger: options.Logger,
		IsGateway: true, ServerGeneration: settings.ServerGeneration,
	})
	options.Network = network
	return network, core.New(options)
}
