package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// replayScope describes what a replay covers. It does not change once the facts are collected.
type replayScope struct {
	interval
	journal journalView
	backup  decision.BackupCoverage
	// windowLow is the lowest timestamp below windows, or else the highest possible.
	windows   []decision.EvidenceWindow
	windowLow uint64
	// certainTimestamp is the result of findCertainTimestamp.
	certainTimestamp uint64
	// requestWindow has the attempts whose request rows may be lost. It is the zero value if there are none.
	requestWindow decision.Window
	// sealedPrefix holds the records that committed by prefixTimestamp. All others started at minTimestamp or later.
	sealedPrefix    evidence.Tree
	prefixTimestamp uint64
	// checkpoints has those of all sources from prefixTimestamp on, in order.
	checkpoints []evidence.Checkpoint
	// outcomeCount is the number of rows of the interval in the evidence table.
	outcomeCount uint64
	// isDecided reports that an earlier replay has stored its decisions.
	isDecided bool
	// isFenced reports that only this recovery, and resolvers that ask the recovered ranges, can store an outcome of an attempt up to bound.
	isFenced bool
}

func (s *replayScope) mayLackRequests() bool { return s.requestWindow.High > 0 }

// listWindows returns the windows up to bound, and the lowest timestamp below them or else the highest possible.
func (s rangeSet) listWindows(bound uint64, countTails func(minTimestamp, maxTimestamp uint64) int) (windows []decision.EvidenceWindow, lowest uint64) {
	lowest = math.MaxUint64
	for _, target := range s.listRanges(keyspace.TableEvidence) {
		for tailIndex := range countTails(min(target.Recovery.GetWatermark()+1, bound), bound) {
			startKey := getHigherKey(target.StartKey, keyspace.AppendEvidenceKey(nil, byte(tailIndex), target.Recovery.GetWatermark()+1))
			endKey := getLowerKey(target.EndKey, keyspace.AppendEvidenceKey(nil, byte(tailIndex), bound+1))
			if bytes.Compare(startKey, endKey) < 0 {
				window := decision.Window{Low: mvcc.GetEvidenceTimestamp(startKey) - 1, High: mvcc.GetEvidenceTimestamp(endKey) - 1}
				windows, lowest = append(windows, decision.EvidenceWindow{Window: window, TailIndex: tailIndex}), min(lowest, window.Low)
			}
		}
	}
	return windows, lowest
}

// lacksEvidence reports whether an attempt is in a window.
func (c *rangeClient) lacksEvidence(startTimestamp uint64) bool {
	return c.ranges.isInWindow(c.transactions.GetEvidenceKey(startTimestamp)[1], startTimestamp)
}

// isInWindow reports whether a survivor may lack the evidence row of startTimestamp in tailIndex.
func (s rangeSet) isInWindow(tailIndex byte, startTimestamp uint64) bool {
	target := s.findRange(keyspace.AppendEvidenceKey(nil, tailIndex, startTimestamp))
	return target != nil && startTimestamp > target.Recovery.GetWatermark()
}

// archiveLoss describes the request rows that the incomplete cold ranges lack.
type archiveLoss struct {
	// Request rows up to lostRowBound can be in neither a hot nor a cold range.
	lostRowBound            uint64
	lacksFirstRequestPeriod bool
}

// findGaps compares the coverage of each cold range with the periods of its hot ranges.
func (c *factCollector) findGaps() error {
	for _, cold := range c.ranges {
		cold.coveredWatermark = math.MaxUint64
		if err := c.findRepairGap(cold); err != nil {
			return err
		}
		if err := c.visitHotRanges(cold.Descriptor, func(hot *mvcc.Survey, startKey, endKey []byte) error {
			cursor := getLowerKey(endKey, getHigherKey(startKey, keyspace.AppendArchiveKey(nil, hot.Cursor)))
			return cmp.Or(c.checkCoverage(cold, hot, coverageGap{startKey, cursor, hot.FrozenID, 0}), c.checkCoverage(cold, hot, coverageGap{cursor, endKey, hot.PurgedID, 0}))
		}); err != nil {
			return err
		}
	}
	return nil
}

func (c *factCollector) checkCoverage(cold *incompleteRange, hot *mvcc.Survey, required coverageGap) error {
	if bytes.Equal(required.startKey, required.endKey) {
		return nil
	}
	survey, err := c.surveyRange(required.startKey, required.endKey)
	// A replay also adds the entries of the spans without a gap, each of which continues the previous one.
	if cold.coveredWatermark = min(cold.coveredWatermark, survey.CoveredWatermark); survey.CoveredID < hot.PurgedID {
		required.purgedBound = hot.PurgedBound
	}
	if err == nil && survey.CoveredID < required.periodID {
		if cold.gaps = append(cold.gaps, required); survey.Missing.Bound != 0 && !cold.lacksHistory && mayHaveEntries(cold.Descriptor) {
			cold.lacksHistory, err = true, c.requireEvidenceHistory()
		}
		cold.lacksFirstPeriod = cold.lacksFirstPeriod || survey.CoveredID == 0
	}
	if err == nil && keyspace.GetTable(keyspace.GetHotKey(required.startKey)) == keyspace.TableRequest {
		c.archiveLoss.lacksFirstRequestPeriod = c.archiveLoss.lacksFirstRequestPeriod || survey.CoveredID < min(required.periodID, c.scope.journal.uncommittedFrom)
		if survey.CoveredID < hot.PurgedID {
			c.archiveLoss.lostRowBound = max(c.archiveLoss.lostRowBound, hot.PurgedBound)
		}
	}
	return err
}

// mayHaveEntries is false for a cold range of request rows alone, none of which continues an earlier row.
func mayHaveEntries(cold *protocol.Descriptor) bool {
	return bytes.Compare(cold.StartKey, keyspace.AppendArchiveKey(nil, keyspace.TableEvidence.GetStartKey())) < 0
}

// requireHistory fails for a cold range that may lack the entry which a replayed one continues.
func requireHistory(cold *mvcc.Survey) error {
	if cold.Missing.Bound != 0 {
		return refuseMissingHistory(txn.MissingHistoryError{Bound: cold.Missing.Bound})
	}
	return nil
}

var errNeedsHistory = fmt.Errorf("%w: the recovery needs the history", ErrRefused)

// refuseMissingHistory returns any other error unchanged.
func refuseMissingHistory(err error) error {
	if missing, isMissing := errors.AsType[txn.MissingHistoryError](err); isMissing {
		return fmt.Errorf("%w up to timestamp=%d, which is not attached; run `kalden restore-history` or, if that needs a lost range, restore a backup",
			errNeedsHistory, missing.Bound)
	}
	return err
}

// chooseInterval must follow findGaps, because the bound must follow the periods that it sees. No attempt that
// starts later can have written to a survivor.
//
// An attempt can commit any time after its start, so the sealed log translates commit timestamps to start timestamps.
func (c *factCollector) chooseInterval() (err error) {
	if c.scope.bound, err = awaitCall(c.rangeClient, c.transactions.GetTimestamp); err != nil {
		return err
	}
	if newest := max(c.scope.journal.sealedTimestamp, c.scope.backup.RecoveryPoint); newest > c.scope.bound {
		return fmt.Errorf("%w: a checkpoint has timestamp=%d, but the oracle is at timestamp=%d; correct the clocks, and repeat the command", ErrRefused, newest, c.scope.bound)
	}
	c.sleepScaled(time.Second) // The attempts on other ranges end, so that none is rolled back.
	c.scope.windows, c.scope.windowLow = c.ranges.listWindows(c.scope.bound, c.transactions.CountTails)
	c.chooseHistoryBound()
	head, lowestCommit := c.scope.journal.stored.Head, min(c.scope.windowLow, c.ranges.findLowestCoveredWatermark())
	for _, target := range c.ranges.listRanges(keyspace.TableAccount) {
		survey, err := c.surveyRange(target.StartKey, nil)
		if err != nil {
			return err
		}
		target.purgedBound, lowestCommit = survey.PurgedBound, min(lowestCommit, survey.PurgedBound, target.Recovery.GetWatermark())
	}
	c.scope.minTimestamp = min(max(head.RescanTimestamp, 1)-1, c.scope.windowLow, findLowestTimestamp(c.ranges.listRanges(keyspace.TableRequest))) + 1
	if c.ranges.hasGaps() {
		c.scope.minTimestamp = min(c.scope.minTimestamp, c.ranges.findLowestCoveredWatermark()+1)
	}
	var earlyIDs []uint64
	if err := c.completeCall(func(time.Duration) (err error) {
		earlyIDs = nil
		c.scope.sealedPrefix, c.scope.prefixTimestamp, err = c.gateway.Sealer.VisitSealedSuffix(c.task, c.transactions, head, max(lowestCommit, c.scope.historyBound), func(transferIDs []uint64) {
			for _, start := range transferIDs {
				if c.scope.minTimestamp = min(c.scope.minTimestamp, start); start <= c.scope.historyBound {
					earlyIDs = append(earlyIDs, start)
				} else if c.lacksEvidence(start) {
					c.getAttempt(start).IsSealed = true
				}
			}
		})
		return err
	}); err != nil || len(earlyIDs) == 0 {
		return err
	}
	return c.readEarlyRecords(earlyIDs)
}

// chooseScope sets all of the scope but outcomeCount. The attempts still change minTimestamp.
func (c *factCollector) chooseScope() (err error) {
	if c.scope.journal, err = c.readJournal(c.sources); err != nil {
		return err
	}
	c.scope.backup = c.scope.journal.computeBackupCoverage(c.sources.Backup)
	if err := runPhases(c.findGaps, c.chooseInterval); err != nil {
		return err
	}
	if c.scope.certainTimestamp, err = c.findCertainTimestamp(c.scope.bound); err != nil {
		return err
	}
	c.scope.checkpoints = c.scope.journal.listCheckpoints(c.sources, c.scope.prefixTimestamp)
	c.scope.requestWindow.High = c.archiveLoss.lostRowBound
	if requestRanges := c.ranges.listRanges(keyspace.TableRequest); len(requestRanges) > 0 {
		if c.scope.requestWindow.High = c.scope.bound; c.archiveLoss.lostRowBound == 0 {
			c.scope.requestWindow.Low = findLowestTimestamp(requestRanges)
		}
	}
	deciding := c.ranges.listDecidingRanges()
	c.scope.isDecided = !slices.ContainsFunc(c.ranges, isUnfinished) || len(deciding) > 0 && !slices.ContainsFunc(deciding, isUnfinished) && c.archiveLoss.lostRowBound == 0
	return nil
}
