package recovery

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// suppliedJournalID is the journal whose head is the suppliedGateways. It has no items.
const suppliedJournalID = 32

// maxSuppliedBytes bounds that head. A gateway that does not fit covers nothing after a restart.
const maxSuppliedBytes = 512 << 10

// suppliedGateways keeps the state with which each gateway first supplied its outcomes, so that it may then restart or drop
// them. It can answer no further outcome that the tables lack, because the lost ranges are incomplete.
type suppliedGateways struct {
	// RangesID changes with any further force.
	RangesID string
	States   map[string]*gatewayState
}

// getID distinguishes a replaced gateway from its replacement.
func (g *gatewayState) getID() string { return g.Name + " " + g.RecordKeyID.String() }

// readSuppliedGateways omits the states of another recovery.
func (c *rangeClient) readSuppliedGateways(deadline time.Duration) (supplied suppliedGateways, version uint64, err error) {
	hash := sha256.New()
	for _, target := range c.ranges {
		fmt.Fprintln(hash, target.ID, target.Epoch)
	}
	head, err := eventloop.Await(c.task, func(done func(txn.JournalHead, error)) {
		c.transactions.ReadJournalHead(suppliedJournalID, deadline, done)
	})
	if rangesID := fmt.Sprintf("%x", hash.Sum(nil)); json.Unmarshal(head.Value, &supplied) != nil || supplied.RangesID != rangesID {
		supplied = suppliedGateways{rangesID, map[string]*gatewayState{}}
	}
	return supplied, head.Version, err
}

// recordSuppliedGateway stores what state refutes. With isComplete, which must follow the writes of its outcomes, it also stores its coverage.
func (c *rangeClient) recordSuppliedGateway(state gatewayState, isComplete bool) error {
	if state.EvictedTimestamps = slices.Clone(state.EvictedTimestamps); !isComplete {
		state.EvictedTimestamps, state.LockCoverage = slices.Repeat([]uint64{math.MaxUint64}, keyspace.MaxTailCount), nil
	}
	head := state.Journal.Head
	state.TailChanges, state.InheritedTailChanges, state.Journal.Head = nil, nil, &sealer.Head{Tree: head.Tree, Timestamp: head.Timestamp, UncommittedFrom: head.UncommittedFrom, LacksRevocations: head.LacksRevocations, AnnouncedFrom: head.AnnouncedFrom}
	return c.completeCall(func(deadline time.Duration) error {
		supplied, version, err := c.readSuppliedGateways(deadline)
		earlier := supplied.States[state.getID()]
		if err != nil || earlier != nil && earlier.FirstTimestamp != state.FirstTimestamp {
			return err
		} else if earlier != nil {
			state.LockCoverage = cmp.Or(earlier.LockCoverage, state.LockCoverage) // Its timestamps only rise.
			for index, timestamp := range earlier.EvictedTimestamps {
				state.EvictedTimestamps[index] = min(state.EvictedTimestamps[index], timestamp)
			}
		}
		supplied.States[state.getID()] = &state
		encoded := protocol.EncodeJSON(supplied)
		if len(encoded) > maxSuppliedBytes {
			delete(supplied.States, state.getID())
			encoded = protocol.EncodeJSON(supplied)
		}
		_, err = eventloop.Await(c.task, func(done func(txn.JournalHead, error)) {
			c.transactions.AppendJournal(txn.JournalAppend{JournalID: suppliedJournalID, ExpectedVersion: version, HeadValue: encoded}, deadline, done)
		})
		return err
	})
}

// addSuppliedGateways extends the coverage of the sources by that of earlier runs.
func (c *rangeClient) addSuppliedGateways(extended *sources) error {
	return c.completeCall(func(deadline time.Duration) error {
		supplied, _, err := c.readSuppliedGateways(deadline)
		for _, current := range extended.Gateways {
			if earlier := supplied.States[current.getID()]; earlier != nil {
				current.FirstTimestamp, current.EvictedTimestamps, current.HasRecordedKey = earlier.FirstTimestamp, earlier.EvictedTimestamps, earlier.HasRecordedKey
				current.LockCoverage = earlier.LockCoverage
			}
		}
		for _, id := range slices.Sorted(maps.Keys(supplied.States)) {
			extended.Gateways = append(extended.Gateways, supplied.States[id])
		}
		return err
	})
}
