package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/network/inbound"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// MaxFrameSize is the largest frame, in bytes, that a TLSNetwork sends or accepts.
const MaxFrameSize = 64 << 20

const (
	// maxQueuedBytes is the size of a peer's send queue at which further frames are dropped.
	maxQueuedBytes = 32 << 20
	// While the unsent frames of all peers take maxUnsentBytes, that size is minQueuedBytes, which a peer that reads rarely reaches.
	maxUnsentBytes = 4 * maxQueuedBytes
	minQueuedBytes = 2 << 20
	// maxUnhandledBytes bounds the frames that reading goroutines have posted to the loop. At the bound, reading
	// stops and TCP flow control slows the senders.
	maxUnhandledBytes = 2 * MaxFrameSize
	// frameOverhead is the memory that a queued frame uses in addition to its bytes.
	frameOverhead = 64
	// maxInboundCount applies unless it exceeds half of the file descriptors. The rest are for files and dials.
	maxInboundCount = 4096
	// acceptRetryInterval follows a failed Accept, as when the process is out of file descriptors.
	acceptRetryInterval = 50 * time.Millisecond
)

// Options configures a TLSNetwork.
type Options struct {
	Loop   eventloop.Loop
	Timing protocol.Timing
	// TLS supplies the process's certificate, for both roles, and the cluster CA in RootCAs.
	TLS *tls.Config
	// Listener accepts the connections of a node. It is nil for a gateway.
	Listener net.Listener
	// Name is the peer name of this process: for a node, its advertised address.
	Name string
	// IsGateway is set for a gateway, which nodes judge by its ServerGeneration.
	IsGateway        bool
	ServerGeneration uint64
	// OnNewerGateway, if not nil, is called before a gateway is served whose generation is above that of SetGatewayGenerations.
	OnNewerGateway func(name string, serverGeneration uint64)
	// Version is negotiated with each peer, and learns theirs. nil means a new Tracker.
	Version *versions.Tracker
	// Logger receives rate-limited warnings. nil means slog.Default.
	Logger *slog.Logger
}

// TLSNetwork is the Network of a real process. It dials a node on the first Send, and uses one
// connection per peer in both directions. It is safe for concurrent use.
type TLSNetwork struct {
	options        Options
	process        processID
	tlsConfig      *tls.Config
	idleTimeout    time.Duration
	inbound        *inbound.Limiter
	unhandledBytes *semaphore.Weighted
	warnings       rate.Sometimes
	goroutines     sync.WaitGroup
	// unsentBytes counts the frames that are queued or being written.
	unsentBytes atomic.Int64
	// watcher is the loop, if that can read sockets itself.
	watcher    socketWatcher
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	// serveProbe is nil without SetProbeServer.
	serveProbe func(net.Conn)

	// mutex guards the fields below and those of every peer. ctx, cancel and handler are set once, by Run,
	// before any goroutine starts.
	mutex   sync.Mutex
	ctx     context.Context // Send starts dials that must end with Run.
	cancel  context.CancelCauseFunc
	handler Handler
	peers   map[string]*peer
	// connections has the peer of every open connection.
	connections map[*connection]*peer
	// gatewayGenerations is from the latest SetGatewayGenerations.
	gatewayGenerations map[string]uint64
	// earlySends holds the Send calls made before Run.
	earlySends   []func()
	gatewayCount uint64
	isStopped    bool
	// directWriteCount counts the direct writes of the loop's batch with the number directWriteBatch.
	directWriteCount int
	directWriteBatch uint64
}

// New returns a network that sends and receives nothing until Run is called.
func New(options Options) *TLSNetwork {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Version = cmp.Or(options.Version, versions.NewTracker(0))
	watcher, _ := options.Loop.(socketWatcher)
	process := processID(rand.Uint64() | 1)
	if options.IsGateway {
		process = newGatewayProcessID(options.ServerGeneration)
	}
	return &TLSNetwork{
		watcher:        watcher,
		process:        process,
		options:        options,
		tlsConfig:      newTLSConfig(options.TLS),
		idleTimeout:    max(idleTimeout, options.Timing.Apply(scaledIdleTimeout)),
		inbound:        inbound.NewLimiter(min(maxInboundCount, inbound.GetDescriptorLimit()/2)),
		unhandledBytes: semaphore.NewWeighted(maxUnhandledBytes),
		warnings:       rate.Sometimes{First: 5, Interval: 5 * time.Second},
		peers:          make(map[string]*peer),
		connections:    make(map[*connection]*peer),
		lookUpHost:     net.DefaultResolver.LookupHost,
	}
}

// Run posts events to handler until ctx is done, and then closes the listener and all connections
// and waits for its goroutines. It fails only with ErrDuplicateProcess or ErrReplacedGateway, or if the listener was closed earlier.
func (n *TLSNetwork) Run(ctx context.Context, handler Handler) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	n.mutex.Lock()
	n.ctx, n.cancel, n.handler = ctx, cancel, handler
	for _, send := range n.earlySends {
		send()
	}
	n.earlySends = nil
	n.mutex.Unlock()
	n.options.Loop.Post(func() { eventloop.Repeat(n.options.Loop, n.options.Timing.Apply(progressInterval), n.checkProgress) })

	if listener := n.options.Listener; listener != nil {
		n.goroutines.Go(func() {
			<-ctx.Done()
			_ = listener.Close()
		})
		err = n.acceptConnections(listener)
	} else {
		<-ctx.Done()
	}
	if cancel(nil); errors.Is(context.Cause(ctx), ErrDuplicateProcess) || errors.Is(context.Cause(ctx), ErrReplacedGateway) {
		err = context.Cause(ctx)
	}
	n.mutex.Lock()
	n.isStopped = true
	n.mutex.Unlock()
	n.goroutines.Wait()
	return err
}

func (n *TLSNetwork) acceptConnections(listener net.Listener) error {
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			accepted := n.inbound.AddConnection(n.ctx, socket)
			n.goroutines.Go(func() { n.serveInbound(accepted) })
		case n.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept connections: address=%s: %w", listener.Addr(), err)
		default:
			n.logWarning("cannot accept a connection", listener.Addr().String(), err)
			wait.Sleep(n.ctx, acceptRetryInterval)
		}
	}
}

// Send implements Network. It drops frame if the peer's queue is full, or if the peer is a gateway
// whose connection has closed.
func (n *TLSNetwork) Send(peerName string, frame []byte) {
	if err := checkFrameSize(len(frame)); err != nil {
		n.logWarning("dropped an outgoing frame", peerName, err)
		return
	}
	if link := n.beginDirectWrite(peerName, len(frame)); link != nil {
		link.finishDirectWrite(frame)
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.handler == nil {
		n.earlySends = append(n.earlySends, func() { n.sendLocked(peerName, frame) })
		return
	}
	n.sendLocked(peerName, frame)
}

func (n *TLSNetwork) sendLocked(peerName string, frame []byte) {
	switch {
	case n.isStopped:
	case peerName == n.options.Name:
		n.options.Loop.Post(func() { n.handler.HandleFrame(peerName, frame) })
	case IsNode(peerName) || n.peers[peerName] != nil:
		n.enqueueLocked(n.getPeerLocked(peerName), frame)
	}
}

var errFrameSize = errors.New("invalid frame")

func checkFrameSize(size int) error {
	if size < 1 || size > MaxFrameSize {
		return fmt.Errorf("%w: frame size=%d is outside [1, %d]", errFrameSize, size, MaxFrameSize)
	}
	return nil
}

func (n *TLSNetwork) logWarning(message, peerName string, err error) {
	n.warnings.Do(func() { n.options.Logger.Warn(message, "peer", peerName, "error", err) })
}
