package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/server/config"
)

// These are before scaling.
const (
	retirementCheckTimeout  = 5 * time.Second
	retirementCheckInterval = 2 * time.Second
)

// adoptNewAddress prepares a data directory that this node used at another address. Descriptors name
// replicas by address, so the store is retired and rebuilt. No file changes until placement has confirmed
// that every range has a majority without it.
func adoptNewAddress(ctx context.Context, settings *config.Node, tlsConfig *tls.Config, owner provenance.Owner) error {
	previousAddress := provenance.FindPreviousAddress(vfs.Default, settings.DataDirectory, owner)
	if previousAddress == "" {
		return nil
	}
	timing := settings.GetTiming()
	for {
		probeCtx, cancel := context.WithTimeout(ctx, timing.Apply(duplicateProbeTimeout))
		isRunning := transport.IsNodeRunning(probeCtx, previousAddress, tlsConfig)
		if cancel(); isRunning {
			return fmt.Errorf("another process already runs this node at its previous address=%q; no file was changed", previousAddress)
		}
		err := prepareRetirement(ctx, settings, tlsConfig, previousAddress)
		if err == nil {
			break
		}
		slog.Warn("the node has a new address, and waits until its ranges can do without its store; at the previous address it would start at once",
			"previous_address", previousAddress, "address", settings.Address, "error", err)
		if wait.Sleep(ctx, timing.Apply(retirementCheckInterval)); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	cause := fmt.Errorf("the address has changed from %q to %q", previousAddress, settings.Address)
	slog.Warn("retiring the store; the node rejoins as a new one", "reason", cause)
	return reassignDirectory(vfs.Default, settings.DataDirectory, owner, cause)
}

// reassignDirectory retires the store first, or after a crash it would run at an address that its ranges do not list.
func reassignDirectory(fs vfs.FS, directory string, owner provenance.Owner, cause error) error {
	if err := multiraft.RetireStore(fs, directory, cause); err != nil {
		return err
	}
	return provenance.WriteOwner(fs, directory, owner)
}

// responseHandler keeps from a router the frames that peers send to a running node.
type responseHandler struct{ *router.Router }

func (h responseHandler) HandleFrame(peer string, frame []byte) {
	if frame[0] == protocol.FrameResponse {
		h.Router.HandleFrame(peer, frame)
	}
}

// prepareRetirement calls placement.Client.PrepareRetirement over connections of its own.
func prepareRetirement(ctx context.Context, settings *config.Node, tlsConfig *tls.Config, storeAddress string) error {
	loop, timing := eventloop.NewRunner(), settings.GetTiming()
	network := transport.New(transport.Options{Loop: loop, Timing: timing, TLS: tlsConfig, Name: settings.Address})
	sender := router.New(router.Options{Loop: loop, Network: network, Timing: timing, Seeds: settings.Seeds, IsBackground: true})
	ctx, finish := context.WithCancel(ctx)
	result := context.Canceled
	loop.Post(func() {
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			defer finish()
			client := placement.Client{Loop: loop, Task: task, Sender: sender, Timing: timing, Deadline: loop.Now() + timing.Apply(retirementCheckTimeout)}
			previous := placement.Node{Name: settings.Name, Rack: settings.Rack, Machine: settings.Machine, Address: storeAddress}
			result = client.PrepareRetirement(previous, settings.ServerGeneration)
		})
	})
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = network.Run(ctx, responseHandler{sender}) }) // It fails only with a listener.
	loop.Run(ctx)
	goroutines.Wait()
	return result
}
