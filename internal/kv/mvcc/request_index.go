package mvcc

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// The key index is local to the store, so no replicated state depends on it. A request range feeds it with
// its frozen periods, and uses it only to spare the gateway a lookup in the archive (docs/internals/key-index.md).

// SetKeyIndex gives the key index to the request ranges that are opened later.
func (c *Cache) SetKeyIndex(index *keyindex.Index) { c.keyIndex = index }

func (m *Machine) openKeyIndex() {
	if m.tableID == keyspace.TableRequest && m.cache.keyIndex != nil {
		m.indexedReplica = m.cache.keyIndex.AddReplica(m.span)
		m.updateKeyIndex()
	}
}

// updateKeyIndex follows each freeze and each purge.
func (m *Machine) updateKeyIndex() {
	if m.indexedReplica == nil {
		return
	}
	m.indexedReplica.SetPeriods(m.periods.History, m.periods.PurgedCount)
	if column, hasFrozen := m.periods.getFrozenColumn(); hasFrozen {
		addKey, finish := m.indexedReplica.BeginScan()
		m.rows.ScanInBackground(column, func(key, row []byte) {
			if RequestState(row[0]).IsFinal() {
				addKey(key)
			}
		}, finish)
	}
}

func (m *Machine) closeKeyIndex() {
	if m.indexedReplica != nil {
		m.indexedReplica.Close()
	}
}

// keyRefinement looks up the keys of prewrites and reads in the key index.
type keyRefinement struct {
	index   *keyindex.Index
	replica *keyindex.Replica
	// operationIndexes is ascending, and parallel to lookups.
	operationIndexes []int
	lookups          []keyindex.Lookup
	mayBlock         bool
}

// NewEarlyRefinement implements multiraft.ResultRefiner. Only a read from disk gains from an early start.
func (m *Machine) NewEarlyRefinement(operations []byte) multiraft.Refinement {
	if m.indexedReplica == nil || m.cache.keyIndex.IsResident() {
		return nil
	}
	return m.newKeyRefinement(operations, func() bool { return true })
}

// NewRefinement implements multiraft.ResultRefiner.
func (m *Machine) NewRefinement(operations, results []byte) multiraft.Refinement {
	if m.indexedReplica == nil || m.periods.PurgedCount == 0 {
		return nil
	}
	reader := codec.NewReader(results)
	return m.newKeyRefinement(operations, func() bool { return isProvisional(reader.ReadBytes()) })
}

func isProvisional(result []byte) bool { return len(result) > 1 && Status(result[0]) != StatusFinal }

// newKeyRefinement calls isNextSelected once for each operation.
func (m *Machine) newKeyRefinement(operations []byte, isNextSelected func() bool) multiraft.Refinement {
	created := keyRefinement{index: m.cache.keyIndex, replica: m.indexedReplica, mayBlock: !m.cache.keyIndex.IsResident()}
	reader := codec.NewReader(operations)
	for operationIndex := 0; reader.Len() > 0; operationIndex++ {
		operationCode, key, _ := cutOperation(reader.ReadBytes())
		if isNextSelected() && operationCode.hasTrait(usesKeyIndex) && len(key) == requestKeySize {
			created.operationIndexes, created.lookups = append(created.operationIndexes, operationIndex), append(created.lookups, keyindex.NewLookup(key))
		}
	}
	if len(created.lookups) == 0 {
		return nil
	}
	return new(created)
}

func (r *keyRefinement) MayBlock() bool { return r.mayBlock }

func (r *keyRefinement) Prepare() { r.index.RunLookups(r.lookups) }

// Refine returns a copy of results in which those of absent keys are no longer provisional. A prewrite
// needs no purged ID, but a read keeps it for a cancellation.
func (r *keyRefinement) Refine(results []byte) []byte {
	refined, reader := make([]byte, 0, len(results)+len(r.lookups)), codec.NewReader(results)
	for operationIndex, lookupIndex := 0, 0; reader.Len() > 0; operationIndex++ {
		result := reader.ReadBytes()
		if lookupIndex < len(r.lookups) && r.operationIndexes[lookupIndex] == operationIndex {
			result, lookupIndex = r.refineResult(result, r.lookups[lookupIndex]), lookupIndex+1
		}
		refined = codec.AppendBytes(refined, result)
	}
	return refined
}

func (r *keyRefinement) refineResult(result []byte, lookup keyindex.Lookup) []byte {
	if !isProvisional(result) {
		return result
	}
	switch payload := codec.NewReader(result[1:]); {
	case !r.replica.ProveAbsence(lookup, readPurgedID(&payload)):
		return result
	case Status(result[0]) == StatusOK:
		return result[:1]
	default:
		return codec.AppendBool(slices.Clip(result), true)
	}
}
