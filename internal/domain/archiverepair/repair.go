// Package archiverepair restores the archived request rows that the release b2df62df deleted from stores of storage
// format 3, and omitted from its snapshots (docs/operations/archive-repair.md).
//
// Invariants:
//
//  1. The absence of a request row counts only on a cold replica that has all restored rows. None counts until the repair is complete.
//     By then each request range has purged a period that follows those rows in the logs of the cold ranges. Every read of the archive names
//     the purged ID, so a replica that has missed the repair rejects it. Where that ID can be older, head.RequiredCoverage takes its place:
//     in a gateway, in the build of an index, and for the survivor of a range recovery.
//  2. The absence from a key index counts only if that index is verified, or was copied from verified ones or built from such cold replicas.
//     A period that was frozen after the start of the repair has lost no row, so an index may take that from any replica with its coverage.
//     A replica marks any other verdict as unverified. A leader uses such an index only while its current head does not distrust it.
//     Gateways accept these two only if Options.TrustsKeyIndex, head.IsPrecautionary or head.IsIndexChecked applies.
//     The resolvers accept what any gateway does, because they must roll back the locks that it leaves.
//     The operator can waive both rules for a review, with Options.TrustsArchive.
//  3. A step only adds rows of final outcomes or freezes a period, and raises no coverage. It may be repeated, also concurrently.
//  4. A repair completes only if no node of b2df62df has been a member since it began.
//  5. The head states that a key index may lack keys before a write removes the evidence for that.
package archiverepair

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Durations before scaling.
const (
	pollInterval = 500 * time.Millisecond
	// checkRetryDelay is the time for which the stages advance after a failed step of the index check.
	checkRetryDelay = 2 * time.Second
	// If no gateway can post, a store that has not answered the index check for silenceTimeout is distrusted.
	silenceTimeout = 10 * time.Second
	// A standby takes over once the head has not changed for takeoverDelay.
	takeoverDelay = 5 * time.Second
	// readTimeout bounds a call to the journal or to placement, and stepTimeout all other calls of a step.
	readTimeout = 2 * time.Second
	stepTimeout = 30 * time.Second
	// progressLogInterval is not scaled.
	progressLogInterval = time.Minute
)

// Options configures the repair of one gateway.
type Options struct {
	Loop   eventloop.Loop
	Logger *slog.Logger
	Timing protocol.Timing
	Router *router.Router
	// RandomReads is a paced client that is derived from Transactions.
	Transactions, RandomReads *txn.Client
	ListProcesses             func(placement.Client) (placement.ProcessList, error)
	// TrustsKeyIndex accepts the keys that a key index lacks, before the repair has checked the indexes. It sets head.IsIndexTrusted.
	TrustsKeyIndex bool
	// TrustsArchive sets head.IsTrusted in a review, for all processes.
	TrustsArchive bool
	// ReadUncommittedFrom is that of the sealer.
	ReadUncommittedFrom func(task *eventloop.Task, deadline time.Duration) (uint64, error)
	// SaveState stores each new state that a head implies, and LoadState returns the last of an earlier process, or txn.ArchiveUnknown.
	// That applies until a head is read. Both may block.
	SaveState func(txn.ArchiveState)
	LoadState func() txn.ArchiveState
}

type stage string

const (
	// stageUnite gives each replica that answers the rows of the others. That ends the disputes which stop snapshots.
	stageUnite stage = "unite_replicas"
	// stageEvidence restores the rows that no replica has.
	stageEvidence stage = "check_evidence"
	// stageConfirm is stageUnite, repeated until all replicas answer with equal rows.
	stageConfirm stage = "confirm_replicas"
	// stageLostKeys cancels the keys that only the key indexes have.
	stageLostKeys stage = "cancel_lost_keys"
	// stagePeriod makes each request range archive a period after RequiredCoverage.
	stagePeriod stage = "archive_period"
	// stageWait follows the last stage of a provisional repair.
	stageWait stage = "wait_for_upgrade"
)

// head is the replicated state of the repair.
type head struct {
	txn.ArchiveRepairStatus
	// Stage is empty before the first step.
	Stage stage `json:"stage,omitempty"`
	// IndexCheck advances before any stage, or beside the stages while it fails. It waits while IsProvisional is set.
	IndexCheck indexCheck `json:"index_check,omitzero"`
	// NeedsEvidenceRecheck means that a replica was silent in stageUnite. stageEvidence may then have accepted a row that
	// only this replica has, and loses before stageConfirm.
	NeedsEvidenceRecheck bool `json:"needs_evidence_recheck,omitempty"`
	// Cursor is the key at which the stage continues, or nil at its start.
	Cursor []byte `json:"cursor,omitempty"`
	// RecheckKey starts the first page of stageConfirm on which a replica was silent or lacked a row, or is nil.
	RecheckKey       []byte `json:"recheck_key,omitempty"`
	RestoredRowCount uint64 `json:"restored_row_count,omitempty"`
	// RepeatedOutcomeCount counts the outcomes of keys whose row has another one.
	RepeatedOutcomeCount uint64 `json:"repeated_outcome_count,omitempty"`
	// LostKeyCount counts the rows of stageLostKeys.
	LostKeyCount uint64 `json:"lost_key_count,omitempty"`
	RepairerID   uint64 `json:"repairer_id,omitempty"`

	version uint64
}

type repairer struct {
	Options
	task       *eventloop.Task
	repairerID uint64
	deadline   time.Duration
	// observedTime is the loop time at which the head with observedVersion was first read.
	observedVersion           uint64
	observedTime, nextLogTime time.Duration
	// isUnaffected is set once placement has shown that the cluster has lost no rows.
	isUnaffected bool
	// appliedVersion is that of the last head in applyHead, or zero.
	appliedVersion uint64
	// hasEnded is set once runSteps has returned.
	hasEnded bool
	// savedState is the content of Options.SaveState, and hasState is set once a head or placement has given a state.
	savedState txn.ArchiveState
	hasState   bool
	// nextCheckTime follows a failed step of the index check, whose error is checkErr.
	nextCheckTime time.Duration
	checkErr      error
	// silenceTimes has the loop time since which each store has been silent in every step of that check.
	silenceTimes map[protocol.StoreID]time.Duration
}

// Start must precede the first call of options.Transactions. It repairs the archive, unless that is complete or another gateway does.
// A range recovery calls checkRecoveredHead on the loop while the head's range is incomplete, and repeats that after an error.
func Start(options Options) (checkRecoveredHead func(*eventloop.Task, *txn.Client) error) {
	r := &repairer{Options: options}
	options.Transactions.SetArchiveState(txn.ArchiveUnknown)
	options.Loop.Post(func() {
		eventloop.Spawn(options.Loop, func(task *eventloop.Task) {
			r.task, r.repairerID = task, options.Loop.GetRandom().Uint64()
			task.RunBlocking(func() { r.savedState = options.LoadState() })
			r.runSteps()
		})
	})
	return r.checkRecoveredHead
}

// RestartRepair makes an unfinished repair begin again, because the survivor of a cold range may lack the rows that it has restored.
// transactions may reach an incomplete range.
func RestartRepair(task *eventloop.Task, transactions *txn.Client, timing protocol.Timing) error {
	for r := (&repairer{Options: Options{Loop: transactions.GetLoop(), Timing: timing, Transactions: transactions}, task: task}); ; {
		current, err := r.readHead()
		if err != nil || current.IsComplete || current.Stage == "" {
			return err
		}
		current.Stage, current.Cursor, current.RecheckKey, current.RequiredCoverage = stageUnite, nil, nil, 0
		if err := r.writeHead(current); !errors.Is(err, txn.ErrJournalConflict) {
			return err
		}
	}
}

func (r *repairer) runSteps() {
	for {
		r.deadline = r.Loop.Now() + r.Timing.Apply(stepTimeout)
		current, err := r.readHead()
		if err == nil && current.Stage != "" {
			r.applyHead(current)
		} else if err != nil && !r.hasState {
			r.Transactions.SetArchiveState(r.savedState)
		}
		if err == nil && current.IsComplete {
			r.setState(txn.ArchiveComplete)
			r.hasEnded = true
			return
		}
		isIdle, err := r.runStep(current, err)
		if current.Stage != "" && r.Loop.Now() >= r.nextLogTime {
			r.nextLogTime = r.Loop.Now() + progressLogInterval
			r.logProgress(current, cmp.Or(err, r.checkErr))
		}
		if isIdle || err != nil {
			r.task.Sleep(r.Timing.Apply(pollInterval))
		}
	}
}

func (r *repairer) logProgress(current head, err error) {
	level, message := slog.LevelWarn, "the archive is under repair; request keys that may be archived are unavailable"
	if current.IsPrecautionary {
		level, message = slog.LevelInfo, "the archive is under review; no request key is known to be lost"
	}
	r.Logger.Log(context.Background(), level, message, "stage", current.Stage, "cursor", hex.EncodeToString(current.Cursor),
		"are_indexes_verified", current.AreIndexesVerified, "checked_outcome_count", current.IndexCheck.OutcomeCount, "restored_row_count", current.RestoredRowCount, "error", err)
}

// runStep advances current. If readErr is set, current is the zero value, which must not count as a repair that has not begun.
func (r *repairer) runStep(current head, readErr error) (isIdle bool, _ error) {
	hasEarlierRelease := false
	if !r.isUnaffected && (current.Stage == "" || current.IsProvisional) {
		processes, err := r.ListProcesses(r.newPlacementClient())
		if err != nil {
			return true, err
		}
		r.isUnaffected = processes.InitialVersion >= placement.Format4Version
		hasEarlierRelease = slices.ContainsFunc(processes.Processes, runsEarlierRelease)
		// A repair that has begun may have seen a node of b2df62df, which has been removed since.
		current.IsPrecautionary = (current.Stage == "" || current.IsPrecautionary) && !current.MayIndexesLackKeys && isDirectUpgrade(processes)
	}
	if r.isUnaffected {
		r.setState(txn.ArchiveComplete)
		if readErr != nil {
			return true, readErr
		}
		return false, r.writeHead(head{ArchiveRepairStatus: txn.ArchiveRepairStatus{IsComplete: true}, version: current.version})
	}
	if readErr != nil {
		return true, readErr
	}
	isNewlyTrusted := r.TrustsArchive && current.IsPrecautionary && !current.IsTrusted
	current.IsTrusted = current.IsTrusted || isNewlyTrusted
	if r.TrustsKeyIndex && !current.IsIndexTrusted {
		current.IsIndexTrusted, isNewlyTrusted = true, true
	}
	r.setState(r.chooseState(current))
	if current.Stage == "" || current.IsProvisional && !hasEarlierRelease {
		return false, r.beginRepair(current, hasEarlierRelease)
	}
	if isNewlyTrusted {
		return false, r.writeHead(current)
	}
	if current.version != r.observedVersion {
		r.observedVersion, r.observedTime = current.version, r.Loop.Now()
	}
	if current.Stage == stageWait || current.RepairerID != r.repairerID && r.Loop.Now()-r.observedTime < r.Timing.Apply(takeoverDelay) {
		return true, nil
	}
	if !current.AreIndexesVerified && !current.IsProvisional && r.Loop.Now() >= r.nextCheckTime {
		return false, r.continueIndexCheck(current)
	}
	return r.continueRepair(current)
}

func runsEarlierRelease(process placement.ProcessStatus) bool {
	return !process.IsGateway && !process.IsExcluded && process.Attributes[placement.ClipsMasksAttribute] != placement.AttributeIsSet
}

func (r *repairer) chooseState(current head) txn.ArchiveState {
	return current.GetArchiveState(r.TrustsKeyIndex)
}

func (r *repairer) setState(state txn.ArchiveState) {
	r.hasState = true
	r.Transactions.SetArchiveState(state)
}

// applyHead sets and saves the state of a repair that has begun.
func (r *repairer) applyHead(current head) {
	state := r.chooseState(current)
	if r.appliedVersion = current.version; current.IsComplete {
		r.Transactions.SetRequiredCoverage(current.RequiredCoverage)
	}
	if r.setState(state); state != r.savedState {
		r.savedState = state
		r.task.RunBlocking(func() { r.SaveState(state) })
	}
}

// countNodes counts the nodes of b2df62df and of later releases, and those among them that have attribute.
func countNodes(list placement.ProcessList, attribute string) (upgradedCount, markedCount int) {
	for _, process := range list.Processes {
		if !process.IsGateway && process.Version >= placement.Format4Version {
			if upgradedCount++; process.Attributes[attribute] == placement.AttributeIsSet {
				markedCount++
			}
		}
	}
	return upgradedCount, markedCount
}

// isDirectUpgrade reports whether no node has run b2df62df. New servers alone do not show that: they may have replaced those that have.
func isDirectUpgrade(list placement.ProcessList) bool {
	upgradedCount, unexposedCount := countNodes(list, placement.UnexposedAttribute)
	_, directCount := countNodes(list, placement.DirectUpgradeAttribute)
	return unexposedCount == upgradedCount && (directCount > 0 || upgradedCount == 0)
}

func (r *repairer) getTimestamp() (uint64, error) {
	return eventloop.Await(r.task, func(done func(uint64, error)) { r.Transactions.GetTimestamp(r.deadline, done) })
}

func (r *repairer) beginRepair(previous head, isProvisional bool) error {
	timestamp, err := r.getTimestamp()
	if err != nil {
		return err
	}
	first := stageUnite
	if isProvisional && previous.IsPrecautionary {
		first = stageWait
	}
	previous.Timestamp, previous.IsProvisional, previous.IsIndexChecked = timestamp, isProvisional, false
	return r.writeHead(head{ArchiveRepairStatus: previous.ArchiveRepairStatus, Stage: first, RestoredRowCount: previous.RestoredRowCount, version: previous.version})
}

// continueIndexCheck makes one step of the index check. The head that it stores is the successor of next.
func (r *repairer) continueIndexCheck(next head) error {
	if r.checkErr = r.checkIndexes(&next); errors.Is(r.checkErr, errStoresDistrusted) {
		return r.publishDamage(next)
	} else if r.checkErr != nil {
		r.nextCheckTime = r.Loop.Now() + r.Timing.Apply(checkRetryDelay)
		return nil
	}
	err := r.writeHead(next)
	if err == nil && next.AreIndexesVerified {
		r.Logger.Info("the key indexes are verified", "checked_outcome_count", next.IndexCheck.OutcomeCount, "distrusted_store_ids", next.DistrustedStoreIDs)
	}
	return err
}

// continueRepair processes one page. The head that it stores is the successor of next.
func (r *repairer) continueRepair(next head) (isIdle bool, err error) {
	processPage := r.uniteReplicas
	switch {
	case next.Stage == stageEvidence:
		processPage = r.checkEvidence
	case next.Stage == stageLostKeys && !next.AreIndexesVerified:
		return true, nil
	case next.Stage == stageLostKeys:
		processPage = r.cancelLostKeys
	case next.Stage == stagePeriod:
		processPage = r.archiveLaterPeriods
	}
	if err := processPage(&next); errors.Is(err, errDamageNotStored) {
		return false, r.publishDamage(next)
	} else if err != nil {
		return true, err
	}
	if next.Stage == stageConfirm && next.Cursor == nil {
		next.IsIndexChecked = true
	}
	switch {
	case next.Cursor != nil:
	case next.Stage == stageUnite:
		next.Stage, next.RecheckKey = stageEvidence, nil
	case next.Stage == stageEvidence:
		next.Stage = stageConfirm
	case next.Stage == stageLostKeys:
		next.Stage = stagePeriod
		if next.RequiredCoverage, err = r.chooseRequiredCoverage(); err != nil {
			return true, err
		}
	case next.Stage == stagePeriod:
		next.IsComplete = true
	case next.IsProvisional:
		next.Stage = stageWait
	case next.RecheckKey != nil:
		next.Cursor, next.RecheckKey, isIdle = next.RecheckKey, nil, true
	case next.NeedsEvidenceRecheck:
		next.Stage, next.NeedsEvidenceRecheck = stageEvidence, false
	default:
		next.Stage = stageLostKeys
	}
	if err = r.writeHead(next); err == nil && next.IsComplete {
		level := slog.LevelWarn
		if next.IsPrecautionary && next.LostKeyCount == 0 {
			level = slog.LevelInfo
		}
		r.Logger.Log(context.Background(), level, "the archive repair is complete", "restored_row_count", next.RestoredRowCount,
			"repeated_outcome_count", next.RepeatedOutcomeCount, "lost_key_count", next.LostKeyCount)
	}
	return isIdle, err
}

// recordDamage sets MayIndexesLackKeys. The index check starts again if nodes could build indexes from the archive until now.
func (h *head) recordDamage() {
	if h.IsTrustedReview() {
		h.AreIndexesVerified, h.VerifiedStoreIDs, h.IndexCheck = false, nil, indexCheck{}
	}
	h.MayIndexesLackKeys = true
}

// recordLostKey is recordDamage for a certain loss, which ends a review.
func (h *head) recordLostKey() {
	h.recordDamage()
	h.IsPrecautionary = false
}

// publishDamage stores next, and waits until each node has read it, or has stopped using, serving and building an index that it excludes.
func (r *repairer) publishDamage(next head) error {
	r.setState(r.chooseState(next))
	err := r.writeHead(next)
	r.task.Sleep(r.Timing.Apply(txn.ArchiveRepairStatusLifetime))
	return err
}

// errDamageNotStored ends a step that has set MayIndexesLackKeys, before it writes rows.
var errDamageNotStored = errors.New("the head does not yet state that a key index may lack keys")

func (r *repairer) newPlacementClient() placement.Client {
	return placement.Client{Loop: r.Loop, Task: r.task, Sender: r.Router, Timing: r.Timing, Deadline: r.getReadDeadline()}
}

func (r *repairer) getReadDeadline() time.Duration { return r.Loop.Now() + r.Timing.Apply(readTimeout) }

func (r *repairer) readHead() (head, error) {
	stored, err := eventloop.Await(r.task, func(done func(txn.JournalHead, error)) {
		r.Transactions.ReadJournalHead(txn.ArchiveRepairJournalID, r.getReadDeadline(), done)
	})
	decoded := head{version: stored.Version}
	if err == nil && len(stored.Value) > 0 {
		err = json.Unmarshal(stored.Value, &decoded)
	}
	return decoded, err
}

// writeHead fails with txn.ErrJournalConflict if the stored head has changed since next was read.
func (r *repairer) writeHead(next head) error {
	next.RepairerID = r.repairerID
	_, err := eventloop.Await(r.task, func(done func(txn.JournalHead, error)) {
		change := txn.JournalAppend{JournalID: txn.ArchiveRepairJournalID, ExpectedVersion: next.version, HeadValue: protocol.EncodeJSON(next)}
		r.Transactions.AppendJournal(change, r.getReadDeadline(), done)
	})
	return err
}
