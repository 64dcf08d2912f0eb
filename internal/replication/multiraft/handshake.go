package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
)

const (
	// joinWarningTickCount is the wait for observers that is logged.
	joinWarningTickCount = 40
	// foreignTickCount is how long a quorum of observers may fail to recognize a store.
	foreignTickCount = 100
	// anchorDelay, before scaling, is how long the anchor trails the log.
	anchorDelay = 100 * time.Millisecond
	// A deleted volatile anchor is noticed after volatileCheckInterval. A failure to recreate it is retried after volatileRetryInterval.
	volatileCheckInterval = time.Second
	volatileRetryInterval = time.Minute
)

// handshake keeps a restarted store out of Raft until its observers have answered, and maintains its anchor.
//
// The store joins in three steps, whose order matters:
//
//  1. A quorum of observers answers. A batch before that could raise the counter of an old copy above theirs.
//  2. One batch raises the counter, so that every earlier copy is old, however short this run is.
//  3. The anchor records that counter. Were it first, a crash would leave an intact store below its anchor.
//
// An anchor or an observer can only prove a store old. A store is trusted if nothing suggests a copy and its
// volatile anchor proves it current. Only then, or as members of catchUps, may its replicas stop waiting for an absent voter: see package rejoin.
type handshake struct {
	store         *Store
	observerGroup *liveness.CounterObserverGroup
	fencer        *liveness.Fencer
	// fencedStores are proven to have been fenced by the previous process.
	fencedStores []protocol.StoreID
	// previousFenceOwner is the one that Open has read.
	previousFenceOwner liveness.FenceOwner
	// anchor belongs to a job while isWritingAnchor is set.
	anchor              *provenance.Anchor
	scheduleAnchorWrite func()
	isWritingAnchor     bool
	anchoredCounter     uint64
	volatileAnchor      *provenance.VolatileAnchor
	catchUps            catchUpSet
	// startIncrement is what step 2 adds to the sync counter.
	startIncrement uint64
	// isNew is set if this process drew the store's ID, so that no older copy can exist.
	isNew bool
	// canWrite is set by step 1, and hasJoined by step 3.
	canWrite, hasJoined bool
	// copyEvidence is empty if nothing but a reboot has made the store untrusted.
	copyEvidence string
	// An untrusted store gets isConfirmed from ConfirmRanges or an operator, hasCaughtUp from the next sync of its
	// log, and isTrusted from that of its anchor.
	isConfirmed, hasCaughtUp, isTrusted bool
	unrecognizedTickCount               int
	// probeDescriptor is nil, or the stored descriptor of the observers' range (see unowned.go).
	probeDescriptor *protocol.Descriptor
}

// checkStore decides, after the log has been replayed, whether the store is trusted.
func (h *handshake) checkStore() error {
	s := h.store
	reason, err := h.anchor.CheckStore(s.id, s.logWriter.counter)
	if err == nil && reason != "" {
		err = dataDirectory{s.options.FS, s.options.Directory}.syncFiles() // They may be a copy that is still in the page cache.
	}
	if err == nil {
		h.previousFenceOwner, err = dataDirectory{s.options.FS, s.options.Directory}.readFenceOwner()
	}
	isInherited := reason == provenance.ReasonNotCaughtUp || reason == provenance.ReasonCopyNotCaughtUp
	if reason != "" && !isInherited {
		h.previousFenceOwner.Incarnation = 0 // The process on the original may still run, and release its fences.
	}
	// The process may have stopped between the sync of a batch and its record.
	recorded, found := h.volatileAnchor.ReadCounter(s.id)
	if recorded > s.logWriter.counter {
		h.copyEvidence = "the machine's memory has a record of a later write"
	} else if reason != provenance.ReasonNotCaughtUp {
		h.copyEvidence = reason
	}
	if h.copyEvidence != "" {
		h.anchor.MarkAsCopy()
	}
	isLastWriteRecorded := slices.Contains([]uint64{0, 1, liveness.StartIncrement}, s.logWriter.counter-recorded)
	var catchUps []provenance.CatchUp
	if isInherited && isLastWriteRecorded {
		catchUps = h.volatileAnchor.ReadCatchUps(s.id)
		h.catchUps.indexCatchUps(catchUps...)
	}
	if !found || !isLastWriteRecorded {
		reason = cmp.Or(reason, "the machine's memory has no record of its last write, as after a reboot or an upgrade")
	}
	if h.isTrusted = reason == "" || h.isNew; !h.isTrusted {
		s.options.Logger.Info("store is untrusted, so its ranges wait for all their voters", "reason", reason, "caught_up_range_count", len(h.catchUps.byRange))
	}
	h.isConfirmed, h.hasCaughtUp = h.isTrusted, h.isTrusted
	if h.startIncrement = liveness.StartIncrement; !h.isTrusted && !isInherited {
		h.startIncrement = liveness.CopyIncrement
	}
	if err == nil && (reason == "" || len(catchUps) > 0) {
		err = h.volatileAnchor.WriteCounter(s.id, s.logWriter.counter, reason == "", catchUps...)
	}
	return err
}

// checkAddress refuses a store without an owner file whose descriptors show it to be another node's.
func (h *handshake) checkAddress() error {
	s, expected := h.store, h.store.options.Provenance.Owner.Address
	if h.anchor.HasOwner() || len(s.recovered) == 0 {
		return nil
	}
	if self, _ := s.recovered[0].descriptor.FindStore(s.id); self.Address != expected {
		return fmt.Errorf("%w: it belongs to another node: its replicas have address=%q, expected address=%q", provenance.ErrForeignDirectory, self.Address, expected)
	}
	return nil
}

// mayBeForeign reports whether only the observers can tell that the store belongs to this cluster.
func (h *handshake) mayBeForeign() bool {
	return !h.anchor.HasOwner() && h.store.logWriter.counter > 0 && h.store.options.CounterObserverKey != nil
}

func (h *handshake) startHandshake() {
	s := h.store
	h.scheduleAnchorWrite = eventloop.NewDelayedTrigger(s.options.Loop, s.options.Timing.Apply(anchorDelay), h.writeAnchor)
	h.observerGroup = liveness.NewCounterObserverGroup(s.monitor, s.options.Seeds, s.options.Network.Send, func() liveness.StoreStatus {
		return liveness.StoreStatus{Waits: s.listWaits(), HasSharedAnchor: s.options.HasSharedAnchor}
	})
	h.observerGroup.ObserveDescriptor(h.probeDescriptor)
	h.startFencer()
	h.tickHandshake()
	if s.options.Provenance.CreateVolatileFile != nil {
		h.maintainVolatileAnchor()
	}
}

// maintainVolatileAnchor has a timer of its own, because an idle store writes no log batch.
func (h *handshake) maintainVolatileAnchor() {
	options := &h.store.options
	var isRecreated bool
	var err error
	options.Loop.Go(func() { isRecreated, err = h.volatileAnchor.RecreateDeletedFile() }, func() {
		delay := volatileCheckInterval
		if err != nil {
			delay = volatileRetryInterval
			options.Logger.Warn("cannot recreate the deleted volatile anchor, so the next start counts as a reboot", "path", options.Provenance.VolatileFile, "error", err)
		} else if isRecreated {
			options.Logger.Info("recreated the deleted volatile anchor", "path", options.Provenance.VolatileFile)
		}
		options.Loop.After(delay, h.maintainVolatileAnchor)
	})
}

func (h *handshake) tickHandshake() {
	if h.store.options.CounterObserverKey != nil {
		h.tickObserverGroup()
	}
	h.joinIfConfirmed()
}

func (h *handshake) tickObserverGroup() {
	s := h.store
	if r := s.byStartKey.findReplica(s.options.CounterObserverKey); r != nil {
		h.observerGroup.ObserveDescriptor(r.descriptor)
	}
	h.observerGroup.Tick(s.tickCount, !h.canWrite)
	if h.hasJoined {
		h.fencer.Tick(s.tickCount)
	}
	if !h.canWrite && s.tickCount == joinWarningTickCount {
		s.options.Logger.Warn("store has not joined: a majority of the oracle's hosts has not confirmed it")
	}
	if h.observerGroup.MayBeForeign() && h.observerGroup.HasQuorumAnswered() {
		if h.unrecognizedTickCount++; h.unrecognizedTickCount == foreignTickCount {
			s.options.Fail(fmt.Errorf("%w: it belongs to another cluster: no node of this one knows store=%d", provenance.ErrForeignDirectory, s.id))
		}
	}
}

func (h *handshake) joinIfConfirmed() {
	s := h.store
	if h.canWrite {
		return
	}
	h.canWrite = h.isNew || s.options.CounterObserverKey == nil || h.observerGroup.HasQuorumAnswered() && !h.observerGroup.MayBeForeign()
	if h.canWrite && h.mayBeForeign() {
		h.adoptDirectory()
	} else if h.canWrite {
		h.syncBatch(h.writeAnchor)
	}
}

// syncBatch calls done after a batch that raises the sync counter, also if it has no records.
func (h *handshake) syncBatch(done func()) {
	batch := h.store.logWriter.open
	batch.raisesCounter, batch.callbacks = true, append(batch.callbacks, done)
	h.store.scheduler.triggerStep()
}

// writeAnchor brings the anchor up to date in a job, for which only the join waits.
func (h *handshake) writeAnchor() {
	s := h.store
	counter, isTrusted := s.logWriter.counter, h.hasCaughtUp
	if h.isWritingAnchor || counter == h.anchoredCounter && isTrusted == h.isTrusted {
		return
	}
	h.isWritingAnchor = true
	s.options.Loop.Go(func() { s.checkIO("write anchor", h.anchor.Write(counter, isTrusted)) }, func() {
		if isTrusted && !h.isTrusted {
			s.options.Logger.Info("store has caught up, and is trusted")
		}
		h.isWritingAnchor, h.anchoredCounter, h.isTrusted = false, counter, isTrusted
		if !h.hasJoined {
			h.hasJoined = true
			h.observerGroup.ReportSoon()
			s.options.Logger.Info("store joined", "store", s.id, "replica_count", len(s.replicas))
			s.tickRejoiningReplicas()
		}
		h.scheduleAnchorWrite()
	})
}

// IsTrusted reports whether the store could restart beside a dead node.
func (s *Store) IsTrusted() bool { return s.handshake.isTrusted }

// IsRecovering reports whether the store is untrusted, or has a replica that has not caught up since it was opened.
func (s *Store) IsRecovering() bool { return !s.handshake.isTrusted || len(s.rejoining) > 0 }

// CountRecoveringReplicas returns the number of replicas that have not caught up since they were opened.
func (s *Store) CountRecoveringReplicas() int { return len(s.rejoining) }

// NeedsRangeList reports whether only a call of ConfirmRanges is missing for the store to be trusted.
func (s *Store) NeedsRangeList() bool { return !s.handshake.isConfirmed && len(s.rejoining) == 0 }

// ConfirmRanges takes all ranges that placement lists for the store, and makes the store trusted if
// they have caught up. Its own replicas would not do: an old copy has forgotten the newer ones.
func (s *Store) ConfirmRanges(rangeIDs []protocol.RangeID) {
	for _, rangeID := range rangeIDs {
		if r := s.replicas[rangeID]; r == nil || !r.isRunning() {
			return
		}
	}
	if s.NeedsRangeList() && s.handshake.hasJoined {
		s.handshake.beginTrust()
	}
}

// beginTrust first syncs the entries and votes with which the replicas caught up.
func (h *handshake) beginTrust() {
	h.isConfirmed = true
	h.syncBatch(func() {
		h.hasCaughtUp = true
		h.writeAnchor()
	})
}

func (h *handshake) describeDisk() *protocol.DiskState {
	state := &protocol.DiskState{Incarnation: h.store.monitor.GetIncarnation(), IsTrusted: h.isConfirmed}
	if h.probeDescriptor != nil {
		state.CopyEvidence = "it has storage format 1, which has no anchor"
	} else if !state.IsTrusted {
		state.CopyEvidence = h.copyEvidence
	}
	return state
}

// trustDisk takes an operator's statement that the disk is current, in place of the volatile anchor. All other evidence
// keeps its effect: the store still needs its observers to join, retires below their counters, and keeps its durable floors.
func (h *handshake) trustDisk() {
	if state := h.describeDisk(); !state.IsTrusted && state.CopyEvidence == "" {
		h.store.options.Logger.Warn("an operator has confirmed that the disk was not restored from a copy")
		h.store.ticker.markActive()
		h.beginTrust()
	}
}
