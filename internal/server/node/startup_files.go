package node

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/server/config"
)

// unreadableAttemptCount attempts, at retirementCheckInterval, precede the retirement of a store that cannot be read.
const unreadableAttemptCount = 15

// openOrRetire repeats Open while the metadata of the store has an unreadable sector. Read errors can end, and can
// affect several nodes at once, so the store is retired only after checkRetirement has returned nil.
func openOrRetire(ctx context.Context, options Options, checkRetirement func() error) (*Node, error) {
	for attemptCount := 1; ctx.Err() == nil; attemptCount++ {
		node, err := Open(options)
		if !errors.Is(err, storage.ErrUnreadable) {
			return node, err
		}
		if attemptCount < unreadableAttemptCount || checkRetirement() != nil {
			options.Logger.Warn("the store cannot be read; the node waits until it can, or until its ranges can do without it", "error", err)
			wait.Sleep(ctx, options.Timing.Apply(retirementCheckInterval))
			continue
		}
		options.Logger.Error("retiring unreadable store", "error", err)
		if err := multiraft.RetireStore(options.FS, options.DataDirectory, err); err != nil {
			return nil, err
		}
		return Open(options)
	}
	return nil, ctx.Err()
}

// syncConfiguration makes the configuration file and the certificates durable, without which the node could not restart.
func syncConfiguration(fs vfs.FS, settings *config.Node) (err error) {
	var directories []string
	for _, path := range []string{settings.StateFile, settings.ClusterTLS.CAFile, settings.ClusterTLS.CertificateFile, settings.ClusterTLS.KeyFile} {
		if directory := filepath.Dir(path); path != "" && !slices.Contains(directories, directory) {
			directories = append(directories, directory)
			err = errors.Join(err, provenance.SyncFiles(fs, directory, false), provenance.SyncAncestors(fs, directory))
		}
	}
	return err
}
