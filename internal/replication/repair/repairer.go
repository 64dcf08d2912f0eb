package repair

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/invariant"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

const (
	// noticeTickCount is the interval at which a failed replica tells the other members of its state.
	// Those of an idle range would not notice it otherwise.
	noticeTickCount = 10
	// The interval at which known damage is read again doubles between these bounds.
	minRecheckTickCount = 20
	maxRecheckTickCount = 160
)

// Store is what a Repairer needs of its store.
type Store interface {
	GetTick() int
	// StopReplicas passes each running replica for which isDamaged is true to AddFailure, now or soon.
	// It reports whether any replica, running or not, has such a span.
	StopReplicas(isDamaged func(*protocol.Descriptor) bool) bool
	// IsRedundant reports whether each range of the store has a quorum of live voters without it.
	IsRedundant() bool
	IsReceivingSnapshot(protocol.RangeID) bool
	IsAbandoned(protocol.StoreID) bool
	// RunStorageJob runs work outside the loop while nothing else writes rows, and then done on it.
	RunStorageJob(work, done func())
	// CheckIO stops the process if err is not nil. It is safe on any goroutine.
	CheckIO(operation string, err error)
}

// Options configures a Repairer.
type Options struct {
	Store  Store
	Loop   eventloop.Loop
	Logger *slog.Logger
	Engine *storage.Engine
	// Directory, in FS, gets the links to deleted rows.
	FS        vfs.FS
	Directory string
}

// Repairer holds the damage and the failed replicas of one store.
type Repairer[R Replica] struct {
	options  Options
	failures []*Failure[R]
	damage   storage.Damage
	// storeDamage is nil, or the reason why the store could not be opened again.
	storeDamage error
	// Step 1 is repeated at recheckTick, which is recheckTickCount after its last end.
	recheckTick, recheckTickCount int
	// isBusy is set during steps 1 and 4.
	isBusy bool
}

// NewRepairer returns a Repairer that knows of no damage.
func NewRepairer[R Replica](options Options) *Repairer[R] { return &Repairer[R]{options: options} }

// ListFailures returns a slice that must not be modified.
func (rp *Repairer[R]) ListFailures() []*Failure[R] { return rp.failures }

// FindFailure returns that of the replica of rangeID, or nil.
func (rp *Repairer[R]) FindFailure(rangeID protocol.RangeID) *Failure[R] {
	for _, failure := range rp.failures {
		if failure.Replica.GetDescriptor().ID == rangeID {
			return failure
		}
	}
	return nil
}

// AddFailure records that replica has stopped at appliedIndex. Any cause but storage.ErrCorrupt, ErrOutvoted and ErrSuperseded is a violated invariant.
func (rp *Repairer[R]) AddFailure(replica R, appliedIndex uint64, cause error) {
	logger, rangeID, tick := rp.options.Logger, replica.GetDescriptor().ID, rp.options.Store.GetTick()
	failure := &Failure[R]{
		Replica: replica, store: rp.options.Store, state: StateDamaged, isOutvoted: errors.Is(cause, ErrOutvoted) || errors.Is(cause, ErrSuperseded),
		reopenTick: tick + minRecheckTickCount, sourceTick: tick, hasIntactLog: map[protocol.ReplicaID]bool{},
	}
	switch {
	case failure.isOutvoted:
		logger.Error("replica differs and will be rebuilt; its rows are kept", "range_id", rangeID, "directory", rp.getLinkDirectory(rangeID, true), "error", cause)
	case errors.Is(cause, storage.ErrCorrupt):
		logger.Error("replica is damaged and will be rebuilt, unless its rows can be read again", "range_id", rangeID, "error", cause)
	default:
		failure.state = StateViolated
		logger.Error("replica is stopped until a restart; its rows and log are kept", "range_id", rangeID, "applied_index", appliedIndex, "error", cause)
	}
	rp.failures = append(rp.failures, failure)
}

// ForgetFailure is called when the replica is created again or deleted.
func (rp *Repairer[R]) ForgetFailure(failure *Failure[R]) {
	rp.failures = slices.DeleteFunc(rp.failures, func(other *Failure[R]) bool { return other == failure })
}

// HandleTick sends the notices that are due, and advances the repair.
func (rp *Repairer[R]) HandleTick() {
	tick := rp.options.Store.GetTick()
	for _, failure := range rp.failures {
		if tick >= failure.noticeTick {
			failure.noticeTick = tick + noticeTickCount
			failure.Replica.SendNotices(failure.NeedsSnapshot())
		}
	}
	switch {
	case rp.isBusy:
	case rp.hasDamage() && tick >= rp.recheckTick, !rp.hasDamage() && rp.options.Engine.HasSuspectTables():
		rp.locateDamage()
	default:
		rp.removeDamage()
	}
}

func (rp *Repairer[R]) hasDamage() bool { return len(rp.damage) > 0 || rp.storeDamage != nil }

// IsDamaged reports whether the span of descriptor has damaged keys that are not excised yet.
func (rp *Repairer[R]) IsDamaged(descriptor *protocol.Descriptor) bool {
	return rp.damage.Overlaps(descriptor.StartKey, descriptor.EndKey)
}

// locateDamage is step 1.
func (rp *Repairer[R]) locateDamage() {
	store := rp.options.Store
	var damage storage.Damage
	var storeDamage error
	rp.isBusy = true
	rp.options.Loop.Go(func() {
		if damage, storeDamage = rp.options.Engine.LocateDamage(); !errors.Is(storeDamage, storage.ErrCorrupt) {
			store.CheckIO("locate damage", storeDamage)
		}
	}, func() {
		if storeDamage != nil && rp.storeDamage == nil {
			rp.options.Logger.Error("store is damaged and would not survive a restart; it runs on until its ranges can do without it", "error", storeDamage)
		} else if storeDamage != nil && store.IsRedundant() {
			store.CheckIO("locate damage", storeDamage)
		}
		if !rp.hasDamage() {
			rp.recheckTickCount = 0
		}
		rp.recheckTickCount = min(max(2*rp.recheckTickCount, minRecheckTickCount), maxRecheckTickCount)
		rp.damage, rp.storeDamage, rp.recheckTick, rp.isBusy = damage, storeDamage, store.GetTick()+rp.recheckTickCount, false
		rp.removeDamage()
	})
}

// removeDamage starts step 2 for the damaged replicas, and step 4 once none is left.
func (rp *Repairer[R]) removeDamage() {
	store := rp.options.Store
	canExcise := len(rp.damage) > 0 && !store.StopReplicas(rp.IsDamaged)
	for _, f := range rp.failures {
		descriptor := f.Replica.GetDescriptor()
		switch isDamaged := rp.IsDamaged(descriptor); {
		case f.state == StateViolated && isDamaged:
			f.state = StateDamaged
		case f.state == StateDamaged && !isDamaged && !f.isOutvoted && store.GetTick() >= f.reopenTick && !store.IsReceivingSnapshot(descriptor.ID):
			f.state = StateReopening
			f.Replica.ReopenReplica(func() { f.state, f.reopenTick = StateDamaged, store.GetTick()+minRecheckTickCount })
		}
	}
	if canExcise {
		rp.exciseDamage()
	}
}

// DiscardRows is step 3.
func (rp *Repairer[R]) DiscardRows(failure *Failure[R]) {
	descriptor := failure.Replica.GetDescriptor()
	if failure.state != StateDamaged {
		invariant.Failf("the rows of range_id=%d are discarded in state=%d, expected state=%d", descriptor.ID, failure.state, StateDamaged)
	}
	failure.state = StateDeleting
	failure.Replica.DeleteRows(func() {
		if err := rp.options.Engine.LinkSpan(rp.getLinkDirectory(descriptor.ID, failure.isOutvoted), descriptor.StartKey, descriptor.EndKey); err != nil {
			rp.options.Logger.Warn("cannot keep the damaged rows until their snapshot is installed", "range_id", descriptor.ID, "error", err)
		}
	}, func() { failure.state, failure.noticeTick = StateMissing, 0 })
}

// BlocksInstallation reports whether a snapshot with descriptor must wait for step 3 or 4.
func (rp *Repairer[R]) BlocksInstallation(failure *Failure[R], descriptor *protocol.Descriptor) bool {
	return failure.state == StateDeleting || failure.state == StateMissing && rp.IsDamaged(descriptor)
}

// exciseDamage is step 4.
func (rp *Repairer[R]) exciseDamage() {
	damage, isDone := rp.damage, false
	rp.isBusy = true
	rp.options.Store.RunStorageJob(func() {
		var err error
		isDone, err = rp.options.Engine.ExciseDamage(damage)
		rp.options.Store.CheckIO("excise damage", err)
	}, func() {
		if isDone {
			rp.damage, rp.isBusy = nil, false
		} else {
			rp.locateDamage()
		}
	})
}

// getLinkDirectory returns the directory that keeps the sstables of a damaged replica until it is
// rebuilt, because they may be the last copy of its intact rows.
func (rp *Repairer[R]) getLinkDirectory(rangeID protocol.RangeID, isOutvoted bool) string {
	name := fmt.Sprintf("damaged-%d", rangeID)
	if isOutvoted {
		name = fmt.Sprintf("outvoted-%d", rangeID)
	}
	return rp.options.FS.PathJoin(rp.options.Directory, name)
}

// DeleteLinks deletes those of step 3, which an earlier process may have made.
func (rp *Repairer[R]) DeleteLinks(rangeID protocol.RangeID) {
	rp.options.Store.RunStorageJob(func() {
		rp.options.Store.CheckIO("delete damaged rows", rp.options.FS.RemoveAll(rp.getLinkDirectory(rangeID, false)))
	}, func() {})
}
