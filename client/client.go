// Package client is the Go client of Kalden.
//
// A Client merges concurrent transfers and reads into batches, spreads them over the gateways,
// moves them when a gateway fails or stops responding, and retries them with the same request key until
// their deadline. It is safe for concurrent use; a program needs only one.
package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// flowControlBytes is the HTTP/2 window. A fixed window disables gRPC's bandwidth probes.
	flowControlBytes = 8 << 20
	// tickInterval is the resolution of deadlines, retry delays and silence detection.
	tickInterval = 10 * time.Millisecond
	// These are the defaults of Options.SilenceTimeout. A gateway sends a heartbeat every 50 ms.
	transferSilenceTimeout = 150 * time.Millisecond
	readSilenceTimeout     = 300 * time.Millisecond
	// maxOnlinePostingCount is the size above which a gateway takes a batch call for bulk work.
	maxOnlinePostingCount = 128
	// maxOnlineRowCount is the number of balances or entries above which a read uses the bulk streams.
	maxOnlineRowCount = 128
	// maxBulkOpenDelay is how long the first such batch waits for the streams of all gateways.
	maxBulkOpenDelay = 20 * time.Millisecond
)

// Client calls the gateways of one cluster. It implements grpc.ClientConnInterface.
type Client struct {
	// Ledger, Evidence, Feed, Import, Proofs, Search and Admin have a blocking method for every API call, with failover and
	// retries. Their errors are gRPC status errors. They ignore call options.
	Ledger   kaldenv1.LedgerClient
	Evidence kaldenv1.EvidenceClient
	Feed     kaldenv1.FeedClient
	Proofs   kaldenv1.ProofsClient
	Search   kaldenv1.SearchClient
	Import   kaldenv1.ImportClient
	Admin    kaldenv1.AdminClient

	options     Options
	startTime   time.Time
	connections []*grpc.ClientConn
	schedule    *gatewaySchedule
	transfers   *transferDispatcher
	reads       *dispatcher[*kaldenv1.ReadItem, *kaldenv1.ReadItemResult]
	bulkReads   *dispatcher[*kaldenv1.ReadItem, *kaldenv1.ReadItemResult]
	// These have one element for each of connections. unaryBytes adds up that field of its streams.
	unaryBytes           []atomic.Int64
	unaryLimits          []*unaryLimit
	transportCredentials []*rotatingCredentials
	slowUploadEndTimes   []atomic.Int64
	// ctx ends when Close calls stop.
	ctx        context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	// mutex guards bulkTransfers, which starts at its first use and never after stop.
	mutex         sync.Mutex
	bulkTransfers *transferDispatcher
}

// Open returns a Client for the cluster.json file at path.
func Open(path string) (*Client, error) {
	options, err := LoadOptions(path)
	if err != nil {
		return nil, err
	}
	return New(options)
}

// New returns a Client, which connects in the background. Calls wait for a gateway until their
// deadline.
func New(options Options) (*Client, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	tlsSettings, err := options.loadTLS()
	if err != nil {
		return nil, err
	}
	c := &Client{options: options, startTime: time.Now(), schedule: newGatewaySchedule(len(options.URLs)), slowUploadEndTimes: make([]atomic.Int64, len(options.URLs))}
	c.unaryBytes = make([]atomic.Int64, len(options.URLs))
	for _, gatewayURL := range options.URLs {
		transportCredentials := &rotatingCredentials{TransportCredentials: credentials.NewTLS(tlsSettings), certificateFile: options.CertificateFile}
		connection, err := createConnection(gatewayURL, getDialOptions(&options, transportCredentials))
		if err != nil {
			c.closeConnections()
			return nil, err
		}
		c.connections, c.transportCredentials = append(c.connections, connection), append(c.transportCredentials, transportCredentials)
		c.unaryLimits = append(c.unaryLimits, newUnaryLimit(c.options.StreamsPerGateway))
	}
	c.Ledger, c.Evidence, c.Admin = kaldenv1.NewLedgerClient(c), kaldenv1.NewEvidenceClient(c), kaldenv1.NewAdminClient(c)
	c.Feed, c.Import, c.Proofs = kaldenv1.NewFeedClient(c), kaldenv1.NewImportClient(c), kaldenv1.NewProofsClient(c)
	c.Search = kaldenv1.NewSearchClient(c)
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.transfers = startDispatcher(c.ctx, c, transferProtocol{}, transferSilenceTimeout)
	c.reads = startDispatcher(c.ctx, c, readProtocol{}, readSilenceTimeout)
	c.bulkReads = startDispatcher(c.ctx, c, readProtocol{}, readSilenceTimeout)
	return c, nil
}

// Close ends all unfinished calls, waits for their callbacks and closes the connections. A transfer
// that was in flight ends as UNKNOWN. Close must not be called from a callback.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.stop()
	c.mutex.Unlock()
	c.goroutines.Wait()
	if c.bulkTransfers != nil {
		c.bulkTransfers.failRemainingCalls()
	}
	c.bulkReads.failRemainingCalls()
	c.transfers.failRemainingCalls()
	c.reads.failRemainingCalls()
	c.closeConnections()
	return nil
}

func (c *Client) closeConnections() {
	for _, connection := range c.connections {
		_ = connection.Close() // It fails only if the connection is already closed.
	}
}

// getTime returns the monotonic time on whose scale deadlines are kept.
func (c *Client) getTime() time.Duration { return time.Since(c.startTime) }

func getDialOptions(options *Options, transportCredentials credentials.TransportCredentials) []grpc.DialOption {
	dialOptions := []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(kaldenv1.Codec{})),
		grpc.WithStaticConnWindowSize(4 * flowControlBytes),
		grpc.WithStaticStreamWindowSize(flowControlBytes),
		grpc.WithDisableServiceConfig(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 300 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	if options.Token != "" {
		dialOptions = append(dialOptions, grpc.WithPerRPCCredentials(bearerToken(options.Token)))
	}
	return dialOptions
}

func createConnection(gatewayURL string, dialOptions []grpc.DialOption) (*grpc.ClientConn, error) {
	address, err := parseAddress(gatewayURL)
	if err != nil {
		return nil, err
	}
	connection, err := grpc.NewClient("passthrough:///"+address, dialOptions...)
	if err != nil {
		return nil, fmt.Errorf("create connection to %q: %w", gatewayURL, err)
	}
	return connection, nil
}

// bearerToken implements credentials.PerRPCCredentials.
type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return true }
