package instrument

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/server/node"
)

type offsetLoop struct {
	eventloop.Loop
	faults *atomic.Pointer[NodeFaults]
}

func (l offsetLoop) GetWallTime() time.Time {
	return l.Loop.GetWallTime().Add(l.faults.Load().ClockOffset)
}

// NewNodeOverride returns an override for node.Run, with which the node follows the State in path.
func NewNodeOverride(ctx context.Context, path string) func(*node.Options) {
	return func(options *node.Options) {
		var faults atomic.Pointer[NodeFaults]
		faults.Store(new(NodeFaults))
		watchState(ctx, path, func(state *State) error {
			faults.Store(new(state.Nodes[options.Name]))
			return nil
		})
		options.Loop = offsetLoop{options.Loop, &faults}
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(faults.Load().SyncDelay)
				for faults.Load().IsRowSyncHung && strings.HasSuffix(operation.Path, ".sst") {
					time.Sleep(pollInterval)
				}
			}
			return nil
		}))
	}
}
