package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// MaxEntryLimit is the highest limit of a read of entries.
const MaxEntryLimit = 1 << 14

// maxShortEntryCount admits a page of the API's default size. A longer read would evict other pages from the cache, and delay those of its job.
const maxShortEntryCount = 128

// The flags in the encoded limit.
const (
	limitIncludesHidden  = 2 * MaxEntryLimit
	limitIncludesDetails = 4 * MaxEntryLimit
)

// Continuation tells where a read of entries that has not reached its limit continues, in this order.
type Continuation struct {
	// PurgedID, unless it is zero, is the period up to which the archive has the entries that
	// committed in [ArchivedLow, ArchivedHigh].
	PurgedID, ArchivedLow, ArchivedHigh uint64
	// ResumeTimestamp, unless it is zero, is the first commit timestamp to read next from the same table.
	ResumeTimestamp uint64
}

const continuationSize = 4 * 8

// DecodeEntries appends the entries in the payload of a read of entries.
func DecodeEntries(entries []Entry, payload []byte) (extended []Entry, next Continuation, err error) {
	return DecodeVersions(entries, payload, nil)
}

// DecodeVersions is DecodeEntries for AppendReadVersions. It sets terms to those of the last version, if there
// is one. They are zero for a version that was not numbered yet.
func DecodeVersions(entries []Entry, payload []byte, terms *Terms) (extended []Entry, next Continuation, err error) {
	reader := codec.NewReader(payload)
	next = Continuation{PurgedID: reader.ReadUint64(), ArchivedLow: reader.ReadUint64(), ArchivedHigh: reader.ReadUint64(), ResumeTimestamp: reader.ReadUint64()}
	for reader.Len() > 0 {
		if entries = append(entries, readEntry(&reader, reader.ReadUint64())); terms != nil {
			encoded := codec.NewReader(reader.ReadBytes())
			if *terms = readTerms(&encoded); encoded.Finish() != nil {
				reader.Fail()
			}
		}
	}
	return entries, next, reader.Err()
}

// entryRead is a read of at most limit more entries that committed in [low, high], on a hot or a cold range.
type entryRead struct {
	accountKey                   []byte
	low, high, limit             uint64
	isDescending, includesHidden bool
	includesDetails              bool
	// skippedCount counts the hidden versions that were passed. stopTimestamp is that of the one that exceeded its bound, or zero.
	skippedCount  int
	stopTimestamp uint64
	// The Continuation is at continuationOffset of result.
	result             []byte
	continuationOffset int
}

func decodeEntryRead(key []byte, reader *codec.Reader) entryRead {
	first, last, limit := getDescending(key), reader.ReadUint64(), reader.ReadUvarint()
	includesHidden, includesDetails := limit&limitIncludesHidden != 0, limit&limitIncludesDetails != 0
	if limit &^= limitIncludesHidden | limitIncludesDetails; limit == 0 || limit > MaxEntryLimit || max(first, last) > maxTimestamp {
		reader.Fail()
	}
	return entryRead{
		accountKey: key[:len(key)-timestampSize], low: min(first, last), high: max(first, last), limit: limit,
		isDescending: first > last, includesHidden: includesHidden, includesDetails: includesDetails,
	}
}

func (r *entryRead) beginResult(result []byte) {
	r.result, r.continuationOffset = append(appendStatus(result, StatusOK), make([]byte, continuationSize)...), len(result)+1
}

// countEntry counts entry against the bounds of the read.
func (r *entryRead) countEntry(entry *Entry) (isReturned, needsMore bool) {
	if entry.IsHidden && !r.includesHidden {
		if r.skippedCount++; r.skippedCount > MaxScannedRowCount {
			r.stopTimestamp = entry.CommitTimestamp
		}
		return false, r.stopTimestamp == 0
	}
	r.limit--
	return true, r.limit > 0
}

func (r *entryRead) addEntry(entry Entry, tail []byte) bool {
	isReturned, needsMore := r.countEntry(&entry)
	if !isReturned {
		return needsMore
	}
	if !r.includesDetails {
		entry.Details = nil
	}
	if r.result = entry.appendRow(codec.AppendUint64(r.result, entry.CommitTimestamp)); r.includesHidden {
		_, terms := cutTerms(tail)
		r.result = codec.AppendBytes(r.result, terms)
	}
	return needsMore
}

// isFirst reports whether the account has no older version that the read would return.
func (r *entryRead) isFirst(entry *Entry) bool {
	return !r.includesHidden && entry.SequenceNumber+entry.countHidden() == 1
}

func (r *entryRead) finishResult(next Continuation) []byte {
	if r.stopTimestamp != 0 {
		next = Continuation{ResumeTimestamp: r.stopTimestamp}
	}
	if next.ResumeTimestamp < r.low || next.ResumeTimestamp > r.high {
		next.ResumeTimestamp = 0
	}
	if r.limit > 0 {
		for index, field := range [...]uint64{next.PurgedID, next.ArchivedLow, next.ArchivedHigh, next.ResumeTimestamp} {
			binary.BigEndian.PutUint64(r.result[r.continuationOffset+8*index:], field)
		}
	}
	return r.result
}

// getHistorySplit returns the commit timestamp at which boundary divides the history of the
// account, or 0 if it does not. Entries at or below that timestamp are after the boundary.
func getHistorySplit(boundary, accountKey []byte) uint64 {
	suffix, hasPrefix := bytes.CutPrefix(boundary, accountKey)
	switch {
	case !hasPrefix || len(suffix) == 0:
		return 0
	case len(suffix) > timestampSize: // Any key can bound a cold range.
		return max(^keyspace.GetKeyPrefix(suffix), 1) - 1
	default:
		return ^keyspace.GetKeyPrefix(suffix)
	}
}

// getNextRangeTimestamp returns the first commit timestamp beyond the range in the direction of read, or 0.
func (m *Machine) getNextRangeTimestamp(read *entryRead) uint64 {
	if read.isDescending {
		return getHistorySplit(m.span.EndKey, read.accountKey)
	}
	if split := getHistorySplit(m.span.StartKey, read.accountKey); split != 0 {
		return split + 1
	}
	return 0
}

// readArchivedEntries reads outside the range's own work, because cold rows are rarely cached.
func (t *archiveTable) readArchivedEntries(key []byte, purgedID uint64, reader *codec.Reader, result []byte) []byte {
	if hotKey := keyspace.GetHotKey(key); !isAccountKey(hotKey, timestampSize) || keyspace.GetTable(hotKey) != keyspace.TableAccount {
		return appendStatus(result, StatusMalformed)
	}
	read := decodeEntryRead(key, reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	startKey, endKey := getEntryBounds(read.accountKey, read.low, read.high)
	if t.coverage.getLowestID(getHigherKey(startKey, t.span.StartKey), endKey) < purgedID {
		return appendStatus(result, StatusRejected)
	}
	rows, next := t.rows.NewAccountSnapshot(read.accountKey, startKey, endKey), Continuation{ResumeTimestamp: t.getNextRangeTimestamp(&read)}
	bound, mayLackEntries, cache := t.missing.Bound, t.missing.MayLack(max(read.low, getHistorySplit(t.span.EndKey, read.accountKey)+1)), t.cache
	scan := func(visit func(key, row []byte) bool) {
		rows.ScanArchivedEntries(startKey, endKey, !read.isDescending, visit)
		cache.pageFileReadCount.Add(rows.CountFileReads())
	}
	t.detached = multiraft.DetachedRead{Rows: rows, IsShort: read.limit <= maxShortEntryCount, Compute: func() []byte {
		if read.beginResult(nil); !mayLackEntries {
			scan(func(key, row []byte) bool { return read.addEntry(decodeStoredEntry(key, row)) })
		} else if !read.addEntriesAfter(scan, bound) {
			return appendMissingHistory(nil, bound)
		}
		return read.finishResult(next)
	}}
	return result
}

// addEntriesAfter reports whether the read needs no entry up to bound: it has filled a descending page, or has found the account's first.
func (r *entryRead) addEntriesAfter(scan func(visit func(key, row []byte) bool), bound uint64) (isComplete bool) {
	scan(func(key, row []byte) bool {
		entry, tail := decodeStoredEntry(key, row)
		if entry.CommitTimestamp <= bound {
			return false
		}
		if isComplete = isComplete || r.isFirst(&entry); !isComplete && !r.isDescending {
			return false
		}
		needsMore := r.addEntry(entry, tail)
		isComplete = isComplete || !needsMore
		return needsMore
	})
	return isComplete
}
