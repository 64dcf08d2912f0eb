package mvcc

import (
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
)

// The key index is local to the store, so no replicated state depends on it. A request range feeds it with
// its frozen periods, and uses it only to spare the gateway a lookup in the archive (docs/key-index.md).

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
	m.indexedReplica.SetPurgedCount(m.periods.PurgedCount)
	if column, hasFrozen := m.periods.getFrozenColumn(); hasFrozen {
		addKey, finish := m.indexedReplica.BeginScan(m.periods.PurgedCount)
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

// RefineResults implements multiraft.ResultRefiner. It looks up the key of each prewrite and each read whose
// result is provisional.
func (m *Machine) RefineResults(operations, results []byte) (refined []byte, compute func() []byte) {
	if m.indexedReplica == nil || m.periods.PurgedCount == 0 {
		return results, nil
	}
	index, needsRead := m.cache.keyIndex, false
	var lookups []keyindex.Lookup
	var resultIndexes []int
	operationReader, resultReader := codec.NewReader(operations), codec.NewReader(results)
	for resultIndex := 0; resultReader.Len() > 0; resultIndex++ {
		operationCode, key, _ := cutOperation(operationReader.ReadBytes())
		result := resultReader.ReadBytes()
		if operationCode != codePrewriteRequest && operationCode != codeReadRequest || len(result) < 2 || Status(result[0]) == StatusFinal {
			continue
		}
		payload := codec.NewReader(result[1:])
		lookup := index.BeginLookup(key, readPurgedCount(&payload))
		lookups, resultIndexes, needsRead = append(lookups, lookup), append(resultIndexes, resultIndex), needsRead || lookup.NeedsRead()
	}
	if len(lookups) == 0 {
		return results, nil
	}
	if !needsRead {
		return markAbsentKeys(results, resultIndexes, lookups), nil
	}
	return results, func() []byte {
		index.FinishLookups(lookups)
		return markAbsentKeys(results, resultIndexes, lookups)
	}
}

// markAbsentKeys returns a copy of results in which those of absent keys are no longer provisional. A
// prewrite needs no purged count, but a read keeps it for a cancellation.
func markAbsentKeys(results []byte, resultIndexes []int, lookups []keyindex.Lookup) []byte {
	refined, reader := make([]byte, 0, len(results)+len(lookups)), codec.NewReader(results)
	for resultIndex := 0; reader.Len() > 0; resultIndex++ {
		result := reader.ReadBytes()
		if len(lookups) > 0 && resultIndexes[0] == resultIndex {
			if lookups[0].IsAbsent && Status(result[0]) == StatusOK {
				result = result[:1]
			} else if lookups[0].IsAbsent {
				result = codec.AppendBool(slices.Clip(result), true)
			}
			lookups, resultIndexes = lookups[1:], resultIndexes[1:]
		}
		refined = codec.AppendBytes(refined, result)
	}
	return refined
}
