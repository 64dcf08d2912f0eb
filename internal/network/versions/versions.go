// Package versions defines the wire versions, and tracks the one that the cluster uses.
//
// A wire version covers the framing, all frames, and all operations of Raft logs. A binary decodes
// every version from Oldest to Latest, and originates a frame or operation only while the version that
// introduced it is active. The cluster version is the highest active one. Placement replicates it, and
// raises it once every node and gateway supports a higher one. It never falls.
package versions

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// Version is a wire version.
type Version uint16

// This binary supports the versions from Oldest to Latest. To allow a rolling upgrade, Oldest must not
// exceed Latest of the previous release.
const (
	Oldest Version = 5
	Latest Version = 6
)

// Negotiation is the first version whose processes can connect to those of another.
const Negotiation Version = 3

// ErrInactive reports an operation of a version above the cluster version.
var ErrInactive = errors.New("the upgrade of the cluster is not finished")

// Tracker holds the highest cluster version that a process has learned. It is safe for concurrent use.
type Tracker struct {
	known  atomic.Uint32
	raised chan struct{}
}

// NewTracker returns a Tracker that starts at known, which is zero if the process has learned none.
func NewTracker(known Version) *Tracker {
	tracker := &Tracker{raised: make(chan struct{}, 1)}
	tracker.known.Store(uint32(known))
	return tracker
}

// GetKnown returns the highest observed version, or zero. It exceeds Latest if this binary is too old.
func (t *Tracker) GetKnown() Version { return Version(t.known.Load()) }

// GetActive returns the highest version whose operations this process may originate.
func (t *Tracker) GetActive() Version { return max(t.GetKnown(), Oldest) }

// IsActive reports whether every node and gateway supports version. A true result is permanent. Processes
// learn it at different times, so the Apply of a state machine must not depend on it.
// On a nil Tracker, every version is active.
func (t *Tracker) IsActive(version Version) bool { return t == nil || version <= t.GetActive() }

// Require returns ErrInactive unless IsActive(version).
func (t *Tracker) Require(version Version) error {
	if t.IsActive(version) {
		return nil
	}
	return fmt.Errorf("%w: the operation needs cluster version=%d, and the cluster has version=%d", ErrInactive, version, t.GetActive())
}

// ObserveVersion records that the cluster has reached version.
func (t *Tracker) ObserveVersion(version Version) {
	for known := t.known.Load(); known < uint32(version); known = t.known.Load() {
		if t.known.CompareAndSwap(known, uint32(version)) {
			select {
			case t.raised <- struct{}{}:
			default:
			}
		}
	}
}

// GetRaiseSignal returns a channel, for one receiver, that is readable after GetKnown has risen.
func (t *Tracker) GetRaiseSignal() <-chan struct{} { return t.raised }

// CheckBinary fails if the cluster version is one that this binary does not support.
func (t *Tracker) CheckBinary() error {
	if known := t.GetKnown(); known > Latest {
		return fmt.Errorf("the cluster has version=%d, and this binary supports wire versions %d to %d: install a newer kalden", known, Oldest, Latest)
	}
	return nil
}
