package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

var errFork = errors.New("the log would fork")

// planChecker tests a plan before it is stored. It only reads, and uses none of the rules that made the plan.
type planChecker struct {
	*rangeClient
	scope replayScope
	plan  *decision.Plan
	// lacksEvidenceRow selects the attempts of plan, whose request rows confirm nothing.
	lacksEvidenceRow func(startTimestamp uint64) bool
}

// missingRecords holds the commits without a record, by start timestamp or, if that is unknown, by commit timestamp.
type missingRecords map[uint64]*kaldenv1.UnestablishedTransfer

// logCheck tests the log that the plan would yield.
type logCheck struct {
	*planChecker
	missing missingRecords
	tree    evidence.Tree
	// checkpoints holds those that the tree has not reached, in order.
	checkpoints []evidence.Checkpoint
	lastCommit  uint64
	// commits holds the commit timestamps above traceLow, in order, and transferIDs their transfer IDs.
	traceLow             uint64
	commits, transferIDs []uint64
	// requiredIDs and requiredDigests map a record to one that depends on it.
	requiredIDs     map[uint64]uint64
	requiredDigests map[mvcc.Digest]uint64
	// requiredAccountIDs has the account of each opening among requiredDigests.
	requiredAccountIDs map[mvcc.Digest]string
	// successorIDs maps the decision.SuccessionKey of each decided attempt to that attempt. No other record may have it.
	successorIDs map[decision.SuccessionKey]uint64
	// chainOffsets has the lowest and the highest offset of each chain among those commits.
	chainOffsets    map[decision.ChainPrefix][2]int
	isDigestMissing map[mvcc.Digest]bool
	// abandonedIDs and abandonedDigests have the undecided attempts that the plan rolls back.
	abandonedIDs     map[uint64]bool
	abandonedDigests map[mvcc.Digest]uint64
	// violation is the first that was found.
	violation error
}

// checkLog returns the missing records, or else fails unless the log has every known checkpoint, and each record the ones that it depends on.
func (c *planChecker) checkLog() (missingRecords, error) {
	check := &logCheck{
		planChecker: c, missing: missingRecords{}, tree: c.scope.sealedPrefix.Clone(), checkpoints: c.scope.checkpoints, lastCommit: c.scope.prefixTimestamp, traceLow: c.scope.windowLow,
		isDigestMissing: map[mvcc.Digest]bool{}, requiredIDs: map[uint64]uint64{}, requiredDigests: map[mvcc.Digest]uint64{}, requiredAccountIDs: map[mvcc.Digest]string{},
		chainOffsets: map[decision.ChainPrefix][2]int{}, successorIDs: map[decision.SuccessionKey]uint64{}, abandonedIDs: map[uint64]bool{}, abandonedDigests: map[mvcc.Digest]uint64{},
	}
	for _, next := range c.plan.Verdicts {
		if next.LacksRecord() {
			check.missing[next.StartTimestamp], check.isDigestMissing[next.Digest] = describeAttempt(next), true
		} else if next.Outcome.State == mvcc.RequestCommitted && next.Record != nil && decision.GetPredecessorID(next.Record) != 0 {
			check.successorIDs[decision.GetSuccessionKey(next.Record)] = next.StartTimestamp
		} else if next.IsUndecided && !next.Outcome.State.IsFinal() {
			if err := check.addAbandonedAttempt(next); err != nil {
				return nil, err
			}
		}
	}
	if err := c.visitRecords(c.scope.interval, c.plan.ListCommittedRecords(), check.appendRecord, nil); err != nil {
		return nil, err
	}
	check.compareCheckpoints(math.MaxUint64)
	if len(c.scope.windows) > 0 && (c.scope.mayLackRequests() || len(check.missing) > 0) {
		if err := check.findUnrecordedTraces(); err != nil || len(check.missing) > 0 {
			return check.missing, err
		}
		if err := check.checkDependencies(); err != nil {
			return nil, err
		}
	}
	return check.missing, check.violation
}

// addAbandonedAttempt omits a repeated opening of an account of a restored snapshot, whose first one may not be attached.
func (c *logCheck) addAbandonedAttempt(abandoned *decision.Verdict) error {
	if record := abandoned.Record; record != nil && record.Type == evidence.TypeOpening {
		if isRestored, err := c.isRestoredAccount(record.Opening.AccountID, c.scope.historyBound); err != nil || isRestored {
			return err
		}
	}
	c.abandonedIDs[abandoned.StartTimestamp], c.abandonedDigests[abandoned.Digest] = true, abandoned.StartTimestamp
	return nil
}

func (c *logCheck) addViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = newViolation(format, arguments...)
	}
}

func newViolation(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w; the ranges stay incomplete: repeat the command with every gateway running and with --backup, or else restore a backup",
		ErrRefused, fmt.Errorf(format, arguments...))
}

// compareCheckpoints tests those below timestamp.
func (c *logCheck) compareCheckpoints(timestamp uint64) {
	for ; len(c.checkpoints) > 0 && c.checkpoints[0].Timestamp < timestamp; c.checkpoints = c.checkpoints[1:] {
		if known := c.checkpoints[0]; known.TreeSize != c.tree.Size || known.RootHash != c.tree.ComputeRoot(nil) {
			c.addViolation("%w: a checkpoint has tree_size=%d at timestamp=%d, and the %d records that all sources have up to then do not have its root hash",
				errFork, known.TreeSize, known.Timestamp, c.tree.Size)
		}
	}
}

// appendRecord runs outside the loop.
func (c *logCheck) appendRecord(row *mvcc.Evidence) error {
	if err := c.checkReferences(row); err != nil || row.CommitTimestamp <= c.scope.prefixTimestamp {
		return err
	}
	if c.compareCheckpoints(row.CommitTimestamp); row.CommitTimestamp == c.lastCommit {
		c.addViolation("transfer_id=%d and another record have commit_timestamp=%d", row.StartTimestamp, row.CommitTimestamp)
	}
	c.tree.AppendSubtree(0, evidence.HashStored(row.CommitTimestamp, row.Value), nil)
	if c.lastCommit = row.CommitTimestamp; row.CommitTimestamp <= c.traceLow {
		return nil
	}
	c.commits, c.transferIDs = append(c.commits, row.CommitTimestamp), append(c.transferIDs, row.StartTimestamp)
	if len(c.checkpoints) > 0 || !c.scope.mayLackRequests() {
		return nil // A checkpoint or the request table shows any earlier record that is missing.
	}
	_, record, err := evidence.ParseStored(row.Value)
	if err == nil {
		c.addDependencies(&record)
	}
	return err
}

// checkReferences tests a record against the attempts of the plan. It also applies if no evidence range is lost.
func (c *logCheck) checkReferences(row *mvcc.Evidence) error {
	if len(c.successorIDs)+len(c.abandonedIDs) == 0 {
		return nil
	}
	_, record, err := evidence.ParseStored(row.Value)
	if err != nil {
		return err
	}
	if otherID := c.successorIDs[decision.GetSuccessionKey(&record)]; otherID != 0 && otherID != row.StartTimestamp {
		c.addViolation("transfer_id=%d and transfer_id=%d would both follow transfer_id=%d", otherID, row.StartTimestamp, decision.GetPredecessorID(&record))
	}
	delete(c.abandonedDigests, record.RequestDigest) // Another attempt of that request has committed.
	var neededID uint64
	if predecessorID := decision.GetPredecessorID(&record); c.abandonedIDs[predecessorID] {
		neededID = predecessorID
	}
	for _, digest := range listRequiredDigests(&record) {
		if abandonedID := c.abandonedDigests[digest]; abandonedID != 0 && abandonedID < row.CommitTimestamp {
			neededID = abandonedID
		}
	}
	if neededID != 0 {
		c.addViolation("transfer_id=%d needs transfer_id=%d, whose commit no source has", row.StartTimestamp, neededID)
	}
	return nil
}

// listRequiredDigests returns those of the certificate, the opening and the state secret that must precede record.
func listRequiredDigests(record *evidence.Record) (digests []mvcc.Digest) {
	if record.Type != evidence.TypeKeyChange {
		digests = append(digests, evidence.ComputeKeyChangeDigest(evidence.ActionCertify, record.KeyID))
	}
	if record.Hold != nil {
		digests = append(digests, evidence.ComputeOpeningDigest(record.Hold.CreditAccountID))
	} else if record.Type == evidence.TypeStateSecret {
		if number := findSecretNumber(record.RequestDigest); number > 1 {
			digests = append(digests, evidence.ComputeSecretDigest(number-1))
		}
	}
	return digests
}

// findSecretNumber inverts evidence.ComputeSecretDigest, or returns 0.
func findSecretNumber(digest mvcc.Digest) int {
	const maxSecretCount = 1 << 24 // One a minute for 30 years.
	for number := range maxSecretCount {
		if evidence.ComputeSecretDigest(number) == digest {
			return number
		}
	}
	return 0
}

// addDependencies notes the earlier records that the rules of a valid log require, and that no account enforces.
func (c *logCheck) addDependencies(record *evidence.Record) {
	for _, digest := range listRequiredDigests(record) {
		c.requiredDigests[digest] = record.TransferID
	}
	switch {
	case decision.GetPredecessorID(record) != 0:
		c.requiredIDs[decision.GetPredecessorID(record)] = record.TransferID
	case record.Hold != nil:
		c.requiredAccountIDs[evidence.ComputeOpeningDigest(record.Hold.CreditAccountID)] = record.Hold.CreditAccountID
	case record.StateRoot != nil:
		// Its secrets are among the records up to its cutoff.
		if unverified := c.plan.UnverifiedTimestamp; unverified != 0 && record.StateRoot.CutoffTimestamp > max(unverified, c.scope.journal.sealedTimestamp, c.scope.backup.RecoveryPoint) {
			c.addViolation("the state root with transfer_id=%d covers a time of which records may be lost, and no source has a checkpoint of it", record.TransferID)
		}
	case decision.MayBeChained(record):
		prefix, offset := decision.CutChainDigest(record.RequestDigest)
		offsets, isKnown := c.chainOffsets[prefix]
		if !isKnown {
			offsets[0] = offset
		} else if offset != offsets[1]+1 {
			c.addViolation("transfer_id=%d follows a transfer of its import that no source has", record.TransferID)
		}
		c.chainOffsets[prefix] = [2]int{offsets[0], offset}
	}
}

func (c *logCheck) checkDependencies() error {
	slices.Sort(c.transferIDs)
	for _, transferID := range slices.Sorted(maps.Keys(c.requiredIDs)) {
		if _, exists := slices.BinarySearch(c.transferIDs, transferID); !exists && transferID <= c.scope.bound && c.lacksEvidence(transferID) {
			c.missing[transferID] = &kaldenv1.UnestablishedTransfer{TransferId: transferID}
		}
	}
	for _, next := range c.plan.Verdicts {
		if next.Outcome.State == mvcc.RequestCommitted {
			delete(c.requiredDigests, next.Digest)
		}
	}
	for _, digest := range slices.SortedFunc(maps.Keys(c.requiredDigests), func(first, second mvcc.Digest) int { return bytes.Compare(first[:], second[:]) }) {
		if isRestored, err := c.isRestoredAccount(c.requiredAccountIDs[digest], c.scope.historyBound); err != nil {
			return err
		} else if isRestored {
			continue
		}
		if result, err := c.lookUpRequest(digest); err != nil {
			return err
		} else if result.Outcome != txn.OutcomeCommitted || c.lacksEvidenceRow(result.StartTimestamp) {
			c.addViolation("transfer_id=%d needs the certificate, the opening or the state secret with request_digest=%x, which no source has", c.requiredDigests[digest], digest)
		}
	}
	for _, prefix := range slices.SortedFunc(maps.Keys(c.chainOffsets), func(first, second decision.ChainPrefix) int { return bytes.Compare(first[:], second[:]) }) {
		first, last := c.chainOffsets[prefix][0], c.chainOffsets[prefix][1]
		if first == 0 {
			continue
		}
		// If no commit can be lost, a predecessor that precedes all those after the snapshot of a restore is in its history.
		isInHistory := false
		commits, err := c.readSegmentCommits(prefix, &c.scope, c.lacksEvidenceRow, func(commits map[int]uint64) bool {
			isInHistory = !c.plan.MayLackCommit() && !slices.ContainsFunc(slices.Collect(maps.Keys(commits)), func(offset int) bool { return offset < first })
			return isInHistory || !lacksPredecessor(commits, first, last)
		})
		if err != nil {
			return err
		}
		if !isInHistory && lacksPredecessor(commits, first, last) {
			c.addViolation("the import whose request digests start with %x has the transfer at offset=%d, but no source has its predecessor", prefix, first)
		}
	}
	return nil
}

// lacksPredecessor reports whether commits lacks the offset before first. A sole record of its prefix may be a single transfer, which has none.
func lacksPredecessor(commits map[int]uint64, first, last int) bool {
	_, hasFirst := commits[first]
	return commits[first-1] == 0 && (last > first || len(commits) > 1 || len(commits) == 1 && !hasFirst)
}

// findUnrecordedTraces adds to missing each commit that has left a row in an account range or in the archive, and has no record.
func (c *logCheck) findUnrecordedTraces() error {
	err := c.visitTraces(keyspace.TableAccount.GetStartKey(), keyspace.TableAccount.GetEndKey(), c.traceLow+1, c.checkTrace)
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest} {
		for key := table.GetStartKey(); err == nil && bytes.Compare(key, table.GetEndKey()) < 0; {
			var hot mvcc.Survey
			// A survivor does not know what the lost replicas have archived.
			hot, err = c.surveyRange(key, nil)
			if err == nil && (hot.PurgedBound > max(c.traceLow, c.scope.backup.RecoveryPoint) || c.ranges.findRange(key) != nil && c.plan.UnverifiedTimestamp != 0) {
				err = c.visitTraces(keyspace.AppendArchiveKey(nil, key), keyspace.AppendArchiveKey(nil, hot.EndKey), c.traceLow+1, c.checkTrace)
			}
			key = hot.EndKey
		}
	}
	return err
}

func (c *logCheck) checkTrace(trace mvcc.Trace) {
	if _, isRecorded := slices.BinarySearch(c.commits, trace.Timestamp); isRecorded || trace.IsUncommitted || trace.Timestamp > c.scope.bound {
		return
	}
	id := cmp.Or(trace.StartTimestamp, trace.Timestamp)
	accountKey, _, _ := keyspace.CutAccountKey(trace.Key)
	if trace.StartTimestamp == 0 {
		digest := evidence.ComputeOpeningDigest(keyspace.GetAccountID(accountKey))
		if !c.isDigestMissing[digest] {
			c.missing[id] = &kaldenv1.UnestablishedTransfer{CommitTimestamp: id, RequestDigest: digest[:], AccountAmounts: map[string]int64{keyspace.GetAccountID(accountKey): 0}}
		}
		return
	}
	if c.missing[id] == nil {
		c.missing[id] = &kaldenv1.UnestablishedTransfer{TransferId: id, AccountAmounts: map[string]int64{}}
	}
	if c.missing[id].CommitTimestamp = trace.Timestamp; trace.IsEntry {
		c.missing[id].AccountAmounts[keyspace.GetAccountID(accountKey)] = trace.Amount
	}
}
