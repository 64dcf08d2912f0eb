package txn

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A reader asks the hot range first, and then the archive for the periods that the hot range had purged.
// A row that moves in between is therefore seen once or twice, and never missed (docs/internals/archive.md).

var errArchiveBehind = fmt.Errorf("a cold range lacks a purged period: %w", ErrUnavailable)

// A refusable read fails once maxRefusalCount replicas have refused it. Asking all would multiply the load of an overloaded archive.
const maxRefusalCount = 2

// archiveRead is the protocol.ReplicaOperation of readArchive.
type archiveRead struct {
	key, payload []byte
	done         func(reply)
	// distrustsAbsence makes the read ask each replica before it fails with ErrArchiveUnderRepair.
	distrustsAbsence bool
	refusalCount     int
}

// readArchive executes read, whose key is the archive key coldKey, on the periods up to purgedID. It needs
// one replica that has them, and no majority.
func readArchive(sender protocol.Sender, deadline time.Duration, coldKey, read []byte, purgedID uint64, done func(reply)) {
	sender.Send(protocol.KindReplicaRead, deadline, newArchiveRead(coldKey, read, purgedID, done))
}

func newArchiveRead(coldKey, read []byte, purgedID uint64, done func(reply)) *archiveRead {
	return &archiveRead{key: coldKey, payload: mvcc.AppendReadArchived(nil, read, purgedID), done: done}
}

func (r *archiveRead) GetKey() []byte                { return r.key }
func (r *archiveRead) AppendTo(buffer []byte) []byte { return append(buffer, r.payload...) }

func (r *archiveRead) IsCurrent(result []byte) bool {
	status, _ := mvcc.CutStatus(result)
	if status == mvcc.StatusOverloaded {
		r.refusalCount++
		return r.refusalCount >= maxRefusalCount
	}
	return status != mvcc.StatusRejected && status != mvcc.StatusMissingHistory && !r.isDistrusted(status)
}

func (r *archiveRead) isDistrusted(status mvcc.Status) bool {
	return r.distrustsAbsence && status == mvcc.StatusNotFound
}

func (r *archiveRead) Complete(result []byte, err error) {
	if errors.Is(err, protocol.ErrNoReplica) {
		err = ErrUnavailable
	} else if err == nil && mvcc.Status(result[0]) == mvcc.StatusRejected {
		err = errArchiveBehind
	} else if err == nil && r.isDistrusted(mvcc.Status(result[0])) {
		err = ErrArchiveUnderRepair
	}
	r.done(decodeReply(result, err))
}

// findArchivedRequest yields StatusFinal, an error, or StatusNotFound if the periods up to purgedID have no row of digest.
// With distrustsAbsence, it yields ErrArchiveUnderRepair instead of StatusNotFound.
func findArchivedRequest(sender protocol.Sender, deadline time.Duration, digest Digest, purgedID uint64, distrustsAbsence bool, done func(reply)) {
	key := keyspace.AppendRequestKey(keyspace.GetArchiveStartKey(), digest)
	payload := mvcc.AppendReadArchived(nil, mvcc.AppendReadRequest(nil, key, false), purgedID)
	sender.Send(protocol.KindReplicaRead, deadline, &archiveRead{key: key, payload: payload, done: done, distrustsAbsence: distrustsAbsence})
}

// isProvisional reports whether an answer about a request row holds only if the archive has no such row.
func (r reply) isProvisional() bool { return len(r.payload) > 0 && r.status != mvcc.StatusFinal }

// completeFromArchive passes on an answer about the request row of digest, unless it is provisional and the
// archive has that row or fails. StatusArchived becomes StatusRolledBack.
func completeFromArchive(sender protocol.Sender, deadline time.Duration, digest Digest, answer reply, state ArchiveState, requiredCoverage uint64, done func(reply)) {
	if !answer.isProvisional() {
		done(answer)
		return
	}
	purgedID, isAbsent, err := mvcc.DecodePurgedID(answer.payload)
	if err != nil {
		done(reply{err: err})
		return
	}
	if isAbsent && state < ArchiveUnchecked {
		done(reply{status: answer.status, checkedID: purgedID})
		return
	}
	lookupState := state
	if answer.status == mvcc.StatusArchived {
		lookupState = ArchiveComplete // confirmRollback applies state.
	}
	lookUpArchivedRequest(sender, deadline, digest, purgedID, lookupState, requiredCoverage, func(archived reply) {
		switch {
		case archived.status != mvcc.StatusNotFound:
			done(archived)
		case answer.status == mvcc.StatusArchived:
			confirmRollback(sender, deadline, digest, purgedID, state, requiredCoverage, done)
		default:
			done(reply{status: answer.status, checkedID: purgedID})
		}
	})
}

// confirmRollback yields StatusRolledBack for an ended attempt of digest whose row one cold replica lacks, if state lets that or a
// lookup prove that the key has no outcome. Only a lookup consults the key index of a leader of an earlier release.
// A key whose prefix another archived key has needs no proof: no index has one, so its locks would stop sealing for the whole repair.
func confirmRollback(sender protocol.Sender, deadline time.Duration, digest Digest, purgedID uint64, state ArchiveState, requiredCoverage uint64, done func(reply)) {
	if state == ArchiveComplete {
		done(reply{status: mvcc.StatusRolledBack})
		return
	}
	key := keyspace.AppendRequestKey(nil, digest)
	sender.Send(protocol.KindRead, deadline, &protocol.EncodedOperation{Key: key, Payload: mvcc.AppendReadRequest(nil, key, false), Done: func(result []byte, err error) {
		completeFromArchive(sender, deadline, digest, decodeReply(result, err), state, requiredCoverage, func(answer reply) {
			finishCheck := func(isRolledBack bool) {
				if isRolledBack {
					answer = reply{status: mvcc.StatusRolledBack}
				}
				done(answer)
			}
			if state < ArchiveUnchecked && errors.Is(answer.err, ErrArchiveUnderRepair) {
				findSharedPrefix(sender, deadline, digest, purgedID, finishCheck)
			} else {
				finishCheck(answer.err == nil && answer.status != mvcc.StatusFinal)
			}
		})
	}})
}

// sendRequestOperation is sendOperation for the request row of digest, whether it is hot or archived.
func (c *Reader) sendRequestOperation(kind protocol.Kind, deadline time.Duration, key, payload []byte, done func(reply)) {
	c.sendOperation(kind, deadline, key, payload, func(answer reply) {
		c.completeRequestReply(deadline, Digest(key[1:]), answer, false, func(answer reply) {
			if request, err := decodeRequest(answer); err == nil && request.State.IsFinal() {
				c.outcomes.rememberLookup(Digest(key[1:]), &request)
			}
			done(answer)
		})
	})
}

// rowPage is a decoded result of a scan. resumeKey is empty after the last page.
type rowPage struct {
	rows      []mvcc.Row
	resumeKey []byte
}

func decodeRowPage(kind mvcc.ScanKind, answer reply) (page rowPage, purgedID uint64, err error) {
	payload, err := answer.payload, answer.err
	if err == nil && kind.HasArchivedRows() {
		purgedID, payload, err = mvcc.CutPurgedID(payload)
	}
	if err == nil {
		page.rows, page.resumeKey, err = mvcc.ListRows(payload)
	}
	return page, purgedID, err
}

// scanRows executes one page of scan on the hot range, and merges it with the archived rows of its keys.
func (c *Reader) scanRows(scan *mvcc.Scan, deadline time.Duration, done func(rowPage, error)) {
	c.sendScan(scan, scan.MaxTimestamp, deadline, func(answer reply) {
		hot, purgedID, err := decodeRowPage(scan.Kind, answer)
		if err != nil || purgedID == 0 {
			done(hot, err)
			return
		}
		// A backup takes the cancellations of storage format 1 from this scan, and never repeats it.
		if scan.Kind == mvcc.ScanUncommittedByDigest && c.getArchiveState() > ArchiveUnderReview {
			done(rowPage{}, ErrArchiveUnderRepair)
			return
		}
		if scan.Kind.GetTable() == keyspace.TableRequest {
			purgedID = max(purgedID, c.getRequiredCoverage())
		}
		coldScan := *scan
		if len(hot.resumeKey) > 0 {
			coldScan.EndKey = hot.resumeKey
		}
		coldScan.StartKey, coldScan.EndKey = keyspace.AppendArchiveKey(nil, scan.StartKey), keyspace.AppendArchiveKey(nil, coldScan.EndKey)
		readArchive(c.options.Sender, deadline, coldScan.StartKey, coldScan.AppendTo(nil), purgedID, func(answer reply) {
			cold, _, err := decodeRowPage(scan.Kind, answer)
			done(mergePages(hot, cold), err)
		})
	})
}

// ScanArchivedKeys yields a page of the request keys in [startKey, endKey) that the cold ranges hold, among
// them all of the periods up to purgedID. If they lack history, it yields those of the later periods.
func ScanArchivedKeys(sender protocol.QueueingSender, deadline time.Duration, startKey, endKey []byte, purgedID uint64, done func(keyindex.KeyPage, error)) {
	scan := mvcc.Scan{
		Kind: mvcc.ScanRequests, StartKey: keyspace.AppendArchiveKey(nil, startKey), EndKey: keyspace.AppendArchiveKey(nil, endKey), MaxTimestamp: math.MaxUint64,
	}
	scanKeys(backgroundSender{sender}, deadline, scan, purgedID, done)
}

func scanKeys(sender protocol.Sender, deadline time.Duration, scan mvcc.Scan, purgedID uint64, done func(keyindex.KeyPage, error)) {
	readArchive(sender, deadline, scan.StartKey, scan.AppendTo(nil), purgedID, func(answer reply) {
		if bound := answer.getMissingBound(); bound != 0 {
			scan.MinTimestamp = bound + 1
			scanKeys(sender, deadline, scan, purgedID, done)
			return
		}
		cold, _, err := decodeRowPage(scan.Kind, answer)
		page := keyindex.KeyPage{LacksFirstPeriod: scan.MinTimestamp != 0}
		for _, row := range cold.rows {
			page.Keys = append(page.Keys, row.Key)
		}
		if len(cold.resumeKey) > 0 {
			page.ResumeKey = keyspace.GetHotKey(cold.resumeKey)
		}
		done(page, err)
	})
}

// mergePages returns the rows of both pages, once each, up to the lower resume key, which is that of cold if it has one.
func mergePages(hot, cold rowPage) rowPage {
	merged := rowPage{rows: make([]mvcc.Row, 0, len(hot.rows)+len(cold.rows)), resumeKey: hot.resumeKey}
	isCut := len(cold.resumeKey) > 0
	if isCut {
		merged.resumeKey = keyspace.GetHotKey(cold.resumeKey)
	}
	for _, row := range hot.rows {
		if isCut && bytes.Compare(row.Key, merged.resumeKey) >= 0 {
			break
		}
		for ; len(cold.rows) > 0 && bytes.Compare(cold.rows[0].Key, row.Key) <= 0; cold.rows = cold.rows[1:] {
			if !bytes.Equal(cold.rows[0].Key, row.Key) {
				merged.rows = append(merged.rows, cold.rows[0])
			}
		}
		merged.rows = append(merged.rows, row)
	}
	merged.rows = append(merged.rows, cold.rows...)
	return merged
}
