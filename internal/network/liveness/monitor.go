// Package liveness detects failures between processes, so that idle ranges need no heartbeats of
// their own, and detects a store that was restarted from an old copy of its disk.
package liveness

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
)

var errAbandoned = errors.New("an operator has accepted the loss of this store")

// Peer is what a store knows of the node at one address.
type Peer struct {
	Address string
	// Store is the ID in the peer's latest frame, or zero before the first.
	Store protocol.StoreID

	last header
	// challenge must be echoed by every accepted frame. It changes with the peer's incarnation, so
	// once a frame of a restarted peer is accepted, no delayed frame of its predecessor is.
	challenge  uint64
	watchCount int
	// silentTickCount jumps to maxSilentTickCount at the limit, which sets hasTimedOut, and when the connection closes.
	silentTickCount int
	hasTimedOut     bool
	hasSent         bool
	isUp            bool
	// awaitsRelease is set from the first frame of a fenced store.
	awaitsRelease bool
	frameTime     time.Duration
	suspicion
}

// IsUp reports whether frames currently pass in both directions and the peer has confirmed that
// the local store is not an old copy. Raft messages are exchanged only with such a peer.
func (p *Peer) IsUp() bool { return p.isUp }

// IsSilent reports whether no frames of store arrive from the peer's address.
func (p *Peer) IsSilent(store protocol.StoreID) bool { return !p.isReceiving() || p.Store != store }

// GetFrameTime returns the arrival time of the latest frame, also of a peer that does not receive.
func (p *Peer) GetFrameTime() time.Duration { return p.frameTime }

// IsWatched reports whether a local replica shares its range with the peer.
func (p *Peer) IsWatched() bool { return p.watchCount > 0 }

func (p *Peer) isReceiving() bool { return p.silentTickCount < maxSilentTickCount }

// getPace returns the pace that the peer asks for. The request of a silent peer lapses.
func (p *Peer) getPace() pace {
	if !p.isReceiving() {
		return paceIdle
	}
	return p.last.pace
}

// Options configures a Monitor.
type Options struct {
	Loop   eventloop.Loop
	Timing protocol.Timing
	Store  protocol.StoreID
	// Logger may be nil.
	Logger *slog.Logger
	// Counter is the sync counter that the store recovered from its disk.
	Counter          uint64
	ObservedCounters *ObservedCounters
	// MayBeForeign is set for a store that could belong to another cluster. Until the CounterObserverGroup has
	// recognized it, it sends nothing that another store would record.
	MayBeForeign bool
	// SendHeartbeat must cause a frame to be sent to peer soon.
	SendHeartbeat func(peer *Peer)
	// OnChange is called when peer.IsUp has changed. A restart appears as down and then up.
	OnChange func(peer *Peer)
	// OnSuspicion is called when peer.IsSuspected has become true.
	OnSuspicion func(peer *Peer)
	// OnRollback is called when a peer proves that the local disk went back. It does not return.
	OnRollback func(error)
	// OnAbandon is called after an operator has given up another store.
	OnAbandon func(store protocol.StoreID)
}

// Monitor tracks the peers of one store through a header on every frame.
//
// The store increments its sync counter with each log write, and headers carry the synced value.
// Until a peer has answered the current incarnation, it is only told the recovered value. An answer
// that reports a higher one therefore proves that the disk has lost writes. A peer that has seen a later
// incarnation of a store refuses the earlier ones.
type Monitor struct {
	options        Options
	incarnation    uint64
	counter        uint64
	challengeCount uint64
	mayBeForeign   bool
	byAddress      map[string]*Peer
	peers          []*Peer
	// hasAnswered holds the stores that have answered this incarnation.
	hasAnswered map[protocol.StoreID]bool
	isActive    bool
	// idleTick is the latest tick that counted for the peers at paceIdle.
	idleTick int
	// checkTime is that of the latest checkQuietPeers.
	checkTime     time.Duration
	scheduleCheck func()
	silenceLimit  silenceLimit
	// fences and onFencedFrame belong to the Fencer. heldFences are those of other stores.
	fences        map[protocol.StoreID]*fence
	onFencedFrame func(store protocol.StoreID)
	heldFences    map[protocol.StoreID]*heldFences
}

// NewMonitor returns a Monitor with no peers.
func NewMonitor(options Options) *Monitor {
	m := &Monitor{
		options:      options,
		incarnation:  options.Loop.GetRandom().Uint64() | 1,
		counter:      options.Counter,
		mayBeForeign: options.MayBeForeign,
		silenceLimit: silenceLimit{tickCount: protocol.SilentHeartbeatLimit},
		byAddress:    make(map[string]*Peer),
		hasAnswered:  make(map[protocol.StoreID]bool),
		fences:       make(map[protocol.StoreID]*fence),
		heldFences:   make(map[protocol.StoreID]*heldFences),
	}
	m.scheduleCheck = eventloop.NewDelayedTrigger(options.Loop, options.Timing.Apply(suspicionCheckInterval), m.checkQuietPeers)
	return m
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

// IsPeer reports whether heartbeats are exchanged with address.
func (m *Monitor) IsPeer(address string) bool { return m.byAddress[address] != nil }

// ListLivePeers returns the addresses of the watched peers that are up.
func (m *Monitor) ListLivePeers() (addresses []string) {
	for _, peer := range m.peers {
		if peer.watchCount > 0 && peer.isUp {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

// ListSilentPeers returns the addresses of the watched peers that are not up.
func (m *Monitor) ListSilentPeers() (addresses []string) {
	for _, peer := range m.peers {
		if peer.watchCount > 0 && !peer.isUp {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

// AreAllPeersUp reports whether every watched peer is up.
func (m *Monitor) AreAllPeersUp() bool {
	return !slices.ContainsFunc(m.peers, func(peer *Peer) bool { return peer.watchCount > 0 && !peer.isUp })
}

// GetIncarnation returns the random number that identifies this run of the store.
func (m *Monitor) GetIncarnation() uint64 { return m.incarnation }

// IsAbandoned reports whether an operator has given up store.
func (m *Monitor) IsAbandoned(store protocol.StoreID) bool {
	return slices.Contains(m.options.ObservedCounters.abandoned, store)
}

// ListAbandonedStores returns the stores that operators have given up. The result must not be modified.
func (m *Monitor) ListAbandonedStores() []protocol.StoreID {
	return m.options.ObservedCounters.abandoned
}

// AbandonStores excludes stores forever: they are never up again, and retire when they learn of it.
// The next log batch makes that durable, so it precedes every vote that depends on it.
func (m *Monitor) AbandonStores(stores []protocol.StoreID) {
	for _, store := range stores {
		if store == m.options.Store {
			m.options.OnRollback(errAbandoned)
		}
		if m.IsAbandoned(store) {
			continue
		}
		m.options.ObservedCounters.raiseCounter(store, abandonedCounter)
		m.setStoreDown(store)
		m.options.OnAbandon(store)
	}
}

func (m *Monitor) setStoreDown(store protocol.StoreID) {
	for _, peer := range m.peers {
		if peer.Store == store {
			m.setUp(peer, false)
		}
	}
}

// AppendHeader appends the header of a frame that is about to be sent to peer.
func (m *Monitor) AppendHeader(buffer []byte, peer *Peer) []byte {
	peer.hasSent = true
	outgoing := header{
		store:           m.options.Store,
		incarnation:     m.incarnation,
		counter:         m.options.Counter,
		challenge:       peer.challenge,
		echoedChallenge: peer.last.challenge,
		observedCounter: m.options.ObservedCounters.counters[peer.Store],
		isReceiving:     peer.isReceiving() && !m.IsFenced(peer.Store),
		isWatching:      peer.watchCount > 0,
		isProbe:         peer.isProbeDue,
		pace:            m.getPace(peer),
	}
	peer.isProbeDue = false
	if m.mayBeForeign {
		outgoing.counter = 0
	} else if m.hasAnswered[peer.Store] {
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
		m.observeIncarnation(incoming.store, incoming.incarnation)
	}
	if hasRestarted && peer.last.incarnation != 0 {
		peer.challenge = m.newChallenge()
		m.setUp(peer, false)
	} else if !hasRestarted {
		m.recordSilence(peer)
	}
	peer.hasTimedOut = false
	isAnswer := incoming.echoedChallenge == peer.challenge
	if incoming.challenge != peer.last.challenge || !isAnswer || !peer.isReceiving() || incoming.pace > peer.last.pace || incoming.isProbe {
		m.options.SendHeartbeat(peer)
	}
	peer.Store, peer.last, peer.silentTickCount, peer.frameTime = incoming.store, incoming, 0, m.options.Loop.Now()
	if peer.awaitsRelease = m.IsFenced(peer.Store); peer.awaitsRelease {
		m.onFencedFrame(peer.Store)
	}
	// An abandoned store may know that the local one is old, but the operator has accepted that.
	if !isAnswer || m.IsAbandoned(peer.Store) {
		return nil
	}
	m.recordAnswer(address, peer.Store, incoming.observedCounter)
	m.options.ObservedCounters.raiseCounter(peer.Store, incoming.counter)
	if m.setUp(peer, incoming.isReceiving && !peer.awaitsRelease && !m.isSuperseded(peer.Store, incoming.counter)); !peer.isUp {
		return nil
	}
	m.recordFrame(peer, reader.Len() > 0)
	return peer
}

func (m *Monitor) isSuperseded(store protocol.StoreID, counter uint64) bool {
	return isSuperseded(counter, m.options.ObservedCounters.counters[store])
}

// recordAnswer checks an answer of store to this incarnation. Only the first cannot include its own counters.
func (m *Monitor) recordAnswer(address string, store protocol.StoreID, observedCounter uint64) {
	if observedCounter == abandonedCounter {
		m.options.OnRollback(errAbandoned)
	}
	counter := m.counter
	if !m.hasAnswered[store] {
		counter, m.hasAnswered[store] = m.options.Counter, true
	}
	if observedCounter > counter {
		m.options.OnRollback(fmt.Errorf("counter observer %s has seen sync counter %d, but the disk holds %d", address, observedCounter, counter))
	}
}

// HandleDisconnect marks the peer at address as down.
func (m *Monitor) HandleDisconnect(address string) {
	if peer := m.byAddress[address]; peer != nil {
		peer.silentTickCount, peer.hasTimedOut = maxSilentTickCount, false
		m.setUp(peer, false)
	}
}

// Tick must be called every heartbeat interval, of which tick is the number, unless IsIdle.
func (m *Monitor) Tick(tick int) {
	m.observeTickDelay(tick)
	m.reduceSilenceLimit()
	isIdleTick := tick-m.idleTick >= protocol.IdleHeartbeatFactor
	if isIdleTick {
		m.idleTick = tick
	}
	for _, peer := range m.peers {
		isCounted := isIdleTick || m.getPace(peer) != paceIdle
		if isCounted && peer.isReceiving() {
			if peer.silentTickCount++; peer.silentTickCount >= m.silenceLimit.tickCount {
				peer.silentTickCount, peer.hasTimedOut = maxSilentTickCount, peer.watchCount > 0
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
		peer = &Peer{Address: address, challenge: m.newChallenge(), silentTickCount: maxSilentTickCount}
		m.byAddress[address] = peer
		m.peers = append(m.peers, peer)
	}
	return peer
}

func (m *Monitor) newChallenge() uint64 {
	m.challengeCount++
	return m.incarnation + m.challengeCount
}

func (m *Monitor) setUp(peer *Peer, isUp bool) {
	if peer.isUp != isUp {
		peer.isUp, peer.isSuspected = isUp, false
		m.options.OnChange(peer)
	}
}
