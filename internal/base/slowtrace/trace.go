// Package slowtrace keeps a bounded record of the recent slow calls of a gateway and of their causes, and histograms of the phases of all calls.
// A fast call costs no allocation. All methods run on the event loop, unless they say otherwise.
package slowtrace

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// MinCallDuration is the latency from which a call is recorded.
	MinCallDuration = 50 * time.Millisecond
	// MinWaitDuration is the duration from which a wait for a range is recorded.
	MinWaitDuration = 25 * time.Millisecond
	// Of the events of one kind and node that end within mergeInterval, only the longest is kept.
	mergeInterval = 250 * time.Millisecond
	// MaxEventCount is the number of events that are kept of each kind.
	MaxEventCount = 1024
)

// Kind classifies events.
type Kind uint8

// Event kinds.
const (
	// KindCall is a client's call, from its arrival to its result.
	KindCall Kind = iota
	// KindRequest is a request of the gateway to a node.
	KindRequest
	// KindLeaderSearch is a period in which a range had no known leader.
	KindLeaderSearch
	// KindPause is a period in which the gateway's event loop started no batch.
	KindPause
	kindCount
)

func (k Kind) String() string { return [...]string{"call", "request", "leader_search", "pause"}[k] }

// Event is one slow operation. StartTime is on the scale of Loop.Now.
type Event struct {
	Kind                Kind
	StartTime, Duration time.Duration
	// Address and RangeID are those of a request or a leader search.
	Address string
	RangeID uint64
	Detail  string
	Steps   []Step
	// MergedCount is the number of events that this one represents, itself included.
	MergedCount int
}

// Step is a part of an event. Address is the node whose response ended it, or empty.
type Step struct {
	Name     string
	Duration time.Duration
	Address  string
}

type mergeKey struct {
	kind    Kind
	address string
}

// Trace holds the events. The zero value is empty.
type Trace struct {
	// now and sourceID describe the response or timeout that is being handled.
	now      time.Duration
	sourceID NodeID
	// addresses is only appended to.
	addresses atomic.Pointer[[]string]

	eventsByKind [kindCount][]*Event
	// mergeable holds the events that ended in the interval before mergeEndTime.
	mergeable    map[mergeKey]*Event
	mergeEndTime time.Duration
}

// NodeID is the short form of a node's address. Zero means no node.
type NodeID uint16

// RegisterNode returns a new ID for address, or zero if all IDs are in use.
func (t *Trace) RegisterNode(address string) NodeID {
	addresses := *cmp.Or(t.addresses.Load(), new([]string))
	if len(addresses) == math.MaxUint16 {
		return 0
	}
	t.addresses.Store(new(append(addresses, address)))
	return NodeID(len(addresses) + 1)
}

// GetAddress returns the address of id, or "" for zero. Any goroutine may call it.
func (t *Trace) GetAddress(id NodeID) string {
	if id == 0 {
		return ""
	}
	return (*t.addresses.Load())[id-1]
}

// SetSource sets the time and the node to which the steps that end from now on are attributed.
func (t *Trace) SetSource(now time.Duration, id NodeID) { t.now, t.sourceID = now, id }

// GetSourceTime returns the time of the latest SetSource.
func (t *Trace) GetSourceTime() time.Duration { return t.now }

// GetSourceID returns the node of the latest SetSource.
func (t *Trace) GetSourceID() NodeID { return t.sourceID }

// GetSourceAddress returns the address of the node of the latest SetSource.
func (t *Trace) GetSourceAddress() string { return t.GetAddress(t.sourceID) }

// RecordEvent adds an event that has just ended. describe fills in Detail and Steps, and is called
// only if the event is kept.
func (t *Trace) RecordEvent(event Event, describe func(*Event)) {
	if endTime := event.StartTime + event.Duration; endTime >= t.mergeEndTime {
		t.mergeable, t.mergeEndTime = make(map[mergeKey]*Event), endTime+mergeInterval
	}
	key := mergeKey{event.Kind, event.Address}
	kept := t.mergeable[key]
	if kept == nil {
		kept = &Event{}
		t.mergeable[key] = kept
		events := t.eventsByKind[event.Kind]
		t.eventsByKind[event.Kind] = append(events[max(0, len(events)+1-MaxEventCount):], kept)
	}
	if kept.MergedCount++; event.Duration > kept.Duration {
		event.MergedCount = kept.MergedCount
		*kept = event
		describe(kept)
	}
}

// ListEvents returns the events of at least minDuration, in order of their start.
func (t *Trace) ListEvents(minDuration time.Duration) (listed []Event) {
	for _, events := range t.eventsByKind {
		for _, event := range events {
			if event.Duration >= minDuration {
				listed = append(listed, *event)
			}
		}
	}
	slices.SortStableFunc(listed, func(left, right Event) int { return cmp.Compare(left.StartTime, right.StartTime) })
	return listed
}
