package main

import (
	"context"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/kalden/kalden/client"
)

const clusterFilePollInterval = time.Second

// clusterFollower is the connection of a service that outlives tokens and gateways. It connects again when its cluster file changes.
type clusterFollower struct {
	path    string
	timeout time.Duration
	logger  *slog.Logger

	mutex sync.Mutex
	// options are those of current, and were last compared with the file at readTime.
	current  *client.Client
	options  client.Options
	readTime time.Time
}

func newClusterFollower(path string, timeout time.Duration, logger *slog.Logger) (*clusterFollower, error) {
	follower := &clusterFollower{path: path, timeout: timeout, logger: logger}
	return follower, follower.reloadFile()
}

// reloadFile keeps the current client after an error.
func (f *clusterFollower) reloadFile() error {
	f.readTime = time.Now()
	options, err := client.LoadOptions(f.path)
	if options.Timeout = f.timeout; err != nil || reflect.DeepEqual(options, f.options) {
		return err
	}
	next, err := client.New(options)
	if err != nil {
		return err
	}
	if previous := f.current; previous != nil {
		f.logger.Info("the cluster file has changed, so later calls use its gateways and credential", "path", f.path, "gateway_urls", options.URLs)
		time.AfterFunc(f.timeout, func() { previous.Close() }) // Its calls have ended by then.
	}
	f.current, f.options = next, options
	return nil
}

func (f *clusterFollower) getClient() *client.Client {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.readTime) >= clusterFilePollInterval {
		if err := f.reloadFile(); err != nil {
			f.logger.Error("the cluster file is unusable, so its previous content stays in use", "error", err)
		}
	}
	return f.current
}

// ReadGatewayURLs returns those that the file has now.
func (f *clusterFollower) ReadGatewayURLs() ([]string, error) {
	options, err := client.LoadOptions(f.path)
	return options.URLs, err
}

// Invoke implements grpc.ClientConnInterface.
func (f *clusterFollower) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	return f.getClient().Invoke(ctx, method, request, response, options...)
}

// NewStream implements grpc.ClientConnInterface.
func (f *clusterFollower) NewStream(ctx context.Context, stream *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return f.getClient().NewStream(ctx, stream, method, options...)
}

// Close must follow the last call.
func (f *clusterFollower) Close() { f.current.Close() }
