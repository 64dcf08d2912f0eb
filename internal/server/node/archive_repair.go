package node

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// repairPollInterval, before scaling, is the time between two reads of the status of the archive repair.
const repairPollInterval = 250 * time.Millisecond

// verifiedMarkerName is an empty file of a store that a complete repair has not distrusted. Its key index then serves from its start, also while the journal's range is unavailable.
const verifiedMarkerName = "keys-verified"

var errArchiveUnderRepair = fmt.Errorf("%w until a gateway has confirmed that it has all request rows", keyindex.ErrArchiveIncomplete)

// watchArchiveRepair applies the status of the repair to the key index and the resolver. Any store can have copied an index that lacks keys, so
// until the indexes are verified, it uses its own only while a current status does not distrust it.
func (n *Node) watchArchiveRepair(options Options) {
	markerPath := options.FS.PathJoin(n.Store.GetDirectory(), verifiedMarkerName)
	_, markerErr := options.FS.Stat(markerPath)
	isVerified := markerErr == nil
	n.KeyIndex.SetVerified(isVerified)
	n.KeyIndex.SuspendLookups(!isVerified)
	n.resolver.SetArchiveRepairStatus(txn.ArchiveRepairStatus{IsComplete: isVerified})
	lifetime := options.Timing.Apply(txn.ArchiveRepairStatusLifetime)
	options.Loop.Post(func() {
		eventloop.Spawn(options.Loop, func(task *eventloop.Task) {
			for {
				readTime := options.Loop.Now()
				status, err := n.readRepairStatus(task, options)
				if err == nil {
					n.resolver.SetArchiveRepairStatus(status)
					if status.DistrustsStore(n.Store.GetID()) {
						n.KeyIndex.RequireRebuild()
					}
					isVerified = status.AreIndexesVerified || status.IsComplete
					n.hasUnverifiedIndex = !isVerified
					n.KeyIndex.SetVerified(isVerified)
				}
				// The status has expired if the process was paused.
				updateSuspension := func() {
					n.KeyIndex.SuspendLookups(!isVerified && (err != nil || options.Loop.Now()-readTime >= lifetime))
				}
				if updateSuspension(); err == nil && status.IsComplete {
					if markerErr != nil && !status.DistrustsStore(n.Store.GetID()) {
						task.RunBlocking(func() { writeVerifiedMarker(options, markerPath) })
					}
					return
				}
				task.Sleep(options.Timing.Apply(repairPollInterval))
				updateSuspension()
			}
		})
	})
}

// writeVerifiedMarker needs no sync: without the file, the next process only waits for the status.
func writeVerifiedMarker(options Options, path string) {
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = file.Close()
	}
	if err != nil {
		options.Logger.Warn("cannot record that the key index is verified", "path", path, "error", err)
	}
}

func (n *Node) readRepairStatus(task *eventloop.Task, options Options) (txn.ArchiveRepairStatus, error) {
	return eventloop.Await(task, func(done func(txn.ArchiveRepairStatus, error)) {
		txn.ReadArchiveRepairStatus(n.router, options.Loop.Now()+options.Timing.Apply(txn.ArchiveRepairStatusLifetime/2), done)
	})
}

// readRequiredCoverage returns the coverage with which a cold replica has all request rows of the periods from firstID on. It reads the status each time, because
// a range recovery can set a complete repair back.
func (n *Node) readRequiredCoverage(task *eventloop.Task, options Options, firstID uint64) (periodID uint64, _ error) {
	if !options.WatchesArchiveRepair {
		return 0, nil
	}
	if status, err := n.readRepairStatus(task, options); err == nil && status.IsComplete {
		return status.RequiredCoverage, nil
	} else if err == nil && (status.IsTrustedReview() || status.PrecedesPeriod(firstID)) {
		return 0, nil
	}
	return 0, errArchiveUnderRepair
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
