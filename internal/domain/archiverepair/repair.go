// Package archiverepair restores the archived request rows that the release b2df62df deleted from stores of storage
// format 3, and omitted from its snapshots (docs/operations/archive-repair.md).
//
// Invariants:
//
//  1. Until a gateway knows that the archive is complete, the absence of an archived row proves no key to be new.
//     Nor does its absence from a key index, while an index may lack a key, unless Options.TrustsKeyIndex is set.
//  2. A step only adds rows of final outcomes, and raises no coverage. It may be repeated, also concurrently.
//  3. A repair completes only if no node of b2df62df has been a member since it began.
//  4. The head requires the rebuild of the key indexes before a write removes the evidence for that.
package archiverepair

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"log/slog"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

// Durations before scaling.
const (
	pollInterval = 500 * time.Millisecond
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
	// TrustsKeyIndex accepts the keys that a key index lacks, before the repair has checked the indexes.
	TrustsKeyIndex bool
	// ForcesRepair begins a repair although no present data directory has run b2df62df. An erased one may have passed its loss on.
	ForcesRepair bool
}

type stage string

const (
	// stageUnite gives each replica that answers the rows of the others. That ends the disputes which stop snapshots.
	stageUnite stage = "unite_replicas"
	// stageEvidence restores the rows that no replica has.
	stageEvidence stage = "check_evidence"
	// stageConfirm is stageUnite, repeated until all replicas answer with equal rows.
	stageConfirm stage = "confirm_replicas"
	// stageWait follows the last stage of a provisional repair.
	stageWait stage = "wait_for_upgrade"
)

// head is the replicated state of the repair.
type head struct {
	txn.ArchiveRepairStatus
	// Stage is empty before the first step.
	Stage stage `json:"stage,omitempty"`
	// Timestamp is that of the first step. The repair covers the outcomes up to it.
	Timestamp uint64 `json:"timestamp,omitempty"`
	// DefersIndexRebuild sets RequiresIndexRebuild at the end. A node cannot rebuild its index, or accept keys without it, before that.
	DefersIndexRebuild bool `json:"defers_index_rebuild,omitempty"`
	// NeedsEvidenceRecheck means that a replica was silent in stageUnite. stageEvidence may then have accepted a row that
	// only this replica has, and loses before stageConfirm.
	NeedsEvidenceRecheck bool `json:"needs_evidence_recheck,omitempty"`
	// IsIndexChecked is set after the first pass of stageConfirm, which sees the rows of such a replica.
	IsIndexChecked bool `json:"is_index_checked,omitempty"`
	// IsProvisional means that a node could delete rows at Timestamp. The repair starts again once none can.
	IsProvisional bool `json:"is_provisional,omitempty"`
	// Cursor is the key at which the stage continues, or nil at its start.
	Cursor []byte `json:"cursor,omitempty"`
	// RecheckKey starts the first page of stageConfirm on which a replica was silent or lacked a row, or is nil.
	RecheckKey       []byte `json:"recheck_key,omitempty"`
	RestoredRowCount uint64 `json:"restored_row_count,omitempty"`
	// RepeatedOutcomeCount counts the outcomes of keys whose row has another one.
	RepeatedOutcomeCount uint64 `json:"repeated_outcome_count,omitempty"`
	RepairerID           uint64 `json:"repairer_id,omitempty"`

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
}

// Start must precede the first call of options.Transactions. It repairs the archive, unless that is complete or another gateway does.
func Start(options Options) {
	options.Transactions.SetArchiveState(txn.ArchiveUnknown)
	options.Loop.Post(func() {
		eventloop.Spawn(options.Loop, func(task *eventloop.Task) {
			r := &repairer{Options: options, task: task, repairerID: options.Loop.GetRandom().Uint64()}
			r.runSteps()
		})
	})
}

// RestartRepair makes an unfinished repair begin again, because the survivor of a cold range may lack the rows that it has restored.
// transactions may reach an incomplete range.
func RestartRepair(task *eventloop.Task, transactions *txn.Client, timing protocol.Timing) error {
	for r := (&repairer{Options: Options{Loop: transactions.GetLoop(), Timing: timing, Transactions: transactions}, task: task}); ; {
		current, err := r.readHead()
		if err != nil || current.IsComplete || current.Stage == "" {
			return err
		}
		current.Stage, current.Cursor, current.RecheckKey = stageUnite, nil, nil
		if err := r.writeHead(current); !errors.Is(err, txn.ErrJournalConflict) {
			return err
		}
	}
}

func (r *repairer) runSteps() {
	for {
		r.deadline = r.Loop.Now() + r.Timing.Apply(stepTimeout)
		current, err := r.readHead()
		if err == nil && current.IsComplete {
			r.Transactions.SetArchiveState(txn.ArchiveComplete)
			return
		}
		isIdle, err := r.runStep(current, err)
		if current.Stage != "" && r.Loop.Now() >= r.nextLogTime {
			r.nextLogTime = r.Loop.Now() + progressLogInterval
			r.Logger.Warn("the archive is under repair; request keys that may be archived are unavailable", "stage", current.Stage,
				"cursor", hex.EncodeToString(current.Cursor), "restored_row_count", current.RestoredRowCount, "error", err)
		}
		if isIdle || err != nil {
			r.task.Sleep(r.Timing.Apply(pollInterval))
		}
	}
}

// runStep advances current, which is the zero value if readErr is set.
func (r *repairer) runStep(current head, readErr error) (isIdle bool, _ error) {
	canLoseRows := false
	if !r.isUnaffected && (current.Stage == "" || current.IsProvisional) {
		if current.Stage != "" {
			r.restrictClient(current)
		}
		processes, err := r.ListProcesses(r.newPlacementClient())
		if err != nil {
			return true, err
		}
		// A repair that has begun has seen a node of b2df62df, which may have been removed since.
		r.isUnaffected = processes.InitialVersion >= versions.Extensions || current.Stage == "" && !r.ForcesRepair && isDirectUpgrade(processes)
		upgradedCount, clippingCount := countNodes(processes, placement.ClipsMasksAttribute)
		canLoseRows = clippingCount < upgradedCount
	}
	if r.isUnaffected {
		r.Transactions.SetArchiveState(txn.ArchiveComplete)
		if readErr != nil {
			return true, readErr
		}
		return false, r.writeHead(head{ArchiveRepairStatus: txn.ArchiveRepairStatus{IsComplete: true}, version: current.version})
	}
	if readErr != nil {
		return true, readErr
	}
	r.restrictClient(current)
	if current.Stage == "" || current.IsProvisional && !canLoseRows {
		return false, r.beginRepair(current, canLoseRows)
	}
	if current.version != r.observedVersion {
		r.observedVersion, r.observedTime = current.version, r.Loop.Now()
	}
	if current.Stage == stageWait || current.RepairerID != r.repairerID && r.Loop.Now()-r.observedTime < r.Timing.Apply(takeoverDelay) {
		return true, nil
	}
	return r.continueRepair(current)
}

// restrictClient applies a head that is not complete.
func (r *repairer) restrictClient(current head) {
	state := txn.ArchiveUnchecked
	// The lookups of stageEvidence reach only the leaders' indexes. Any other can lack a row that two cold replicas have lacked.
	if !current.RequiresIndexRebuild && (r.TrustsKeyIndex || current.IsIndexChecked && !current.DefersIndexRebuild) {
		state = txn.ArchiveUnderRepair
	}
	r.Transactions.SetArchiveState(state)
}

// countNodes counts the nodes of b2df62df and of later releases, and those among them that have attribute.
func countNodes(list placement.ProcessList, attribute string) (upgradedCount, markedCount int) {
	for _, process := range list.Processes {
		if !process.IsGateway && process.Version >= versions.Extensions {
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

func (r *repairer) beginRepair(previous head, isProvisional bool) error {
	timestamp, err := eventloop.Await(r.task, func(done func(uint64, error)) { r.Transactions.GetTimestamp(r.deadline, done) })
	if err != nil {
		return err
	}
	return r.writeHead(head{
		ArchiveRepairStatus: previous.ArchiveRepairStatus, Stage: stageUnite, Timestamp: timestamp, IsProvisional: isProvisional,
		IsIndexChecked: previous.IsIndexChecked, DefersIndexRebuild: previous.DefersIndexRebuild, RestoredRowCount: previous.RestoredRowCount, version: previous.version,
	})
}

// continueRepair processes one page. The head that it stores is the successor of next.
func (r *repairer) continueRepair(next head) (isIdle bool, err error) {
	processPage := r.uniteReplicas
	if next.Stage == stageEvidence {
		processPage = r.checkEvidence
	}
	if err := processPage(&next); errors.Is(err, errRebuildNotStored) {
		return false, r.writeHead(next)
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
	case next.IsProvisional:
		next.Stage = stageWait
	case next.RecheckKey != nil:
		next.Cursor, next.RecheckKey, isIdle = next.RecheckKey, nil, true
	case next.NeedsEvidenceRecheck:
		next.Stage, next.NeedsEvidenceRecheck = stageEvidence, false
	case next.DefersIndexRebuild && !next.RequiresIndexRebuild:
		next.RequiresIndexRebuild, next.Cursor = true, getEndKey()
	case next.RequiresIndexRebuild:
		// By then each node has read the flag, or has stopped using its index.
		r.task.Sleep(r.Timing.Apply(txn.ArchiveRepairStatusLifetime))
		next.IsComplete = true
	default:
		next.IsComplete = true
	}
	if err = r.writeHead(next); err == nil && next.IsComplete {
		r.Logger.Warn("the archive repair is complete", "restored_row_count", next.RestoredRowCount,
			"repeated_outcome_count", next.RepeatedOutcomeCount, "rebuilds_key_index", next.RequiresIndexRebuild)
	}
	return isIdle, err
}

// errRebuildNotStored ends a step that has set a flag of the index rebuild, before it writes rows.
var errRebuildNotStored = errors.New("the head does not yet require the rebuild of the key indexes")

// raiseFlag sets flag, and fails with errRebuildNotStored unless it was set.
func raiseFlag(flag *bool) error {
	if *flag {
		return nil
	}
	*flag = true
	return errRebuildNotStored
}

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
