package gateway

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/membership"
)

// StartCoordinator runs the logic of the gateway of settings in this process, beside that gateway, until stop is called.
// It serves no client, writes no file and does not check in with placement, so the cluster version cannot rise because of it.
func StartCoordinator(settings *config.Gateway) (logic *core.Core, stop func() error, err error) {
	clusterTLS, clusterErr := settings.LoadClusterTLS()
	recordSigner, checkpointSigner, signersErr := settings.ReadSigners()
	member, memberErr := membership.Open(&settings.Process)
	if err := errors.Join(clusterErr, signersErr, memberErr); err != nil {
		return nil, nil, err
	}
	loop := eventloop.NewRunner()
	network, logic := newCore(settings, clusterTLS, core.Options{
		Loop: loop, Logger: slog.New(slog.DiscardHandler), Version: member.Version, RecordSigner: recordSigner, CheckpointSigner: checkpointSigner,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error { return network.Run(ctx, logic) })
	group.Go(func() error {
		loop.Run(ctx)
		return nil
	})
	return logic, func() error {
		cancel()
		return group.Wait()
	}, nil
}
