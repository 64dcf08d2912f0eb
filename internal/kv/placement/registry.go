package placement

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

type registration struct {
	Node
	State    NodeState `json:"state"`
	Revision uint64    `json:"revision"`
	// ServerGeneration is that of AgentOptions, from generationsVersion on.
	ServerGeneration uint64 `json:"server_generation,omitempty"`
	// IsSuperseded is set once another store has registered with the same name or address.
	IsSuperseded bool `json:"is_superseded,omitempty"`
}

// registry is the replicated set of stores that have ever reported.
type registry struct {
	rows   *storage.Range
	stores btree.Map[protocol.StoreID, *registration]
	// byName holds the newest registration of each name.
	byName btree.Map[string, *registration]
}

func openRegistry(rows *storage.Range) *registry {
	r := &registry{rows: rows}
	rows.Scan(storage.ColumnData, makeRowKey(rowStore), makeRowKey(rowStore+1), func(key, value []byte) bool {
		entry := new(registration)
		assertRowDecoded(key, json.Unmarshal(value, entry))
		r.indexRegistration(entry)
		return true
	})
	return r
}

func (r *registry) indexRegistration(entry *registration) {
	if previous, found := r.stores.Set(entry.Store, entry); found {
		if current, _ := r.byName.Get(previous.Name); current == previous {
			r.byName.Delete(previous.Name)
		}
	}
	if !entry.IsSuperseded {
		r.byName.Set(entry.Name, entry)
	}
}

func (r *registry) writeRegistration(entry registration) {
	r.rows.Set(storage.ColumnData, codec.AppendUint64(makeRowKey(rowStore), entry.Store), protocol.EncodeJSON(entry))
	r.indexRegistration(&entry)
}

// isRegistered reports whether node is the current registration of its name.
func (r *registry) isRegistered(node Node, serverGeneration uint64) bool {
	entry, found := r.byName.Get(node.Name)
	return found && entry.Node == node && entry.ServerGeneration == serverGeneration
}

// findConflicts returns the registrations that node would replace, and their highest revision.
func (r *registry) findConflicts(node Node) (conflicts []registration, revision uint64) {
	r.stores.Scan(func(_ protocol.StoreID, entry *registration) bool {
		if entry.Name == node.Name || entry.Address == node.Address || entry.Store == node.Store {
			conflicts, revision = append(conflicts, *entry), max(revision, entry.Revision)
		}
		return true
	})
	return conflicts, revision
}

// registerNode makes node the current store of its name and address. The name keeps its state.
func (r *registry) registerNode(node Node, serverGeneration, expectedRevision uint64) error {
	if err := validateNodes([]Node{node}); err != nil {
		return err
	}
	conflicts, revision := r.findConflicts(node)
	if revision != expectedRevision {
		return nil
	}
	state := StateActive
	if current, found := r.byName.Get(node.Name); found {
		state = current.State
	}
	for _, entry := range conflicts {
		if !entry.IsSuperseded {
			entry.IsSuperseded = true
			r.writeRegistration(entry)
		}
	}
	r.writeRegistration(registration{Node: node, State: state, Revision: revision + 1, ServerGeneration: serverGeneration})
	return nil
}

func (r *registry) validateChange(change NodeChange) error {
	for _, name := range change.Names {
		if _, found := r.byName.Get(name); !found {
			return fmt.Errorf("node %q is not registered", name)
		}
	}
	if !slices.Contains([]NodeState{StateActive, StateDraining, StateDecommissioning}, change.State) {
		return fmt.Errorf("node state %q is unknown", change.State)
	}
	return nil
}

func (r *registry) writeState(entry *registration, state NodeState) {
	r.writeRegistration(registration{Node: entry.Node, State: state, Revision: entry.Revision + 1, ServerGeneration: entry.ServerGeneration})
}

// getState returns the empty state for a store that is not the current one of a node.
func (r *registry) getState(store protocol.StoreID) NodeState {
	if entry, found := r.stores.Get(store); found && !entry.IsSuperseded {
		return entry.State
	}
	return ""
}

// setState applies actionSetNodeState.
func (r *registry) setState(name string, state NodeState, expectedRevision uint64) error {
	entry, _ := r.byName.Get(name)
	if err := r.validateChange(NodeChange{Names: []string{name}, State: state}); err != nil || entry.State == state {
		return err
	}
	if entry.Revision != expectedRevision {
		return fmt.Errorf("node %q has revision %d, expected %d", name, entry.Revision, expectedRevision)
	}
	r.writeState(entry, state)
	return nil
}
