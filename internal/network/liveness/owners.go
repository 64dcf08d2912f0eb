package liveness

import (
	"maps"

	"github.com/kalden/kalden/internal/network/protocol"
)

// silentOwnerTickCount is 150 to 200 ms. A mistake costs only the retry of the attempts that are rolled back.
const silentOwnerTickCount = 4

// Owners tracks which senders of requests are alive, so that the locks of a dead one can be
// resolved without waiting for them to age.
type Owners struct{ byID map[protocol.OwnerID]*owner }

type owner struct {
	peer            string
	silentTickCount int
}

// NewOwners returns a table in which no owner is alive.
func NewOwners() *Owners { return &Owners{byID: make(map[protocol.OwnerID]*owner)} }

// Observe records a frame that ownerID sent from peer.
func (o *Owners) Observe(ownerID protocol.OwnerID, peer string) {
	if known := o.byID[ownerID]; known != nil {
		*known = owner{peer: peer}
	} else {
		o.byID[ownerID] = &owner{peer: peer}
	}
}

// IsAlive reports whether ownerID is connected and has sent a frame recently.
func (o *Owners) IsAlive(ownerID protocol.OwnerID) bool { return o.byID[ownerID] != nil }

// HandleDisconnect forgets the owners whose last frame came from peer.
func (o *Owners) HandleDisconnect(peer string) {
	maps.DeleteFunc(o.byID, func(_ protocol.OwnerID, known *owner) bool { return known.peer == peer })
}

// Tick must be called every heartbeat interval.
func (o *Owners) Tick() {
	maps.DeleteFunc(o.byID, func(_ protocol.OwnerID, known *owner) bool {
		known.silentTickCount++
		return known.silentTickCount >= silentOwnerTickCount
	})
}
