package placement

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"strconv"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/replication/storage"
)

// generationsVersion is the cluster version from which Apply stores server generations and removal timestamps. A log can
// begin below it, and each replica must apply those entries as the release did that wrote them.
const generationsVersion versions.Version = 4

// Process is what a node or gateway states about itself. It is replicated, so it is known also while the process is down.
// New facts belong in Attributes or behind a gate, because replicas of different versions must write equal rows.
type Process struct {
	Name      string `json:"name"`
	IsGateway bool   `json:"is_gateway,omitempty"`
	// URL is that of a gateway's API, if the gateway knows it.
	URL string `json:"url,omitempty"`
	// Node is that of a Gateway. It needs versions.ColocatedGateways.
	Node string `json:"node,omitempty"`
	// Version is versions.Latest of its binary.
	Version versions.Version `json:"version"`
	// Seeds are the addresses that the process would use if it started now.
	Seeds []string `json:"seeds,omitempty"`
	// HasFixedSeeds is set if the process cannot save ClusterView.Seeds.
	HasFixedSeeds bool `json:"has_fixed_seeds,omitempty"`
	// Attributes are values that should be equal in all processes that have them.
	Attributes map[string]string `json:"attributes,omitempty"`
}

// ServerGenerationAttribute holds the server generation of a gateway as a decimal number, unless that is zero.
// Unlike other attributes, it may differ between processes.
const ServerGenerationAttribute = "server_generation"

func (p *Process) getServerGeneration() uint64 {
	generation, _ := strconv.ParseUint(p.Attributes[ServerGenerationAttribute], 10, 64) // It is zero if absent.
	return generation
}

func (p *Process) setServerGeneration(generation uint64) {
	if p.Attributes == nil {
		p.Attributes = make(map[string]string)
	}
	p.Attributes[ServerGenerationAttribute] = fmt.Sprint(generation)
}

func (p *Process) computeDigest() uint64 {
	digest := fnv.New64a()
	_, _ = digest.Write(protocol.EncodeJSON(p))
	return digest.Sum64()
}

type processEntry struct {
	Process
	// Digest is that which the process computed.
	Digest uint64 `json:"digest"`
	// Revision is that of the table when the entry was written.
	Revision uint64 `json:"revision"`
}

// processChange holds the parameters of the actions on the processTable.
type processChange struct {
	Name    string           `json:"name,omitempty"`
	Digest  uint64           `json:"digest,omitempty"`
	Process *Process         `json:"process,omitempty"`
	Version versions.Version `json:"version,omitempty"`
	// IsPermanent accompanies actionRemoveGateway.
	IsPermanent bool `json:"is_permanent,omitempty"`
	// RemovalTimestamp is set if the change ends the membership of a gateway.
	RemovalTimestamp uint64 `json:"removal_timestamp,omitempty"`
}

// processTable holds the latest description of each process by name, and the cluster version.
//
// Invariants: Version never falls. It rises only under the Revision at which the leader found that all
// members support it, and no description of a lower version is written afterwards. Every write is a
// compare-and-swap, so a delayed copy has no effect.
type processTable struct {
	rows    *storage.Range
	entries btree.Map[string, processEntry]
	header  struct {
		// Version is stateMachine.initialVersion until the first raise.
		Version  versions.Version `json:"version"`
		Revision uint64           `json:"revision"`
		// RemovalTimestamp is that of Registry.
		RemovalTimestamp uint64 `json:"removal_timestamp,omitempty"`
	}
}

func openProcessTable(rows *storage.Range, initialVersion versions.Version) *processTable {
	table := &processTable{rows: rows}
	table.header.Version = initialVersion
	if value, found := rows.Get(storage.ColumnData, makeRowKey(rowVersion)); found {
		assertRowDecoded(makeRowKey(rowVersion), json.Unmarshal(value, &table.header))
	}
	rows.Scan(storage.ColumnData, makeRowKey(rowProcess), makeRowKey(rowProcess+1), func(key, value []byte) bool {
		var entry processEntry
		assertRowDecoded(key, json.Unmarshal(value, &entry))
		table.entries.Set(entry.Name, entry)
		return true
	})
	return table
}

func (t *processTable) writeEntry(key []byte, process Process, digest uint64) {
	entry := processEntry{Process: process, Digest: digest, Revision: t.header.Revision + 1}
	t.entries.Set(entry.Name, entry)
	t.rows.Set(storage.ColumnData, key, protocol.EncodeJSON(entry))
}

// applyChange takes the revision of the named entry, or for actionRaiseVersion that of the table.
func (t *processTable) applyChange(kind action, change processChange, expectedRevision uint64) error {
	entry, found := t.entries.Get(change.Name)
	key := makeRowKey(rowProcess, []byte(change.Name)...)
	switch {
	case kind == actionRaiseVersion && expectedRevision == t.header.Revision && change.Version > t.header.Version:
		t.header.Version = change.Version
	case kind == actionDescribeProcess && expectedRevision == entry.Revision && change.Process != nil && change.Process.Name == change.Name:
		if change.Process.Version < t.header.Version {
			return fmt.Errorf("process %q has wire version=%d, below the cluster's version=%d", change.Name, change.Process.Version, t.header.Version)
		}
		t.writeEntry(key, *change.Process, change.Digest)
	case kind == actionRemoveGateway && found && expectedRevision == entry.Revision && change.IsPermanent && t.header.Version >= generationsVersion:
		// The entry is no member. It only makes nodes refuse the server, like a replaced one.
		t.writeEntry(key, Process{Name: change.Name, Attributes: map[string]string{ServerGenerationAttribute: fmt.Sprint(entry.getServerGeneration() + 1)}}, 0)
	case kind == actionRemoveGateway && found && expectedRevision == entry.Revision:
		t.entries.Delete(change.Name)
		t.rows.Delete(storage.ColumnData, key)
	default:
		return nil
	}
	if t.header.Version >= generationsVersion {
		t.header.RemovalTimestamp = max(t.header.RemovalTimestamp, change.RemovalTimestamp)
	}
	t.header.Revision++
	t.rows.Set(storage.ColumnData, makeRowKey(rowVersion), protocol.EncodeJSON(t.header))
	return nil
}
