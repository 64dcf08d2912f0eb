package placement

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// historyCheckInterval, before scaling, separates two passes over the waiting history ranges of a node.
const historyCheckInterval = time.Second

// ReplicaSender is the part of router.Router that reads from one replica.
type ReplicaSender interface {
	AddRoutes(routes []protocol.Route)
	SendToReplica(address string, deadline time.Duration, operation protocol.Operation)
}

// listLostStores returns the stores that are down, hold replicas, and are due for replacement.
func (s *clusterState) listLostStores() (storeIDs []protocol.StoreID) {
	for _, store := range s.stores {
		if (store.needsReplacement || store.isRetained) && !store.isLive && len(store.copysets) > 0 {
			storeIDs = append(storeIDs, store.Store)
		}
	}
	return storeIDs
}

// startHistoryChecks lets the history ranges of an untrusted store resume beside a lost voter (see package rejoin).
func (a *Agent) startHistoryChecks() {
	if a.isCheckingHistory || len(a.feedback.LostStores) == 0 {
		return
	}
	a.isCheckingHistory = true
	eventloop.Spawn(a.loop, func(task *eventloop.Task) {
		lostStores := a.feedback.LostStores
		for _, check := range a.store.BeginHistoryChecks(lostStores) {
			checker := historyChecker{func() Client { return a.newClient(task, requestTimeout) }, a.options.ReplicaSender, lostStores}
			commitDescriptor := func(descriptor *protocol.Descriptor) { a.store.CommitLoggedDescriptor(check, descriptor) }
			if complete, err := checker.findCompleteVoter(check.RangeID, commitDescriptor); err == nil {
				a.logger.Info("history range resumes without its lost voter", "range_id", check.RangeID, "complete_replica", complete.Address)
				a.store.FinishHistoryCheck(check, complete.ID)
			} else {
				a.logger.Debug("history range still waits for its lost voter", "range_id", check.RangeID, "error", err)
			}
		}
		task.Sleep(a.timing.Apply(historyCheckInterval))
		a.isCheckingHistory = false
	})
}

type historyChecker struct {
	// newClient starts the timeout of one call. A check has none, because it makes two calls per hot range.
	newClient  func() Client
	replicas   ReplicaSender
	lostStores []protocol.StoreID
}

// requiredPeriod is the newest period that the archive must have for the archive keys in [startKey, endKey).
type requiredPeriod struct {
	startKey, endKey []byte
	periodID         uint64
}

// findCompleteVoter returns a voter that has applied the directory's descriptor of the range, and every row that anything relies on.
// It first passes that descriptor to commitDescriptor.
func (c historyChecker) findCompleteVoter(rangeID protocol.RangeID, commitDescriptor func(*protocol.Descriptor)) (protocol.Replica, error) {
	descriptor, err := c.newClient().FindRange(rangeID)
	if err != nil {
		return protocol.Replica{}, err
	}
	if descriptor == nil || !descriptor.IsHistory() {
		return protocol.Replica{}, errors.New("the directory has no such history range")
	}
	commitDescriptor(descriptor)
	periods := []requiredPeriod{{startKey: descriptor.StartKey}}
	if !descriptor.IsFinal {
		if periods, err = c.appendRequiredPeriods(periods, descriptor); err != nil {
			return protocol.Replica{}, err
		}
	}
	c.replicas.AddRoutes([]protocol.Route{{Descriptor: descriptor}})
	var failures []error
	for _, member := range descriptor.Replicas {
		if !member.Role.CanVote() || slices.Contains(c.lostStores, member.Store) {
			continue
		}
		if err = c.checkVoter(member, descriptor.Generation, periods); err == nil {
			return member, nil
		}
		failures = append(failures, fmt.Errorf("replica at %s: %w", member.Address, err))
	}
	return protocol.Replica{}, errors.Join(failures...)
}

// appendRequiredPeriods asks the hot ranges whose rows belong in cold. A period counts once it is copied completely,
// because its purge may be under way. A purge that starts later first reads the coverage again.
func (c historyChecker) appendRequiredPeriods(periods []requiredPeriod, cold *protocol.Descriptor) ([]requiredPeriod, error) {
	for _, table := range hashedTables {
		key := slices.MaxFunc([][]byte{cold.StartKey, keyspace.AppendArchiveKey(nil, table.GetStartKey())}, bytes.Compare)
		for cold.ContainsKey(key) && keyspace.GetTable(keyspace.GetHotKey(key)) == table {
			client := c.newClient()
			sendToLeader := func(operation protocol.Operation) { client.Sender.Send(protocol.KindRead, client.Deadline, operation) }
			hot, err := client.surveyRange(sendToLeader, keyspace.GetHotKey(key), nil)
			if err != nil {
				return nil, err
			}
			period := requiredPeriod{key, slices.MinFunc([][]byte{cold.EndKey, keyspace.AppendArchiveKey(nil, hot.EndKey)}, bytes.Compare), hot.PurgedID}
			if bytes.Compare(hot.Cursor, hot.EndKey) >= 0 {
				period.periodID = hot.FrozenID
			}
			periods, key = append(periods, period), period.endKey
		}
	}
	return periods, nil
}

func (c historyChecker) checkVoter(voter protocol.Replica, generation uint64, periods []requiredPeriod) error {
	for _, period := range periods {
		client := c.newClient()
		sendToVoter := func(operation protocol.Operation) {
			c.replicas.SendToReplica(voter.Address, client.Deadline, operation)
		}
		switch survey, err := client.surveyRange(sendToVoter, period.startKey, period.endKey); {
		case err != nil:
			return err
		case survey.Generation < generation:
			return fmt.Errorf("it has generation=%d, expected at least generation=%d", survey.Generation, generation)
		case survey.Missing.Bound != 0:
			return fmt.Errorf("it lacks the history up to timestamp=%d, which the lost voter may have attached", survey.Missing.Bound)
		case survey.CoveredID < period.periodID:
			return fmt.Errorf("from key=%x it has period_id=%d, expected at least period_id=%d", period.startKey, survey.CoveredID, period.periodID)
		}
	}
	return nil
}

func (c Client) surveyRange(send func(protocol.Operation), key, endKey []byte) (survey mvcc.Survey, err error) {
	result, err := eventloop.Await(c.Task, func(done func([]byte, error)) {
		send(&protocol.EncodedOperation{Key: key, Payload: mvcc.AppendSurvey(nil, key, endKey), Done: done})
	})
	if err != nil {
		return survey, fmt.Errorf("survey key=%x: %w", key, err)
	}
	status, payload := mvcc.CutStatus(result)
	if status != mvcc.StatusOK {
		return survey, fmt.Errorf("survey key=%x: range answered with status=%d", key, status)
	}
	err = json.Unmarshal(payload, &survey)
	return survey, err
}
