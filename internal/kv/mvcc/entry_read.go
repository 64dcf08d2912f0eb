package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/replication/storage"
)

// MaxEntryLimit is the highest limit of a read of entries.
const MaxEntryLimit = 1 << 14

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

func (r *entryRead) addEntry(entry Entry, tail []byte) (needsMore bool) {
	if entry.IsHidden && !r.includesHidden {
		if r.skippedCount++; r.skippedCount > MaxScannedRowCount {
			r.stopTimestamp = entry.CommitTimestamp
		}
		return r.stopTimestamp == 0
	}
	if !r.includesDetails {
		entry.Details = nil
	}
	if r.result = entry.appendRow(codec.AppendUint64(r.result, entry.CommitTimestamp)); r.includesHidden {
		_, terms := cutTerms(tail)
		r.result = codec.AppendBytes(r.result, terms)
	}
	r.limit--
	return r.limit > 0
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

// readEntries relies on the rule for split keys: a range that holds an entry key of the account
// but not its row holds only timestamps below the newest numbered entry, where nothing can commit.
func (t *accountTable) readEntries(key []byte, reader *codec.Reader, result []byte, wait *lockWait) []byte {
	read, policy := decodeEntryRead(key, reader), readWaitPolicy(reader)
	if reader.Finish() != nil {
		return appendStatus(result, StatusMalformed)
	}
	// The range has purged a prefix of the account's entries in its span, so those can only lie below the ones that it visits.
	next := Continuation{
		ArchivedLow: max(read.low, getHistorySplit(t.span.EndKey, read.accountKey)+1), ArchivedHigh: min(read.high, t.periods.PurgedBound),
		ResumeTimestamp: t.getNextRangeTimestamp(&read),
	}
	var target *account
	switch {
	case t.span.ContainsKey(read.accountKey):
		target = t.acquireAccount(read.accountKey)
		defer t.releaseAccount(target)
		if t.blockOnAccount(wait, target, read.high, 0, policy.bound) {
			return policy.deferRead(result, wait)
		}
		next.ArchivedLow, next.ArchivedHigh = max(next.ArchivedLow, target.openTimestamp), min(next.ArchivedHigh, target.head.commitTimestamp)
	case policy.isSpeculative:
		return policy.deferRead(result, wait)
	default:
		next.ArchivedHigh = min(next.ArchivedHigh, getHistorySplit(t.span.StartKey, read.accountKey))
	}
	t.cache.pageCount.Add(1)
	read.beginResult(result)
	t.visitEntries(&read, target, func(entry Entry, tail []byte) bool {
		if next.ArchivedHigh = min(next.ArchivedHigh, entry.CommitTimestamp-1); read.isFirst(&entry) {
			next.ArchivedHigh = 0
		}
		return (read.isDescending || next.ArchivedLow > next.ArchivedHigh) && read.addEntry(entry, tail)
	})
	if next.ArchivedLow <= next.ArchivedHigh {
		if next.PurgedID = t.periods.GetPurgedID(); !read.isDescending {
			next.ResumeTimestamp = next.ArchivedHigh + 1
		}
	}
	return policy.finishResult(read.finishResult(next), target)
}

// visitEntries visits the range's entries that read selects. target is nil if its row is in another range.
func (t *accountTable) visitEntries(read *entryRead, target *account, visit func(entry Entry, tail []byte) bool) {
	needsMore, visitUnnumbered := true, func(entry Entry) bool { return visit(entry, nil) }
	visitSpilled := func(entry recentEntry) bool { return visit(entry.Entry, nil) }
	if read.isDescending && target != nil {
		needsMore = target.visitUnnumbered(read.low, read.high, true, visitUnnumbered) && t.visitSpilled(target, read.low, read.high, true, visitSpilled)
	}
	if needsMore && t.isCacheable(read, target) {
		t.visitNewestEntries(read, target, visit)
	} else if needsMore {
		t.scanEntries(t.rows, read.accountKey, read.low, read.high, read.isDescending, func(entry Entry, tail []byte) bool {
			needsMore = visit(entry, tail)
			return needsMore
		})
	}
	if needsMore && !read.isDescending && target != nil {
		target.visitUnnumbered(read.low, read.high, false, visitUnnumbered)
		t.visitSpilled(target, read.low, read.high, false, visitSpilled)
	}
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
	rows, next := t.rows.NewScanSnapshot(storage.ColumnData, startKey, endKey), Continuation{ResumeTimestamp: t.getNextRangeTimestamp(&read)}
	bound, mayLackEntries := t.missing.Bound, t.missing.MayLack(max(read.low, getHistorySplit(t.span.EndKey, read.accountKey)+1))
	t.detachedRows, t.detachedScan = rows, func() []byte {
		if read.beginResult(nil); !mayLackEntries {
			rows.ScanInOrder(!read.isDescending, func(key, row []byte) bool { return read.addEntry(decodeStoredEntry(key, row)) })
		} else if !read.addEntriesAfter(rows, bound) {
			return appendMissingHistory(nil, bound)
		}
		return read.finishResult(next)
	}
	return result
}

// addEntriesAfter reports whether the read needs no entry up to bound: it has filled a descending page, or has found the account's first.
func (r *entryRead) addEntriesAfter(rows *storage.Snapshot, bound uint64) (isComplete bool) {
	rows.ScanInOrder(!r.isDescending, func(key, row []byte) bool {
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
