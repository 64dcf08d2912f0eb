package stallbench

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// coordinator is a gateway without its API server, inside this process. A gateway process holds
// only a few dozen transfers' locks at any instant, so a signal cannot catch it with thousands.
type coordinator struct {
	loop eventloop.Loop
	core *core.Core
	gate commitGate
	// disconnect closes all connections, as the death of a process does.
	disconnect context.CancelFunc
	goroutines sync.WaitGroup
}

// startCoordinator uses the configuration and keys of a gateway that is not running.
func startCoordinator(ctx context.Context, process *devcluster.Process) (*coordinator, error) {
	settings, err := config.LoadGateway(process.Command[len(process.Command)-1])
	if err != nil {
		return nil, err
	}
	clusterTLS, tlsErr := settings.LoadClusterTLS()
	recordSigner, checkpointSigner, signersErr := settings.ReadSigners()
	if err := errors.Join(tlsErr, signersErr); err != nil {
		return nil, err
	}
	loop := eventloop.NewRunner()
	network := transport.New(transport.Options{Loop: loop, Timing: settings.GetTiming(), TLS: clusterTLS, Name: settings.Name, IsGateway: true, ServerGeneration: settings.ServerGeneration})
	c := &coordinator{loop: loop}
	c.core = core.New(core.Options{
		Loop: loop, Network: network, Timing: settings.GetTiming(), Seeds: settings.Seeds, Logger: slog.New(slog.DiscardHandler),
		TailCount: settings.EvidenceTailCount, RecordSigner: recordSigner, CheckpointSigner: checkpointSigner,
		WrapSender: func(sender protocol.QueueingSender) protocol.QueueingSender {
			c.gate.QueueingSender = sender
			return &c.gate
		},
	})
	ctx, c.disconnect = context.WithCancel(ctx)
	c.goroutines.Go(func() { loop.Run(ctx) })
	c.goroutines.Go(func() { _ = network.Run(ctx, c.core) }) // Only a listener can fail, and there is none.
	return c, nil
}

// commitGate lets a set of transfers take all their locks and then drops their commits, except
// those of some primaries. It passes everything while lockCount is zero.
type commitGate struct {
	protocol.QueueingSender
	// The prewrites of lockCount locks are expected. Their results are held back until all have arrived, so that
	// every later write is a commit.
	lockCount, heldLockCount int
	heldResults              []func()
	// allowedCount primary commits pass. primaryCount counts all: one per transfer that holds its locks.
	allowedCount, primaryCount int
}

type heldOperation struct {
	protocol.QueuedOperation
	gate *commitGate
}

// HandleQueued omits the acknowledgement, so that no commit timestamp precedes the held results.
func (heldOperation) HandleQueued(protocol.QueuePosition) {}

// CompleteQueued passes the position on, because reads skip a lock whose position the oracle lacks.
func (o heldOperation) CompleteQueued(result []byte, position protocol.QueuePosition) {
	result = slices.Clone(result)
	o.gate.holdResult(o.countLocks(), func() { o.QueuedOperation.CompleteQueued(result, position) })
}

func (o heldOperation) Complete(result []byte, err error) {
	result = slices.Clone(result)
	o.gate.holdResult(o.countLocks(), func() { o.QueuedOperation.Complete(result, err) })
}

// countLocks exceeds 1 for a group of evidence records.
func (o heldOperation) countLocks() int {
	if group, isGroup := o.QueuedOperation.(interface{ CountLocks() int }); isGroup {
		return group.CountLocks()
	}
	return 1
}

func (g *commitGate) holdResult(lockCount int, deliver func()) {
	g.heldResults = append(g.heldResults, deliver)
	if g.heldLockCount += lockCount; g.heldLockCount == g.lockCount {
		for _, deliver := range g.heldResults {
			deliver()
		}
	}
}

func (g *commitGate) SendQueued(deadline time.Duration, minSequence uint64, operation protocol.QueuedOperation) {
	switch {
	case g.lockCount == 0:
		g.QueueingSender.SendQueued(deadline, minSequence, operation)
	case g.heldLockCount < g.lockCount:
		g.QueueingSender.SendQueued(deadline, minSequence, heldOperation{operation, g})
	}
}

func (g *commitGate) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	switch table := keyspace.GetTable(operation.GetKey()); {
	case g.lockCount == 0 || kind != protocol.KindWrite || table == keyspace.TableJournal:
		g.QueueingSender.Send(kind, deadline, operation)
	case table == keyspace.TableRequest:
		if g.primaryCount++; g.primaryCount <= g.allowedCount {
			g.QueueingSender.Send(kind, deadline, operation)
		}
	}
}

func (g *commitGate) SendLazily(deadline time.Duration, operation protocol.Operation) {
	if g.lockCount == 0 {
		g.QueueingSender.SendLazily(deadline, operation)
	}
}
