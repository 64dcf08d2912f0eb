package node

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// repairPollInterval, before scaling, is the time between two reads of the status of the archive repair.
const repairPollInterval = 250 * time.Millisecond

var errArchiveUnderRepair = fmt.Errorf("%w until a gateway has confirmed that it has all request rows", keyindex.ErrArchiveIncomplete)

// watchArchiveRepair keeps the key index from being built from the archive while that may be damaged.
func (n *Node) watchArchiveRepair(options Options) {
	n.mayLackArchivedRows = true
	// An index that b2df62df has built is used only while the status is known not to distrust it, until it is verified.
	isNew, isUpgraded := multiraft.ReadOrigin(options.FS, options.DataDirectory)
	isExposed := !isNew && !isUpgraded
	n.KeyIndex.SuspendLookups(isExposed)
	options.Loop.Post(func() {
		eventloop.Spawn(options.Loop, func(task *eventloop.Task) {
			for readTime := options.Loop.Now(); ; task.Sleep(options.Timing.Apply(repairPollInterval)) {
				// The status has expired if the process was paused.
				if options.Loop.Now()-readTime >= options.Timing.Apply(txn.ArchiveRepairStatusLifetime) {
					n.KeyIndex.SuspendLookups(isExposed)
					n.mayLackArchivedRows = true
				}
				readTime = options.Loop.Now()
				status, err := eventloop.Await(task, func(done func(txn.ArchiveRepairStatus, error)) {
					txn.ReadArchiveRepairStatus(n.router, options.Loop.Now()+options.Timing.Apply(txn.ArchiveRepairStatusLifetime/2), done)
				})
				if err == nil {
					if status.DistrustsStore(n.Store.GetID()) {
						n.KeyIndex.RequireRebuild()
					}
					n.hasUnverifiedIndex = !status.AreIndexesVerified && !status.IsComplete
					n.KeyIndex.SetVerified(!n.hasUnverifiedIndex)
					isExposed = isExposed && n.hasUnverifiedIndex
				}
				n.mayLackArchivedRows = err != nil || !status.IsComplete && !status.HasNoSignOfDamage()
				if n.KeyIndex.SuspendLookups(isExposed && err != nil); err == nil && status.IsComplete {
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
