package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// A restore from a snapshot gives every replica the effects of all outcomes up to that snapshot, and attaches their rows
// later. No survivor can have missed one, so the replay starts at the snapshot, and needs none of those rows.
// Only a cold range of accounts that lacks a period does, because each of its entries continues the previous one. If it has missed
// `kalden restore-history` too, the replay derives its earlier entries from the evidence table, which must then have its history.

// raiseWatermarksToSnapshot must precede StageMeasured, which stores the watermarks. The restored cluster has started
// seconds after its snapshot, so rounding up covers none of its attempts.
func (r *recoveryRequest) raiseWatermarksToSnapshot() error {
	if len(r.client.ranges) == 0 {
		return nil
	}
	journal, err := r.client.readJournal(r.sources)
	if err != nil {
		return err
	}
	raised := (journal.stored.Head.Snapshot.Timestamp + protocol.WatermarkUnit - 1) / protocol.WatermarkUnit * protocol.WatermarkUnit
	for _, target := range r.client.ranges {
		if target.Recovery.Stage == protocol.StageForced && target.precedesTimestamp(raised) {
			target.Descriptor = new(*target.Descriptor)
			target.Recovery.Timestamp = raised
		}
	}
	return nil
}

// precedesTimestamp reports whether the range has a watermark below timestamp. The journal and the archive use none.
func (r *incompleteRange) precedesTimestamp(timestamp uint64) bool {
	return keyspace.GetTable(r.StartKey) < keyspace.TableJournal && r.Recovery.GetWatermark() < timestamp
}

// chooseHistoryBound sets scope.historyBound, unless a range has started empty, or an earlier release has stored a lower watermark.
func (c *factCollector) chooseHistoryBound() {
	bound := c.scope.journal.stored.Head.Snapshot.Timestamp
	if slices.ContainsFunc(c.ranges, func(target *incompleteRange) bool { return target.precedesTimestamp(bound) || target.lacksFirstPeriod }) {
		return
	}
	c.scope.historyBound = bound
	for _, cold := range c.ranges {
		cold.coveredWatermark = max(cold.coveredWatermark, bound)
	}
}

// readEarlyRecords sets scope.earlyRecords. The restore has stored every record of the bundles that end after its snapshot.
func (c *factCollector) readEarlyRecords(transferIDs []uint64) error {
	rows, err := awaitCall(c.rangeClient, func(deadline time.Duration, done func([]txn.Evidence, error)) {
		c.transactions.ReadEvidenceBatch(transferIDs, deadline, done)
	})
	c.scope.earlyRecords = rows
	return err
}

// scanInterval passes the rows of the evidence table that started in visited to visit.
func (c *rangeClient) scanInterval(visited interval, visit func([]mvcc.AttemptRow) error) error {
	var early []mvcc.AttemptRow
	for index := range visited.earlyRecords {
		if record := &visited.earlyRecords[index]; visited.minTimestamp <= record.StartTimestamp && record.StartTimestamp <= visited.bound {
			early = append(early, mvcc.AttemptRow{StartTimestamp: record.StartTimestamp, Committed: record})
		}
	}
	if len(early) > 0 {
		if err := visit(early); err != nil {
			return err
		}
	}
	if visited.bound <= visited.historyBound {
		return nil
	}
	return scanPages(c, c.transactions.ScanAttempts, txn.Scan{MinTimestamp: max(visited.minTimestamp, visited.historyBound+1), Timestamp: visited.bound}, visit)
}

// requireEvidenceHistory fails unless each evidence range has its rows from before the snapshot.
func (c *rangeClient) requireEvidenceHistory() error {
	for key := keyspace.TableEvidence.GetStartKey(); keyspace.GetTable(key) == keyspace.TableEvidence; {
		survey, err := c.surveyRange(key, nil)
		if err = cmp.Or(err, requireHistory(&survey)); err != nil {
			return err
		}
		key = survey.EndKey
	}
	return nil
}

// listColdSurvivors returns the states of the cold ranges with entries and without history that p forces with a possible loss.
func (p *planner) listColdSurvivors() (states []mvcc.PeriodState) {
	for _, survivor := range p.listLossySurvivors(keyspace.IsArchiveKey) {
		if state := mvcc.DecodePeriodState(survivor.State, survivor.Descriptor); state.LacksHistory && mayHaveEntries(survivor.Descriptor) {
			states = append(states, state)
		}
	}
	return states
}

// findUnarchivedRange returns a hot replica of whose periods lacksPeriod finds one missing, or nil. all must have all replicas.
// It asks the replica of each range that has the highest commit index.
func (s *nodeSurveyor) findUnarchivedRange(all *clusterSurvey, lacksPeriod func(replica *surveyedReplica, hot *mvcc.PeriodState) bool) (*surveyedReplica, error) {
	var newest []*surveyedReplica
	indexes := map[protocol.RangeID]int{}
	for index := range all.replicas {
		replica := &all.replicas[index]
		if table := keyspace.GetTable(replica.Descriptor.StartKey); table != keyspace.TableAccount && table != keyspace.TableRequest {
			continue
		}
		if known, isKnown := indexes[replica.Descriptor.ID]; !isKnown {
			indexes[replica.Descriptor.ID], newest = len(newest), append(newest, replica)
		} else if cmp.Or(cmp.Compare(replica.CommitIndex, newest[known].CommitIndex), cmp.Compare(len(replica.State), len(newest[known].State))) > 0 {
			newest[known] = replica
		}
	}
	if err := s.fetchStates(all, newest); err != nil {
		return nil, err
	}
	for _, replica := range newest {
		if hot := mvcc.DecodePeriodState(replica.State, replica.Descriptor); lacksPeriod(replica, &hot) {
			return replica, nil
		}
	}
	return nil, nil
}

// requireNoGap is requireEvidenceHistory before the force. all must have all replicas.
func (s *nodeSurveyor) requireNoGap(p *planner, all *clusterSurvey, coldStates []mvcc.PeriodState) error {
	replica, err := s.findUnarchivedRange(all, func(replica *surveyedReplica, hot *mvcc.PeriodState) bool {
		// The force can commit an entry that moves the cursor past rows which the cold survivor has not received.
		isForced := slices.ContainsFunc(p.commands, func(command protocol.ForceCommand) bool { return command.RangeID == replica.Descriptor.ID })
		if isForced && replica.LastIndex > replica.CommitIndex {
			hot.CompletePass()
		}
		return slices.ContainsFunc(coldStates, func(cold mvcc.PeriodState) bool { return cold.LacksPeriodOf(hot) })
	})
	if replica == nil {
		return err
	}
	if lacks, err := (creationPlanner{planner: p, surveyor: s, all: all}).lacksHistory(all.listCurrentDescriptors(), keyspace.TableEvidence); err != nil || !lacks {
		return err
	}
	return fmt.Errorf("%w: the survivor of the archive lacks rows of range %d, and cannot derive them without the history that `kalden restore-history` attaches; "+
		"bring back one of the lost disks, or restore a backup", ErrRefused, replica.Descriptor.ID)
}

// isRestoredAccount reports whether the snapshot at historyBound has the account, whose opening may then not be attached.
// Both arguments may be zero values.
func (c *rangeClient) isRestoredAccount(accountID string, historyBound uint64) (isRestored bool, err error) {
	if key := keyspace.AppendAccountKey(nil, accountID); accountID != "" && historyBound != 0 {
		err = c.visitTraces(key, getNextKey(key), 0, func(opening mvcc.Trace) { isRestored = opening.Timestamp <= historyBound })
	}
	return isRestored, err
}

// readSegmentCommits is readConfirmedCommits from the first record on. If the history is not attached, it returns the commits
// after scope.historyBound, provided that they include offset 0, which commits first, or that isSufficient accepts them.
func (c *rangeClient) readSegmentCommits(
	prefix decision.ChainPrefix, scope *replayScope, lacksEvidenceRow func(startTimestamp uint64) bool, isSufficient func(commits map[int]uint64) bool,
) (map[int]uint64, error) {
	if scope.historyBound != 0 {
		commits, err := c.readConfirmedCommits(prefix, scope.historyBound+1, scope.bound, lacksEvidenceRow)
		if err != nil || commits[0] != 0 {
			return commits, err
		}
		allCommits, err := c.readConfirmedCommits(prefix, 0, scope.bound, lacksEvidenceRow)
		if errors.Is(err, errNeedsHistory) && isSufficient(commits) {
			return commits, nil
		}
		return allCommits, err
	}
	return c.readConfirmedCommits(prefix, 0, scope.bound, lacksEvidenceRow)
}

// readAccountsUnlessMissing returns no accounts if the version of one at timestamp is in history that is not attached.
func (c *rangeClient) readAccountsUnlessMissing(accountIDs []string, timestamp uint64) ([]txn.Account, error) {
	return awaitCall(c, func(deadline time.Duration, done func([]txn.Account, error)) {
		c.transactions.ReadAccounts(accountIDs, timestamp, deadline, func(snapshot txn.Snapshot, err error) {
			if errors.Is(err, txn.ErrMissingHistory) {
				done(nil, nil)
			} else {
				done(snapshot.Accounts, err)
			}
		})
	})
}

// readOldestVersion sets account to its version at its Watermark. If that is not attached, it moves Watermark to the next version.
// A survivor's versions are a prefix of the account's history, so it lacks no commit of the account up to that one.
func (c *rangeClient) readOldestVersion(accountID string, account *decision.Account) error {
	read, err := c.readAccountsUnlessMissing([]string{accountID}, account.Watermark)
	if err == nil && len(read) == 0 {
		key, nextCommit := slices.Clip(keyspace.AppendAccountKey(nil, accountID)), uint64(math.MaxUint64)
		startKey, endKey := keyspace.AppendDescending(key, math.MaxUint64), keyspace.AppendDescending(key, account.Watermark)
		findOldest := func(version mvcc.Trace) { nextCommit = min(nextCommit, version.Timestamp) }
		err = cmp.Or(c.visitTraces(startKey, endKey, account.Watermark+1, findOldest),
			c.visitTraces(keyspace.AppendArchiveKey(nil, startKey), keyspace.AppendArchiveKey(nil, endKey), account.Watermark+1, findOldest))
		if err == nil && nextCommit != math.MaxUint64 {
			account.Watermark = nextCommit
			read, err = c.readAccountsUnlessMissing([]string{accountID}, nextCommit)
		}
	}
	if err != nil || len(read) == 0 {
		return cmp.Or(err, fmt.Errorf("%w: account_id=%q has no attached version from timestamp=%d on; restore a backup", ErrRefused, accountID, account.Watermark))
	}
	account.Account = read[0]
	return nil
}
