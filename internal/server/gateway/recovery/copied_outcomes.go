package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A gateway beside a node copies its outcomes to another node (package outcomecopy). Like a backup, a copy supplies outcomes.
// It covers no attempt, because it can lack the last ones.

// visitCopiedOutcomes reads the copies of the nodes that have answered survey, one chunk at a time.
func (s *nodeSurveyor) visitCopiedOutcomes(survey *clusterSurvey, visit func(*txn.RecentOutcomes) error) error {
	for _, address := range slices.Sorted(maps.Keys(survey.answers)) {
		for number := uint64(1); number <= survey.answers[address].LastOutcomeChunk; {
			query := protocol.RecoveryQuery{MinOutcomeChunk: number}
			answer, isAnswered := s.gateway.Recovery.CollectAnswers(s.task, []string{address}, query, s.gateway.Timing.Apply(surveyTimeout))[address]
			if !isAnswered {
				return fmt.Errorf("%w: %s has not sent its copy of the gateways' outcomes; repeat the command", errIncompleteSurvey, survey.getName(address))
			} else if answer.OutcomeChunk == 0 {
				break // The node has restarted.
			}
			if err := visit(txn.DecodeCopiedOutcomes(answer.CopiedOutcomes)); err != nil {
				return err
			}
			number = answer.OutcomeChunk + 1
		}
	}
	return nil
}

// findCopiedRecords adds those of soughtTransferIDs, which are in order, to state.FoundTransferIDs.
func (s *nodeSurveyor) findCopiedRecords(state *gatewayState, soughtTransferIDs []uint64) error {
	if len(soughtTransferIDs) == 0 {
		return nil
	}
	return s.visitCopiedOutcomes(s.surveyNodes(protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{}}), func(copied *txn.RecentOutcomes) error {
		state.addFoundRecords(copied.Committed, soughtTransferIDs)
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
