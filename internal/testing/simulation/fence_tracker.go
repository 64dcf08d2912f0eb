package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// The second byte of a protocol.FrameCounter about fences.
const (
	fenceRequest byte = iota + 2
	fenceAnswer
	fenceRelay
)

// fenceTracker derives from the frames on the network which hosts hold which fences of each process. It has its own
// decoder and reads no state of a store, so it still expects a recovery if a store forgets a fence or fails to use it.
type fenceTracker struct {
	world     *simworld.World
	histories map[*simworld.Process]*fenceHistory
	// lastArrivalTimes has, by address, the time at which the last frame from there arrives.
	lastArrivalTimes map[string]time.Duration
	// staleArrivalTimes has, for each process, the time at which the last frame of its predecessors arrives.
	staleArrivalTimes map[*simworld.Process]time.Duration
}

func newFenceTracker(world *simworld.World) *fenceTracker {
	return &fenceTracker{world, map[*simworld.Process]*fenceHistory{}, map[string]time.Duration{}, map[*simworld.Process]time.Duration{}}
}

// fenceHistory is what one process has asked the oracle's hosts to hold, and what they have acknowledged.
type fenceHistory struct {
	store       protocol.StoreID
	incarnation uint64
	// lists maps the sequence number of each request to its content.
	lists map[uint64]fenceList
	// answers has the last answer of each host.
	answers map[*simworld.Process]hostAnswer
}

// hostAnswer states that a host held the list with sequence at sendTime.
type hostAnswer struct {
	sequence uint64
	sendTime time.Duration
}

// fenceList names the fenced stores, for the hosts whose descriptor has hostGeneration.
type fenceList struct {
	hostGeneration uint64
	stores         []protocol.StoreID
}

// observeDelays must be called with the delivery delays of each frame that the node process sender sends.
func (t *fenceTracker) observeDelays(sender *simworld.Process, delays []time.Duration) {
	address := sender.GetName()
	if _, hasSent := t.staleArrivalTimes[sender]; !hasSent {
		t.staleArrivalTimes[sender] = t.lastArrivalTimes[address]
	}
	for _, delay := range delays {
		t.lastArrivalTimes[address] = max(t.lastArrivalTimes[address], t.world.Now()+delay)
	}
}

// observeFrame must be called with each frame that the node process sender sends.
func (t *fenceTracker) observeFrame(sender *simworld.Process, frame []byte) error {
	if frame[0] != protocol.FrameCounter {
		return nil
	}
	reader := codec.NewReader(frame[1:])
	kind := reader.ReadUint8()
	if kind == fenceRelay {
		reader.ReadBytes() // The address of the recipient.
		return t.observeFrame(sender, reader.ReadFixed(reader.Len()))
	}
	if kind != fenceRequest && kind != fenceAnswer {
		return nil
	}
	senderStore, recipientStore, incarnation := protocol.StoreID(reader.ReadUint64()), protocol.StoreID(reader.ReadUint64()), reader.ReadUint64()
	reader.ReadFixed(16) // The sync counter and the challenge.
	sequence := reader.ReadUint64()
	reader.ReadFixed(16) // The generation that an answering host has accepted, and the incarnation of the list.
	list := fenceList{hostGeneration: reader.ReadUint64()}
	for range reader.ReadCount() {
		list.stores = append(list.stores, protocol.StoreID(reader.ReadUint64()))
		reader.ReadUvarint() // The sync counter of the fence.
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode fence frame=%x: %w", frame, err)
	}
	if kind == fenceRequest {
		if t.histories[sender] == nil {
			t.histories[sender] = &fenceHistory{senderStore, incarnation, map[uint64]fenceList{}, map[*simworld.Process]hostAnswer{}}
		}
		t.histories[sender].lists[sequence] = list
		return nil
	}
	for _, history := range t.histories {
		if history.store == recipientStore && history.incarnation == incarnation {
			history.answers[sender] = hostAnswer{sequence, t.world.Now()}
		}
	}
	return nil
}

// isHeld reports whether the last list of owner that host has acknowledged is for hostGeneration and fences store.
// A later frame of a predecessor of owner voids that list, because the predecessor may still run and does not keep its fences.
func (t *fenceTracker) isHeld(owner, host *simworld.Process, hostGeneration uint64, store protocol.StoreID) bool {
	history := t.histories[owner]
	if history == nil || history.answers[host].sendTime < t.staleArrivalTimes[owner] {
		return false
	}
	list := history.lists[history.answers[host].sequence]
	return list.hostGeneration == hostGeneration && slices.Contains(list.stores, store)
}
