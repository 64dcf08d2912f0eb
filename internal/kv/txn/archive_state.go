package txn

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// ArchiveRepairJournalID is the journal whose head is JSON with the fields of ArchiveRepairStatus.
const ArchiveRepairJournalID = 0xfb

// ArchiveRepairStatusLifetime bounds the time, before scaling, for which a node relies on a status that is not complete.
const ArchiveRepairStatusLifetime = 2 * time.Second

// ArchiveRepairStatus is the replicated result of the archive repair (docs/operations/archive-repair.md).
type ArchiveRepairStatus struct {
	// IsComplete means that a replica of the archive has the row of each purged request if its coverage reaches RequiredCoverage.
	IsComplete bool `json:"is_complete,omitempty"`
	// Timestamp is that of the first step. The repair covers the outcomes up to it.
	Timestamp uint64 `json:"timestamp,omitempty"`
	// IsProvisional means that a node ran an earlier release at Timestamp. The repair starts again once none does.
	IsProvisional bool `json:"is_provisional,omitempty"`
	// RequiredCoverage is a timestamp that follows the last restored row, or zero. A replica that has missed the repair has no later period.
	RequiredCoverage uint64 `json:"required_coverage,omitempty"`
	// AreIndexesVerified means that each key index has the key of every archived outcome in the evidence table.
	AreIndexesVerified bool `json:"are_indexes_verified,omitempty"`
	// DistrustedStoreIDs had a key index that lacked such a key, or that could not be checked. Each discards its index once.
	DistrustedStoreIDs []protocol.StoreID `json:"distrusted_store_ids,omitempty"`
	// VerifiedStoreIDs had the request replicas when AreIndexesVerified was set.
	VerifiedStoreIDs []protocol.StoreID `json:"verified_store_ids,omitempty"`
	// IsPrecautionary means that no present data directory has run b2df62df, and that no key is known to be lost.
	// An erased directory may have passed its loss on.
	IsPrecautionary bool `json:"is_precautionary,omitempty"`
	// IsTrusted means that the operator has stated that no process of b2df62df has ever run.
	IsTrusted bool `json:"is_trusted,omitempty"`
	// MayIndexesLackKeys means that an index has lacked a key, or that two cold replicas may have. Only a check of each index then proves it.
	MayIndexesLackKeys bool `json:"may_indexes_lack_keys,omitempty"`
	// IsIndexChecked is set after the first pass that confirms the cold replicas, which also sees the rows of one that was silent before.
	IsIndexChecked bool `json:"is_index_checked,omitempty"`
	// IsIndexTrusted means that a gateway with trust_key_index has posted before the index check. Only the resolvers apply it.
	IsIndexTrusted bool `json:"is_index_trusted,omitempty"`
}

// IsTrustedReview reports whether the archive counts as whole before IsComplete. The first sign of damage ends that, and restarts the check of the indexes.
func (s *ArchiveRepairStatus) IsTrustedReview() bool {
	return s.IsTrusted && s.IsPrecautionary && !s.MayIndexesLackKeys
}

// GetArchiveState returns the state of a repair that has begun. trustsKeyIndex waives the index check.
func (s *ArchiveRepairStatus) GetArchiveState(trustsKeyIndex bool) ArchiveState {
	switch {
	case s.IsComplete:
		return ArchiveComplete
	case s.IsTrustedReview():
		return ArchiveUnderTrustedReview
	case s.IsPrecautionary && s.AreIndexesVerified:
		return ArchiveUnderVerifiedReview
	case s.IsPrecautionary && trustsKeyIndex:
		return ArchiveUnderReview
	// An index lacks a key only if two cold replicas have lacked its row, so the stages are a slower proof that needs no upgraded node.
	case s.AreIndexesVerified || trustsKeyIndex || s.IsProvisional && s.IsIndexChecked && !s.MayIndexesLackKeys:
		return ArchiveUnderRepair
	default:
		return ArchiveUnchecked
	}
}

// PrecedesPeriod reports whether the period with periodID was archived after the last node of b2df62df had gone.
func (s *ArchiveRepairStatus) PrecedesPeriod(periodID uint64) bool {
	return s.Timestamp != 0 && !s.IsProvisional && s.Timestamp < periodID
}

// DistrustsStore reports whether the key index of storeID must be discarded. The check has missed a store that has returned after it.
func (s *ArchiveRepairStatus) DistrustsStore(storeID protocol.StoreID) bool {
	return slices.Contains(s.DistrustedStoreIDs, storeID) || s.AreIndexesVerified && !s.IsTrustedReview() && !slices.Contains(s.VerifiedStoreIDs, storeID)
}

// ArchiveState tells a Client whether a key without an archived row is new.
type ArchiveState uint32

const (
	// ArchiveComplete is the state of a new Client.
	ArchiveComplete ArchiveState = iota
	// ArchiveUnderTrustedReview is ArchiveUnderReview, but also accepts a key for which no replica has an index, or whose prefix another archived key has.
	ArchiveUnderTrustedReview
	// ArchiveUnderVerifiedReview is ArchiveUnderRepair for an archive of which no key is known to be lost. It lets a backup begin.
	ArchiveUnderVerifiedReview
	// ArchiveUnderReview precedes that state, and also accepts the proof of a key index that is not verified.
	ArchiveUnderReview
	// ArchiveUnderRepair makes a key without a row fail with ErrArchiveUnderRepair, unless the key index of a replica lacks it.
	ArchiveUnderRepair
	// ArchiveUnchecked does so whatever the key index says, and fails every transaction.
	ArchiveUnchecked
	// ArchiveUnknown is ArchiveUnchecked, but a call waits for another state until its deadline.
	ArchiveUnknown
)

// ErrArchiveUnderRepair reports a read whose result would depend on the absence of an archived request row.
var ErrArchiveUnderRepair = fmt.Errorf("the archive may lack request rows until its repair is complete, so %w", ErrUnavailable)

// archiveKnowledge is what a Client knows of the archive repair.
type archiveKnowledge struct {
	state            atomic.Uint32
	requiredCoverage atomic.Uint64
}

// SetRequiredCoverage applies ArchiveRepairStatus.RequiredCoverage of a complete repair as SetArchiveState does. The purged ID of a
// request range exceeds it, unless that range has lost entries since.
func (c *Session) SetRequiredCoverage(periodID uint64) {
	c.options.archiveState.requiredCoverage.Store(periodID)
}

func (c *Session) getRequiredCoverage() uint64 { return c.options.archiveState.requiredCoverage.Load() }

// SetArchiveState applies to c and to the clients that are derived from it. It is safe on any goroutine.
func (c *Session) SetArchiveState(state ArchiveState) {
	c.options.archiveState.state.Store(uint32(state))
}

func (c *Session) getArchiveState() ArchiveState {
	return ArchiveState(c.options.archiveState.state.Load())
}

var errUndecidedInReview = fmt.Errorf("no key index proves the request key new (see trust_archive): %w", ErrArchiveUnderRepair)

var errIndexUnchecked = fmt.Errorf("a key index may lack request keys (see trust_key_index): %w", ErrArchiveUnderRepair)

// CheckArchiveState returns an error if the state of the archive allows no transaction.
func (c *Session) CheckArchiveState() error {
	if c.getArchiveState() >= ArchiveUnchecked {
		return errIndexUnchecked
	}
	return nil
}

// IsArchiveUnchecked reports whether the state is ArchiveUnchecked.
func (c *Session) IsArchiveUnchecked() bool { return c.getArchiveState() == ArchiveUnchecked }

func (c *Session) shouldAwaitArchiveState(deadline time.Duration) bool {
	return c.getArchiveState() == ArchiveUnknown && c.options.Loop.Now()+retryDelay < deadline
}

// completeRequestReply is completeFromArchive in the state of c.
func (c *Session) completeRequestReply(deadline time.Duration, digest Digest, answer reply, trustsAbsence bool, done func(reply)) {
	if answer.isProvisional() && answer.status != mvcc.StatusArchived && c.shouldAwaitArchiveState(deadline) {
		delayed := reply{status: answer.status, payload: bytes.Clone(answer.payload)}
		c.options.Loop.After(retryDelay, func() { c.completeRequestReply(deadline, digest, delayed, trustsAbsence, done) })
		return
	}
	state := c.getArchiveState()
	if trustsAbsence && state < ArchiveUnchecked {
		state = ArchiveComplete
	}
	completeFromArchive(c.options.Sender, deadline, digest, answer, state, c.getRequiredCoverage(), done)
}

// ReadArchiveRepairStatus yields the zero value before the first write of the journal.
func ReadArchiveRepairStatus(sender protocol.Sender, deadline time.Duration, done func(ArchiveRepairStatus, error)) {
	key := keyspace.AppendJournalKey(nil, ArchiveRepairJournalID)
	sender.Send(protocol.KindRead, deadline, &protocol.EncodedOperation{Key: key, Payload: mvcc.AppendReadJournal(nil, key), Done: func(result []byte, err error) {
		var status ArchiveRepairStatus
		head, err := decodeJournalHead(decodeReply(result, err))
		if err == nil && len(head.Value) > 0 {
			err = json.Unmarshal(head.Value, &status)
		}
		done(status, err)
	}})
}

// RequestInspection is what the hot range and the archive know of a request key.
type RequestInspection struct {
	// Request is the final row, or the zero value.
	mvcc.Request
	// IsMissing means that the hot range has purged a period, and that no range has a final row.
	IsMissing bool
	// IsAbsentFromIndex means that the hot range has no final row, and that its leader's key index lacks the key.
	IsAbsentFromIndex bool
}

// leaderSender sends a read of any replica to the leader.
type leaderSender struct{ protocol.Sender }

func (s leaderSender) Send(_ protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	s.Sender.Send(protocol.KindRead, deadline, operation)
}

// InspectRequests reads the row of each digest, concurrently. It asks the archive whatever the key index says, and
// only its leader: a former member can have a row that the present ones lack.
func (c *Session) InspectRequests(digests []Digest, deadline time.Duration, done func([]RequestInspection, error)) {
	gatherResults(len(digests), func(index int, done func(RequestInspection, error)) {
		key := keyspace.AppendRequestKey(nil, digests[index])
		var inspection RequestInspection
		finishInspection := func(answer reply) {
			if answer.status == mvcc.StatusFinal {
				inspection.Request, answer.err = mvcc.DecodeRequest(bytes.Clone(answer.payload))
			} else if errors.Is(answer.err, ErrArchiveUnderRepair) {
				inspection.IsMissing, answer.err = true, nil
			}
			done(inspection, answer.err)
		}
		c.sendOperation(protocol.KindRead, deadline, key, mvcc.AppendReadRequest(nil, key, false), func(hot reply) {
			if !hot.isProvisional() {
				finishInspection(hot)
			} else if purgedID, isAbsent, err := mvcc.DecodePurgedID(hot.payload); err != nil {
				done(inspection, err)
			} else {
				inspection.IsAbsentFromIndex = isAbsent
				findArchivedRequest(leaderSender{c.options.Sender}, deadline, digests[index], purgedID, true, finishInspection)
			}
		})
	}, done)
}

// ScanArchivedRequests yields a page of the request rows up to maxTimestamp that a cold range holds in the span
// [startKey, endKey) of archive keys, whatever its coverage. The rows have their hot keys. resumeKey is empty after the last page.
func ScanArchivedRequests(sender protocol.Sender, deadline time.Duration, startKey, endKey []byte, maxTimestamp uint64, done func(rows []mvcc.Row, resumeKey []byte, err error)) {
	scan := mvcc.Scan{Kind: mvcc.ScanRequests, StartKey: startKey, EndKey: endKey, MaxTimestamp: maxTimestamp}
	readArchive(sender, deadline, startKey, scan.AppendTo(nil), 0, func(answer reply) {
		answer.payload = bytes.Clone(answer.payload)
		page, _, err := decodeRowPage(scan.Kind, answer)
		done(page.rows, page.resumeKey, err)
	})
}
