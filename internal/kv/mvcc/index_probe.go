package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/storage"
)

// Any replica of a request range answers the reads of this file from the key index of its store. A release up to b2df62df
// yields StatusMalformed, or redirects to the leader.

// AppendProbeKeyIndex encodes a read of the keyindex.Verdict of each digest for the periods up to purgedID. Its payload has
// one byte per digest. It yields StatusRejected unless the range of the first digest has all of them.
func AppendProbeKeyIndex(buffer []byte, digests []Digest, purgedID uint64) []byte {
	buffer = codec.AppendUvarint(beginOperation(buffer, codeProbeKeyIndex, keyspace.AppendRequestKey(nil, digests[0])), purgedID)
	for _, digest := range digests[1:] {
		buffer = keyspace.AppendRequestKey(buffer, digest)
	}
	return buffer
}

// AppendReadKeyIndex encodes a read of a page of the key index from startKey on. Its payload is for DecodeKeyIndexPage.
// It yields StatusRejected while the index cannot be read.
func AppendReadKeyIndex(buffer, startKey []byte) []byte {
	return beginOperation(buffer, codeReadKeyIndex, startKey)
}

// DecodeKeyIndexPage returns ascending prefixes, and the key at which the next page starts.
func DecodeKeyIndexPage(payload []byte) (prefixes []uint64, endKey []byte, _ error) {
	reader := codec.NewReader(payload)
	endKey = bytes.Clone(reader.ReadBytes())
	for prefix := uint64(0); reader.Len() > 0; prefixes = append(prefixes, prefix) {
		prefix += reader.ReadUvarint()
	}
	return prefixes, endKey, reader.Finish()
}

// readsOnlyKeyIndex is shown length-prefixed operations.
func readsOnlyKeyIndex(operations []byte) bool {
	for reader := codec.NewReader(operations); reader.Len() > 0; {
		if operationCode, _, _ := cutOperation(reader.ReadBytes()); operationCode != codeProbeKeyIndex && operationCode != codeReadKeyIndex {
			return false
		}
	}
	return len(operations) > 0
}

func (t *requestTable) probeKeyIndex(key []byte, reader *codec.Reader, result []byte) []byte {
	purgedID, replica := reader.ReadUvarint(), t.indexedReplica
	joinedKeys := slices.Concat(key, reader.ReadRest())
	if reader.Err() != nil || len(key) != requestKeySize || len(joinedKeys)%requestKeySize != 0 {
		return appendStatus(result, StatusMalformed)
	}
	keys := slices.Collect(slices.Chunk(joinedKeys, requestKeySize))
	if replica == nil || slices.ContainsFunc(keys, func(key []byte) bool { return !t.span.ContainsKey(key) }) {
		return appendStatus(result, StatusRejected)
	}
	t.detachIndexRead(key, func() []byte {
		result := appendStatus(nil, StatusOK)
		for _, verdict := range replica.ProbeKeys(keys, purgedID) {
			result = append(result, byte(verdict))
		}
		return result
	})
	return result
}

func (t *requestTable) readKeyIndex(key, result []byte) []byte {
	replica, startKey, rangeEndKey := t.indexedReplica, bytes.Clone(key), t.span.EndKey
	if replica == nil {
		return appendStatus(result, StatusRejected)
	}
	t.detachIndexRead(key, func() []byte {
		prefixes, endKey, err := replica.ReadPrefixes(startKey)
		if err != nil {
			return appendStatus(nil, StatusRejected)
		} else if endKey == nil {
			endKey = rangeEndKey
		}
		result, previous := codec.AppendBytes(appendStatus(nil, StatusOK), endKey), uint64(0)
		for _, prefix := range prefixes {
			result, previous = codec.AppendUvarint(result, prefix-previous), prefix
		}
		return result
	})
	return result
}

// detachIndexRead answers the current read outside the range's own work, because the index may be on disk. The host expects rows to close.
func (t *requestTable) detachIndexRead(key []byte, compute func() []byte) {
	t.detached.Rows, t.detached.Compute = t.rows.NewScanSnapshot(storage.ColumnData, key, append(slices.Clip(key), 0)), compute
}

// The archive repair writes a substitute under the lowest digest of a prefix whose real row is lost: a cancellation or refusal of
// storage format 1, of which only the key indexes have a trace. Its timestamp is in January 1970, and differs for each prefix,
// because a restore stores a copy of each cancellation under its timestamp.

// NewLostRequestRow returns the row with which a cold range answers for each request key of prefix that has no row.
func NewLostRequestRow(prefix uint64) Row {
	return Row{Key: keyindex.GetLowestKey(prefix), Value: (&Request{State: RequestCancelled, StartTimestamp: prefix + 1, Timestamp: prefix + 1}).EncodeRow()}
}

// IsLostRequest reports whether the outcome of digest with timestamp is a result of NewLostRequestRow.
func IsLostRequest(digest Digest, timestamp uint64) bool {
	return timestamp == keyindex.GetPrefix(keyspace.AppendRequestKey(nil, digest))+1
}

// findLostRequest returns the row of NewLostRequestRow for the prefix of an archive key, if the range has it.
func (t *archiveTable) findLostRequest(key []byte) (row []byte, found bool) {
	hotKey := keyspace.GetHotKey(key)
	if len(hotKey) != requestKeySize {
		return nil, false
	}
	lost := NewLostRequestRow(keyindex.GetPrefix(hotKey))
	if lostKey := keyspace.AppendArchiveKey(nil, lost.Key); t.span.ContainsKey(lostKey) {
		row, _ = t.rows.Get(storage.ColumnData, lostKey)
	}
	return row, bytes.Equal(row, lost.Value)
}

// referToLostRequest makes the result of a prewrite or a lookup of key, which starts at offset, provisional if the range has the row
// of NewLostRequestRow for its prefix and has purged no period. Only a range that a recovery has started empty gets that row, and
// the archive has it too. It changes neither the status nor a row, so replicas of earlier releases apply the write identically.
func (t *requestTable) referToLostRequest(key []byte, offset int, result []byte) []byte {
	if t.periods.PurgedCount > 0 || len(result) != offset+1 || t.host.GetDescriptor().Generation < protocol.ForcedCounterGap {
		return result
	}
	if status := Status(result[offset]); status != StatusOK && status != StatusNotFound && status != StatusLocked {
		return result
	}
	if lost := NewLostRequestRow(keyindex.GetPrefix(key)); t.span.ContainsKey(lost.Key) {
		if row, _ := t.getPeriodRow(lost.Key); bytes.Equal(row, lost.Value) {
			const lowestPeriodID = 1
			return appendPurgedID(result, lowestPeriodID)
		}
	}
	return result
}
