package node

import (
	"errors"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// repairPollInterval, before scaling, is the time between two reads of the status of the archive repair.
const repairPollInterval = 250 * time.Millisecond

var errArchiveUnderRepair = errors.New("no gateway has confirmed yet that the archive has all request rows")

// watchArchiveRepair keeps the key index from being built from the archive until that is complete.
func (n *Node) watchArchiveRepair(options Options) {
	n.mayLackArchivedRows = true
	// An index that b2df62df has built is used only while the status is known not to require its rebuild.
	isNew, isUpgraded := multiraft.ReadOrigin(options.FS, options.DataDirectory)
	isExposed := !isNew && !isUpgraded
	n.KeyIndex.SuspendLookups(isExposed)
	options.Loop.Post(func() {
		eventloop.Spawn(options.Loop, func(task *eventloop.Task) {
			for ; ; task.Sleep(options.Timing.Apply(repairPollInterval)) {
				status, err := eventloop.Await(task, func(done func(txn.ArchiveRepairStatus, error)) {
					txn.ReadArchiveRepairStatus(n.router, options.Loop.Now()+options.Timing.Apply(txn.ArchiveRepairStatusLifetime/2), done)
				})
				if err == nil && status.RequiresIndexRebuild {
					n.KeyIndex.RequireRebuild()
				}
				if n.KeyIndex.SuspendLookups(isExposed && err != nil); err == nil && status.IsComplete {
					n.mayLackArchivedRows = false
					return
				}
			}
		})
	})
}

// addRepairAttributes returns describe with the attributes from which gateways decide whether the archive needs a repair.
func addRepairAttributes(describe func() placement.Process, options Options) func() placement.Process {
	isNew, isUpgraded := multiraft.ReadOrigin(options.FS, options.DataDirectory)
	attributes := map[string]bool{
		placement.ClipsMasksAttribute: true, placement.UnexposedAttribute: isNew || isUpgraded, placement.DirectUpgradeAttribute: isUpgraded,
	}
	return func() placement.Process {
		process := describe()
		for attribute, isSet := range attributes {
			if isSet {
				process.Attributes[attribute] = placement.AttributeIsSet
			}
		}
		return process
	}
}
