package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// factCollector finds the attempts that have no row in the evidence table, and what the sources show of them.
type factCollector struct {
	*rangeClient
	sources         sources
	registry        gatewayRegistry
	isWithoutBackup bool

	scope       replayScope
	archiveLoss archiveLoss
	// attempts is indexed by start timestamp.
	attempts map[uint64]*decision.Attempt
	// expectedStarts holds those of the outcomes that needsTailCheck accepts and that select a complete evidence range, until that has shown them.
	expectedStarts   map[uint64]struct{}
	recentKeyChanges map[evidence.KeyID]*evidence.KeyChange
	// signingKeyIDs has the keys of the committed records in the scope.
	signingKeyIDs map[evidence.KeyID]bool
	// revocationTimestamps has the commit timestamps of the immediate revocations in the scope.
	revocationTimestamps map[evidence.KeyID]uint64
}

// collectFacts writes only fences, copies of evidence rows and of archived rows, and rollback marks, so a repetition may add sources.
func (c *factCollector) collectFacts() (replayScope, *decision.Facts, error) {
	c.attempts, c.expectedStarts = map[uint64]*decision.Attempt{}, map[uint64]struct{}{}
	c.recentKeyChanges, c.revocationTimestamps = map[evidence.KeyID]*evidence.KeyChange{}, map[evidence.KeyID]uint64{}
	c.signingKeyIDs = map[evidence.KeyID]bool{}
	facts := &decision.Facts{RevocationTimestamps: c.revocationTimestamps, ChainCommits: map[decision.ChainPrefix]map[int]uint64{}, NearbyCommits: map[uint64][]uint64{}}
	facts.LacksChainHistory = map[decision.ChainPrefix]bool{}
	if err := runPhases(
		func() error { return c.addSuppliedGateways(&c.sources) },
		c.chooseScope, c.fenceAttempts, c.checkTails, c.copyLostRequestRows, c.collectUnanswered, c.collectAttempts, c.matchEvidence,
		func() (err error) {
			facts.MemoryGaps, err = c.findMemoryGaps()
			return err
		},
		c.requireBackupChoice,
		func() error { return inspectConcurrently(c.rangeClient, c.listAttempts(), c.readLock) },
		func() error { return c.addDeferredSteps(&c.scope.journal) },
		func() error { return c.flushSteps(0, c.ranges...) },
		func() error { return inspectConcurrently(c.rangeClient, c.listAttempts(), c.inspectAttempt) },
	); err != nil {
		return replayScope{}, nil, err
	}
	facts.Attempts, facts.SealedTimestamp, facts.Backup = c.listAttempts(), c.scope.journal.sealedTimestamp, c.scope.backup
	facts.EvidenceWindows, facts.RequestWindow, facts.LacksFormat1Source = c.scope.windows, c.scope.requestWindow, c.lacksFormat1Source()
	for _, state := range c.sources.Gateways {
		facts.GatewayReads = append(facts.GatewayReads, decision.GatewayReads{Name: state.Name, UnreadTransferIDs: state.UnreadTransferIDs, Observations: state.Observations})
	}
	return c.scope, facts, nil
}

func (c *factCollector) listAttempts() []*decision.Attempt {
	return slices.SortedFunc(maps.Values(c.attempts), func(first, second *decision.Attempt) int {
		return cmp.Compare(first.StartTimestamp, second.StartTimestamp)
	})
}

func (c *factCollector) getAttempt(startTimestamp uint64) *decision.Attempt {
	if c.attempts[startTimestamp] == nil {
		c.attempts[startTimestamp], c.scope.minTimestamp = &decision.Attempt{StartTimestamp: startTimestamp}, min(c.scope.minTimestamp, startTimestamp)
	}
	return c.attempts[startTimestamp]
}

// checkTails fails for a row that no read would find. Its writer had timestamps or changes of the tails that the oracle has lost.
func (c *factCollector) checkTails() error {
	var violation error
	for _, target := range c.ranges.listRanges(keyspace.TableEvidence) {
		if err := c.visitTraces(target.StartKey, target.EndKey, target.Recovery.GetWatermark()+1, func(row mvcc.Trace) {
			if violation == nil && row.StartTimestamp > c.scope.bound {
				violation = fmt.Errorf("%w: a source has supplied transfer_id=%d, but the oracle is at timestamp=%d; correct the clocks, and repeat the command", ErrRefused, row.StartTimestamp, c.scope.bound)
			} else if violation == nil && !bytes.Equal(row.Key, c.transactions.GetEvidenceKey(row.StartTimestamp)) {
				violation = fmt.Errorf("%w: transfer_id=%d has its evidence row in tail_index=%d, which the oracle's changes of the tails do not select; restore a backup",
					ErrRefused, row.StartTimestamp, row.Key[1])
			}
		}); err != nil {
			return err
		}
	}
	return violation
}

func (c *factCollector) collectUnanswered() error {
	for _, state := range c.sources.Gateways {
		for _, row := range state.Unanswered {
			_, record, err := evidence.ParseStored(row.Value)
			if err != nil {
				return err
			}
			if row.StartTimestamp <= c.scope.bound {
				sent := c.getAttempt(row.StartTimestamp)
				sent.Digest, sent.Stored, sent.Record, sent.SentCommit = record.RequestDigest, row.Value, &record, row.CommitTimestamp
			}
		}
	}
	for _, state := range c.sources.Gateways {
		for _, transferID := range state.SealedTransferIDs {
			if sent := c.attempts[transferID]; sent != nil && sent.SentCommit != 0 {
				sent.IsSealed = true
			}
		}
	}
	return nil
}

// collectAttempts adds the request rows above the watermarks of the surviving request ranges, which may come from
// entries that were never committed, and all attempts in the windows that any source names.
func (c *factCollector) collectAttempts() error {
	collectRequests := func(scan txn.Scan, isSelected func(startTimestamp uint64) bool) error {
		scan.Timestamp = c.scope.bound
		return scanPages(c.rangeClient, c.transactions.ScanStoredRequests, scan, func(rows []txn.UncommittedRequest) error {
			for _, row := range rows {
				if (row.State == mvcc.RequestCommitted || row.Timestamp >= c.scope.journal.uncommittedFrom) && isSelected(row.StartTimestamp) {
					row.Fingerprint, row.Reason = bytes.Clone(row.Fingerprint), bytes.Clone(row.Reason)
					found := c.getAttempt(row.StartTimestamp)
					found.Digest, found.Row = row.Digest, row.Request
				} else if c.needsTailCheck(&row.Request) && row.StartTimestamp <= c.scope.bound && !c.lacksEvidence(row.StartTimestamp) && !c.isRowDoubtful(row.Digest, row.StartTimestamp) {
					c.expectedStarts[row.StartTimestamp] = struct{}{}
				}
			}
			return nil
		})
	}
	for _, target := range c.ranges.listRanges(keyspace.TableRequest) {
		if err := c.endAttempts(target); err != nil {
			return err
		}
		watermark := target.Recovery.GetWatermark()
		if err := collectRequests(txn.Scan{StartKey: target.StartKey, EndKey: target.EndKey, MinTimestamp: watermark + 1}, func(start uint64) bool { return start > watermark }); err != nil {
			return err
		}
	}
	if len(c.scope.windows) == 0 {
		return nil
	}
	for _, state := range c.sources.Gateways {
		for _, seen := range state.UnrecordedCommits {
			if seen.StartTimestamp <= c.scope.bound {
				found := c.getAttempt(seen.StartTimestamp)
				found.Digest, found.SeenOutcome = seen.Digest, seen.Request
			}
		}
	}
	if backup := c.sources.Backup; backup != nil {
		for _, start := range backup.UndecidedTimestamps {
			if start <= c.scope.bound && c.lacksEvidence(start) && c.scope.mayLackRequests() {
				c.getAttempt(start)
			}
		}
	}
	return collectRequests(txn.Scan{MinTimestamp: c.scope.windowLow + 1}, c.lacksEvidence)
}

// endAttempts removes the locks of a request range, so that no attempt from before the loss can commit after it.
func (c *factCollector) endAttempts(target *incompleteRange) error {
	for {
		survey, err := c.surveyRange(target.StartKey, nil)
		if err != nil || len(survey.PrimaryLocks) == 0 {
			return err
		}
		for _, held := range survey.PrimaryLocks {
			if _, err := c.checkAttempt(held.Primary, held.StartTimestamp); err != nil {
				return err
			}
		}
	}
}

// matchEvidence copies each outcome in the evidence table to the request and cold ranges, and adds the locked attempts.
func (c *factCollector) matchEvidence() error {
	lowest := c.scope.bound
	err := c.scanInterval(c.scope.narrowTo(min(c.scope.minTimestamp, c.scope.bound), c.scope.bound), func(rows []mvcc.AttemptRow) (err error) {
		c.task.RunBlocking(func() {
			for index := 0; index < len(rows) && err == nil; index++ {
				err, lowest = c.matchRow(rows[index]), min(lowest, rows[index].StartTimestamp)
			}
		})
		if err != nil {
			return err
		}
		return c.addDeferredSteps(&c.scope.journal)
	})
	if err != nil {
		return err
	}
	// A wrong inference of the changes of the tails would otherwise hide the record. A checkpoint shows a sealed one.
	if len(c.expectedStarts) > 0 {
		return fmt.Errorf("%w: %d outcomes such as transfer_id=%d have no record in the complete evidence range that the oracle's changes of the tails select; restore a backup",
			ErrRefused, len(c.expectedStarts), slices.Min(slices.Collect(maps.Keys(c.expectedStarts))))
	}
	for start := range c.attempts {
		lowest = min(lowest, start)
	}
	c.scope.minTimestamp = lowest
	return c.flushSteps(0, c.ranges...)
}

// matchRow only adds steps, so it may run outside the loop.
func (c *factCollector) matchRow(row mvcc.AttemptRow) error {
	delete(c.expectedStarts, row.StartTimestamp)
	request, record, err := deriveRequest(row)
	if err != nil {
		return err
	} else if request == nil {
		c.getAttempt(row.StartTimestamp).IsLocked = true
		return nil
	}
	if row.Committed != nil && record.Type == evidence.TypeKeyChange {
		if record.IsImmediate {
			c.revocationTimestamps[record.KeyID] = request.Timestamp
		}
		if request.Timestamp > min(max(c.scope.windowLow, c.scope.backup.RecoveryPoint), c.scope.journal.stored.Head.Timestamp) {
			c.recentKeyChanges[record.KeyID] = record.KeyChange
		}
	}
	if row.Committed != nil {
		c.signingKeyIDs[record.KeyID] = true
	}
	delete(c.attempts, row.StartTimestamp)
	c.scope.outcomeCount++
	for _, target := range c.ranges.findRequestRanges(request.Digest) {
		if target != nil && target.mayLackRequest(&request.Request) {
			target.addOrDeferStep(request, &c.scope.journal)
		}
	}
	return nil
}

// readLock also reads the row of an attempt that has lost its lock since the scan.
func (c *factCollector) readLock(worker *rangeClient, locked *decision.Attempt) error {
	if !locked.IsLocked {
		return nil
	}
	survey, err := worker.surveyRange(c.transactions.GetEvidenceKey(locked.StartTimestamp), nil)
	if err != nil {
		return err
	}
	if held := survey.EvidenceLock; held != nil {
		if locked.Digest, locked.Stored = held.Primary, held.Value; len(held.Value) > 0 {
			locked.Record = new(evidence.Record)
			_, *locked.Record, err = evidence.ParseStored(held.Value)
		}
		return err
	}
	pages, err := awaitCall(worker, func(deadline time.Duration, done func([]txn.Page[mvcc.AttemptRow], error)) {
		c.transactions.ReadAttempts([]uint64{locked.StartTimestamp}, deadline, done)
	})
	if locked.IsLocked = false; err != nil || len(pages[0].Items) == 0 {
		return err
	}
	return c.matchRow(pages[0].Items[0])
}

// inspectAttempt ends the attempt unless it has an outcome, reads its request row, and notes which of its rows may be lost.
func (c *factCollector) inspectAttempt(worker *rangeClient, a *decision.Attempt) (err error) {
	a.TailIndex, a.IsEvidenceComplete = int(c.transactions.GetEvidenceKey(a.StartTimestamp)[1]), !c.lacksEvidence(a.StartTimestamp)
	if a.Digest == (mvcc.Digest{}) {
		return nil
	}
	if a.IsRowTrusted = !c.isRowDoubtful(a.Digest, a.StartTimestamp); !a.IsRowTrusted || !a.HasOwnRow() {
		if a.Row, err = worker.checkAttempt(a.Digest, a.StartTimestamp); err != nil {
			return err
		}
	}
	if !a.IsRowTrusted {
		if archived, err := worker.readArchivedRequest(a.Digest); err != nil {
			return err
		} else if archived.State.IsFinal() {
			a.Row, a.IsRowTrusted = archived, true
		}
	}
	a.IsOtherOutcomeTrusted = c.attempts[a.Row.StartTimestamp] == nil || !c.isRowDoubtful(a.Digest, a.Row.StartTimestamp)
	key := keyspace.AppendRequestKey(nil, a.Digest)
	if a.MayHaveLostRow = a.StartTimestamp <= c.archiveLoss.lostRowBound && c.ranges.mayLackRows(key); a.MayHaveLostRow && a.SentCommit != 0 && c.ranges.findRange(key) == nil {
		a.IsAbsentFromIndex, err = worker.isAbsentFromIndex(a.Digest)
	}
	return err
}

// isRowDoubtful reports whether the row of an attempt in a request range may come from an entry that was never committed, or be lost.
func (c *rangeClient) isRowDoubtful(digest mvcc.Digest, startTimestamp uint64) bool {
	target := c.ranges.findRange(keyspace.AppendRequestKey(nil, digest))
	return target != nil && startTimestamp > target.Recovery.GetWatermark()
}
