package stallbench

import (
	"context"
	"errors"
	"log/slog"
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
	network := transport.New(transport.Options{Loop: loop, Timing: settings.GetTiming(), TLS: clusterTLS, Name: settings.Name})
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
	// lockCount prewrites are expected. Their results are held back until all have arrived, so that
	// every later write is a commit.
	lockCount   int
	heldResults []func()
	// allowedCount primary commits pass. primaryCount counts all: one per transfer that holds its locks.
	allowedCount, primaryCount int
}

type heldOperation struct {
	protocol.Operation
	gate *commitGate
}

func (o heldOperation) Complete(result []byte, err error) {
	gate := o.gate
	gate.heldResults = append(gate.heldResults, func() { o.Operation.Complete(result, err) })
	if len(gate.heldResults) == gate.lockCount {
		for _, deliver := range gate.heldResults {
			deliver()
		}
	}
}

// SendQueued omits the acknowledgements, so that no commit timestamp precedes the held results.
func (g *commitGate) SendQueued(deadline time.Duration, _ uint64, operation protocol.QueuedOperation) {
	g.Send(protocol.KindWrite, deadline, operation)
}

func (g *commitGate) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	switch table := keyspace.GetTable(operation.GetKey()); {
	case g.lockCount == 0 || kind != protocol.KindWrite || table == keyspace.TableJournal:
		g.QueueingSender.Send(kind, deadline, operation)
	case len(g.heldResults) < g.lockCount:
		g.QueueingSender.Send(kind, deadline, heldOperation{operation, g})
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
