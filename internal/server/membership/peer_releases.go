package membership

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/network/versions"
)

// The releases b2df62df and d6ad2008 send the same hello. Only their descriptions in placement differ, and only those of nodes.

// listTimeout, before scaling, covers an election of placement.
const listTimeout = 2 * time.Second

// checkPeerReleases fails if another node runs b2df62df. identity has the fields of transport.Options that name this process.
// It only warns if placement does not answer, because placement may need this node for its majority.
func (m *Member) checkPeerReleases(ctx context.Context, clusterTLS *tls.Config, identity transport.Options) error {
	nodes, err := m.listUnmarkedNodes(ctx, clusterTLS, identity)
	if err != nil {
		slog.Warn("cannot ask placement whether a node runs the release b2df62df, which must not run beside this one", "error", err)
		return nil
	}
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			// The description of a node that is down, or has just started, is that of its previous process.
			if peer, _ := transport.ProbeCluster(ctx, []string{node.Address}, clusterTLS, m.settings.GetTiming()); peer == placement.Format4Version {
				return fmt.Errorf("node %q runs the release b2df62df, which cannot run beside this one: first upgrade all processes to d6ad2008, or stop them all", node.Name)
			}
			return nil
		})
	}
	return group.Wait()
}

// listUnmarkedNodes returns the other nodes whose description is that of b2df62df. It uses a network and a loop of its own, which write no file.
func (m *Member) listUnmarkedNodes(ctx context.Context, clusterTLS *tls.Config, options transport.Options) (unmarked []placement.NodeStatus, err error) {
	loop, timing := eventloop.NewRunner(), m.settings.GetTiming()
	options.Loop, options.Timing, options.TLS, options.Version = loop, timing, clusterTLS, versions.NewTracker(m.Version.GetKnown())
	network := transport.New(options)
	sender := router.New(router.Options{Loop: loop, Network: network, Timing: timing, Seeds: m.listSeeds(), IsBackground: true})
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err = context.Canceled
	loop.Post(func() {
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			defer stop()
			client := placement.Client{Loop: loop, Task: task, Sender: sender, Timing: timing, Deadline: loop.Now() + timing.Apply(listTimeout)}
			unmarked, err = findUnmarkedNodes(client, m.settings.Name)
		})
	})
	var group errgroup.Group
	group.Go(func() error {
		defer stop()
		return network.Run(ctx, responseHandler{sender})
	})
	loop.Run(ctx)
	if networkErr := group.Wait(); networkErr != nil {
		return nil, networkErr
	}
	return unmarked, err
}

func findUnmarkedNodes(client placement.Client, ownName string) (unmarked []placement.NodeStatus, _ error) {
	list, err := client.ListProcesses()
	if err != nil {
		return nil, err
	}
	isUnmarked := make(map[string]bool)
	for _, process := range list.Processes {
		isUnmarked[process.Name] = !process.IsGateway && process.Version == placement.Format4Version && process.Attributes[placement.ClipsMasksAttribute] != placement.AttributeIsSet
	}
	nodes, err := client.ListNodes()
	for _, node := range nodes {
		if isUnmarked[node.Name] && node.Name != ownName {
			unmarked = append(unmarked, node)
		}
	}
	return unmarked, err
}

// responseHandler drops all frames that are not for its Router.
type responseHandler struct{ *router.Router }

// HandleFrame implements transport.Handler.
func (h responseHandler) HandleFrame(peer string, frame []byte) {
	if frame[0] == protocol.FrameResponse {
		h.Router.HandleFrame(peer, frame)
	}
}
