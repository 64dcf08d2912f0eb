// Package liveness detects failures between processes, so that idle ranges need no heartbeats of
// their own, and detects a store that was restarted from an old copy of its disk.
package liveness

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Peer is what a store knows of the node at one address.
type Peer struct {
	Address string
	// Store is the ID in the peer's latest frame, or zero before the first.
	Store protocol.StoreID

	last            header
	clockOffset     time.Duration
	watchCount      int
	silentTickCount int
	hasSent         bool
	isUp            bool
}

// IsUp reports whether frames currently pass in both directions and the peer has confirmed that
// the local store is not an old copy. Raft messages are exchanged only with such a peer.
func (p *Peer) IsUp() bool { return p.isUp }

// GetWallTime estimates the peer's clock at the local monotonic time now.
func (p *Peer) GetWallTime(now time.Duration) time.Time {
	return time.Unix(0, int64(now+p.clockOffset))
}

func (p *Peer) isReceiving() bool { return p.silentTickCount < protocol.SilentHeartbeatLimit }

// getPace returns the pace that the peer asks for. The request of a silent peer lapses.
func (p *Peer) getPace() pace {
	if !p.isReceiving() {
		return paceIdle
	}
	return p.last.pace
}

// Options configures a Monitor.
type Options struct {
	Loop  eventloop.Loop
	Store protocol.StoreID
	// Counter is the sync counter that the store recovered from its disk.
	Counter   uint64
	Witnesses *Witnesses
	// SendHeartbeat must cause a frame to be sent to peer soon.
	SendHeartbeat func(peer *Peer)
	// OnChange is called when peer.IsUp has changed. A restart appears as down and then up.
	OnChange func(peer *Peer)
	// OnRollback is called when a peer proves that the local disk went back. It does not return.
	OnRollback func(error)
}

// Monitor tracks the peers of one store through a header on every frame.
//
// The store increments its sync counter with each log write, and headers carry the synced value.
// Until a peer has answered the current incarnation, it is only told the recovered value. An answer
// that reports a higher one therefore proves that the disk has lost writes.
type Monitor struct {
	options     Options
	incarnation uint64
	counter     uint64
	byAddress   map[string]*Peer
	peers       []*Peer
	// hasAnswered holds the stores that have answered this incarnation.
	hasAnswered map[protocol.StoreID]bool
	isActive    bool
	// idleTick is the latest tick that counted for the peers at paceIdle.
	idleTick int
}

// NewMonitor returns a Monitor with no peers.
func NewMonitor(options Options) *Monitor {
	return &Monitor{
		options:     options,
		incarnation: options.Loop.GetRandom().Uint64() | 1,
		counter:     options.Counter,
		byAddress:   make(map[string]*Peer),
		hasAnswered: make(map[protocol.StoreID]bool),
	}
}

// SetCounter records that the log batch with counter is durable.
func (m *Monitor) SetCounter(counter uint64) { m.counter = counter }

// SetActive selects whether failures of and by this store must be detected at the full rate of
// heartbeats. Two stores of which neither is active exchange protocol.IdleHeartbeatFactor times fewer.
func (m *Monitor) SetActive(isActive bool) {
	if isActive && !m.isActive {
		for _, peer := range m.peers {
			m.options.SendHeartbeat(peer)
		}
	}
	m.isActive = isActive
}

// IsIdle reports whether Tick is needed only once in protocol.IdleHeartbeatFactor intervals.
func (m *Monitor) IsIdle() bool {
	return !m.isActive && !slices.ContainsFunc(m.peers, func(peer *Peer) bool { return peer.getPace() != paceIdle })
}

// getPace returns the pace that this store asks of peer.
func (m *Monitor) getPace(peer *Peer) pace {
	switch {
	case m.isActive:
		return paceActive
	case peer.getPace() == paceActive:
		return paceFollowing
	default:
		return paceIdle
	}
}

// Watch exchanges heartbeats with address until a matching call to Unwatch.
func (m *Monitor) Watch(address string) *Peer {
	peer := m.getPeer(address)
	if peer.watchCount++; peer.watchCount == 1 {
		m.options.SendHeartbeat(peer)
	}
	return peer
}

// Unwatch undoes one Watch.
func (m *Monitor) Unwatch(peer *Peer) { peer.watchCount-- }

// HaveAllAnswered reports whether every watched peer has answered this incarnation.
func (m *Monitor) HaveAllAnswered() bool {
	return !slices.ContainsFunc(m.peers, func(peer *Peer) bool { return peer.watchCount > 0 && !m.hasAnswered[peer.Store] })
}

// AppendHeader appends the header of a frame that is about to be sent to peer.
func (m *Monitor) AppendHeader(buffer []byte, peer *Peer) []byte {
	peer.hasSent = true
	outgoing := header{
		store:             m.options.Store,
		incarnation:       m.incarnation,
		counter:           m.options.Counter,
		wallTime:          uint64(m.options.Loop.GetWallTime().UnixNano()),
		echoedIncarnation: peer.last.incarnation,
		witnessedCounter:  m.options.Witnesses.counters[peer.Store],
		isReceiving:       peer.isReceiving(),
		isWatching:        peer.watchCount > 0,
		pace:              m.getPace(peer),
	}
	if m.hasAnswered[peer.Store] {
		outgoing.counter = m.counter
	}
	return outgoing.appendTo(buffer)
}

// ReadHeader consumes the header of a frame from address. It returns nil if the rest of the frame
// must be dropped.
func (m *Monitor) ReadHeader(address string, reader *codec.Reader) *Peer {
	incoming := readHeader(reader)
	if reader.Err() != nil {
		return nil
	}
	peer := m.getPeer(address)
	hasRestarted := incoming.incarnation != peer.last.incarnation
	if hasRestarted {
		m.setUp(peer, false)
	}
	isAnswer := incoming.echoedIncarnation == m.incarnation
	if hasRestarted || !isAnswer || !peer.isReceiving() || incoming.pace > peer.last.pace {
		m.options.SendHeartbeat(peer)
	}
	peer.Store, peer.last, peer.silentTickCount = incoming.store, incoming, 0
	peer.clockOffset = time.Duration(incoming.wallTime) - m.options.Loop.Now()
	if !isAnswer {
		return nil
	}
	m.recordAnswer(address, peer.Store, incoming.witnessedCounter)
	m.options.Witnesses.raiseCounter(peer.Store, incoming.counter)
	if m.setUp(peer, incoming.isReceiving); !peer.isUp {
		return nil
	}
	return peer
}

// recordAnswer checks the first answer of store to this incarnation.
func (m *Monitor) recordAnswer(address string, store protocol.StoreID, witnessedCounter uint64) {
	if m.hasAnswered[store] {
		return
	}
	if witnessedCounter > m.options.Counter {
		m.options.OnRollback(fmt.Errorf("peer %s has seen sync counter %d, but the disk holds %d",
			address, witnessedCounter, m.options.Counter))
	}
	m.hasAnswered[store] = true
}

// HandleDisconnect marks the peer at address as down.
func (m *Monitor) HandleDisconnect(address string) {
	if peer := m.byAddress[address]; peer != nil {
		peer.silentTickCount = protocol.SilentHeartbeatLimit
		m.setUp(peer, false)
	}
}

// Tick must be called every heartbeat interval, of which tick is the number, unless IsIdle.
func (m *Monitor) Tick(tick int) {
	isIdleTick := tick-m.idleTick >= protocol.IdleHeartbeatFactor
	if isIdleTick {
		m.idleTick = tick
	}
	for _, peer := range m.peers {
		isCounted := isIdleTick || m.getPace(peer) != paceIdle
		if isCounted {
			if peer.silentTickCount++; !peer.isReceiving() {
				m.setUp(peer, false)
			}
		}
		if isCounted || peer.getPace() != paceIdle {
			if !peer.hasSent && (peer.watchCount > 0 || peer.last.isWatching && peer.isReceiving()) {
				m.options.SendHeartbeat(peer)
			}
			peer.hasSent = false
		}
	}
	m.peers = slices.DeleteFunc(m.peers, func(peer *Peer) bool {
		isUnused := peer.watchCount == 0 && !peer.isReceiving()
		if isUnused {
			delete(m.byAddress, peer.Address)
		}
		return isUnused
	})
}

func (m *Monitor) getPeer(address string) *Peer {
	peer := m.byAddress[address]
	if peer == nil {
		peer = &Peer{Address: address, silentTickCount: protocol.SilentHeartbeatLimit}
		m.byAddress[address] = peer
		m.peers = append(m.peers, peer)
	}
	return peer
}

func (m *Monitor) setUp(peer *Peer, isUp bool) {
	if peer.isUp != isUp {
		peer.isUp = isUp
		m.options.OnChange(peer)
	}
}
