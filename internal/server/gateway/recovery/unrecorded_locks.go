package recovery

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery/decision"
)

// removeUnrecordedLocks is removeRolledBackLocks for the attempts whose record no source has, so that only their locks name their accounts.
// No report depends on those locks. It must follow storeDecisions, and fails if such an attempt has committed on an account since the check of the log.
func (a *planApplier) removeUnrecordedLocks() error {
	if len(a.scope.windows) == 0 || !a.scope.mayLackRequests() {
		return nil
	}
	hasRecord := map[uint64]bool{}
	for _, verdict := range a.plan.Verdicts {
		hasRecord[verdict.StartTimestamp] = len(verdict.Stored) > 0
	}
	for key := keyspace.TableAccount.GetStartKey(); keyspace.GetTable(key) == keyspace.TableAccount; {
		var survey mvcc.Survey
		payload, err := a.executeOperation(protocol.KindRead, mvcc.AppendLockSurvey(nil, key))
		if err == nil {
			err = json.Unmarshal(payload, &survey)
		}
		// An incomplete range rejects a delayed commit, and the replay drops its locks.
		if err == nil && a.ranges.findRange(key) == nil {
			err = a.requireListedLocks(key, &survey)
		}
		if err != nil {
			return err
		}
		locks := slices.DeleteFunc(survey.AccountLocks, func(held mvcc.KeyLock) bool {
			return held.StartTimestamp > a.scope.bound || hasRecord[held.StartTimestamp] || !a.lacksEvidence(held.StartTimestamp) ||
				!a.ranges.mayLackRows(keyspace.AppendRequestKey(nil, held.Primary))
		})
		if err := inspectConcurrently(a.rangeClient, locks, (*rangeClient).rollBackUnlessCommitted); err != nil {
			return err
		}
		key = survey.EndKey
	}
	stored := &planChecker{a.rangeClient, a.scope, &decision.Plan{UnverifiedTimestamp: a.plan.UnverifiedTimestamp}, func(uint64) bool { return false }}
	missing, err := stored.checkLog()
	if len(missing) > 0 {
		return fmt.Errorf("%w: %d delayed commits without a record have arrived during the replay; repeat the command to list them", ErrRefused, len(missing))
	}
	return err
}

// rollBackUnlessCommitted does what a resolver would after the release.
func (c *rangeClient) rollBackUnlessCommitted(held mvcc.KeyLock) error {
	if hasEvidenceRow, err := c.hasSecondaryOutcome(held.StartTimestamp, nil, 0); err != nil || hasEvidenceRow {
		return err
	}
	row, err := c.checkAttempt(held.Primary, held.StartTimestamp)
	if err == nil && (row.State != mvcc.RequestCommitted || row.StartTimestamp != held.StartTimestamp) {
		_, err = c.executeOperation(protocol.KindWrite, mvcc.AppendResolveLock(nil, held.Key, held.StartTimestamp, 0))
	}
	return err
}

// checkUnlistedLocks has the refusal of removeUnrecordedLocks before the exclusion. It leaves a range that does not answer to that function.
func (r *recoveryRequest) checkUnlistedLocks(p *planner) error {
	lossyRanges := p.listLossyRanges()
	losesRequests := slices.ContainsFunc(lossyRanges, func(lost *protocol.Descriptor) bool { return keyspace.GetTable(lost.StartKey) == keyspace.TableRequest })
	mayHaveEarlierRelease := slices.ContainsFunc(slices.Collect(maps.Values(p.answers)), func(answer protocol.RecoveryAnswer) bool {
		return answer.Creation == protocol.CreationUnsupported
	})
	if !losesRequests || !mayHaveEarlierRelease || !slices.ContainsFunc(lossyRanges, isEvidenceRange) {
		return nil
	}
	all, err := r.surveyor.surveyAllReplicas(p.clusterSurvey)
	if err != nil {
		return err
	}
	complete := slices.DeleteFunc(all.listCurrentDescriptors(), func(descriptor *protocol.Descriptor) bool {
		return keyspace.GetTable(descriptor.StartKey) != keyspace.TableAccount || descriptor.IsIncomplete() || p.isLost(descriptor)
	})
	return inspectConcurrently(r.client, complete, func(worker *rangeClient, descriptor *protocol.Descriptor) error {
		var survey mvcc.Survey
		if payload, err := worker.tryRead(mvcc.AppendLockSurvey(nil, descriptor.StartKey)); err == nil && json.Unmarshal(payload, &survey) == nil {
			return worker.requireListedLocks(descriptor.StartKey, &survey)
		}
		return nil
	})
}

// requireListedLocks fails if the complete account range of key may have a lock that survey, its lock survey, omits.
func (c *rangeClient) requireListedLocks(key []byte, survey *mvcc.Survey) error {
	if survey.ListsAccountLocks {
		return nil
	}
	// A scan waits for all locks of its range.
	scan := mvcc.Scan{Kind: mvcc.ScanAccounts, StartKey: key, EndKey: getNextKey(key), MaxTimestamp: math.MaxUint64}
	if _, err := c.tryRead(scan.AppendTo(nil)); err != nil {
		return fmt.Errorf("%w: the account range of key=%x may have locks of transfers whose records are lost, and its leader runs an earlier release, which does not list them; "+
			"restart the remaining nodes with this release, one at a time, and repeat the command", ErrRefused, key)
	}
	return nil
}

// tryRead is executeOperation for a read that is not repeated after its timeout.
func (c *rangeClient) tryRead(operation []byte) ([]byte, error) {
	return eventloop.Await(c.task, func(done func([]byte, error)) {
		c.startOperation(protocol.KindRead, operation, c.getDeadline(operationTimeout), func(payload []byte, err error) { done(slices.Clone(payload), err) })
	})
}
