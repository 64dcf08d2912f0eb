package recovery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A gateway beside a node copies its outcomes to another node (package outcomecopy). Like a backup, a copy supplies outcomes.
// It covers no attempt, because it can lack the last ones.

// visitCopiedOutcomes reads the copies of the nodes that have answered survey, one chunk at a time. It omits those
// of the processes that have described themselves, which supply their own memory.
func (r *recoveryRequest) visitCopiedOutcomes(survey *clusterSurvey, visit func(*txn.RecentOutcomes) error) error {
	var query protocol.RecoveryQuery
	for _, state := range r.sources.Gateways {
		query.OmittedOwners = append(query.OmittedOwners, state.Owner)
	}
	for _, address := range slices.Sorted(maps.Keys(survey.answers)) {
		for query.MinOutcomeChunk = 1; query.MinOutcomeChunk <= survey.answers[address].LastOutcomeChunk; {
			answer, err := r.client.queryNode(address, query)
			if err != nil {
				return fmt.Errorf("read the copy of the gateways' outcomes from %s: %w", survey.getName(address), err)
			} else if answer.OutcomeChunk == 0 {
				break
			}
			if err := visit(txn.DecodeCopiedOutcomes(answer.CopiedOutcomes)); err != nil {
				return err
			}
			query.MinOutcomeChunk = answer.OutcomeChunk + 1
		}
	}
	return nil
}

func (c *rangeClient) queryNode(address string, query protocol.RecoveryQuery) (answer protocol.RecoveryAnswer, err error) {
	err = c.completeCall(func(deadline time.Duration) error {
		var isAnswered bool
		if answer, isAnswered = c.gateway.Recovery.CollectAnswers(c.task, []string{address}, query, deadline-c.gateway.Loop.Now())[address]; !isAnswered {
			return protocol.ErrDeadlineExceeded
		}
		return nil
	})
	return answer, err
}

// findCopiedRecords adds those of sources.SoughtTransferIDs to state.FoundTransferIDs.
func (r *recoveryRequest) findCopiedRecords(state *gatewayState) error {
	if len(r.sources.SoughtTransferIDs) == 0 {
		return nil
	}
	return r.visitCopiedOutcomes(r.surveyor.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{}}), func(copied *txn.RecentOutcomes) error {
		state.addFoundRecords(copied.Committed, r.sources.SoughtTransferIDs)
		return nil
	})
}

// supplyCopiedOutcomes stores one chunk.
func (s *outcomeSupplier) supplyCopiedOutcomes(copied *txn.RecentOutcomes) error {
	now, err := awaitCall(s.rangeClient, s.transactions.GetTimestamp) // It follows those of copied, so their tails are known.
	if err != nil {
		return err
	}
	var outcomes []outcome
	for _, request := range copied.Requests {
		outcomes = append(outcomes, outcome{UncommittedRequest: request})
	}
	s.task.RunBlocking(func() {
		for index := 0; index < len(copied.Committed) && err == nil; index++ {
			var record evidence.Record
			_, record, err = evidence.ParseStored(copied.Committed[index].Value)
			outcomes = append(outcomes, newCommit(copied.Committed[index], record.RequestDigest))
		}
	})
	if err != nil {
		return fmt.Errorf("copy of a gateway's outcomes: %w", err)
	}
	if index := slices.IndexFunc(outcomes, func(copied outcome) bool { return copied.Timestamp > now }); index >= 0 {
		return fmt.Errorf("%w: a node has the copy of an outcome with timestamp=%d, but the oracle is at timestamp=%d; correct the clocks, and repeat the command",
			ErrRefused, outcomes[index].Timestamp, now)
	}
	_, err = s.supplyOutcomes(outcomes)
	return err
}
