package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// A replica omits its State from a survey while it runs a job. An absent State therefore shows nothing.
const (
	maxStateSurveyCount = 50
	// stateSurveyInterval is unscaled.
	stateSurveyInterval = 20 * time.Millisecond
)

// runsEarlierRelease reports whether the node of replica describes only the state of the oracle.
func (c *clusterSurvey) runsEarlierRelease(replica *surveyedReplica) bool {
	return c.answers[replica.Address].Creation == protocol.CreationUnsupported
}

// fetchStates is repeatSurvey for the State.
func (s *nodeSurveyor) fetchStates(known *clusterSurvey, replicas []*surveyedReplica) error {
	return s.repeatSurvey(known, replicas, protocol.ReplicaSurvey{}, hasState)
}

// fetchAnyState is fetchStates until one of replicas has a State. It returns those that have one, which is none if all run an earlier release.
func (s *nodeSurveyor) fetchAnyState(known *clusterSurvey, replicas []*surveyedReplica) ([]*surveyedReplica, error) {
	err := s.repeatSurvey(known, replicas, protocol.ReplicaSurvey{}, func(*surveyedReplica) bool { return slices.ContainsFunc(replicas, hasState) })
	return slices.DeleteFunc(slices.Clone(replicas), func(replica *surveyedReplica) bool { return !hasState(replica) }), err
}

func hasState(replica *surveyedReplica) bool { return len(replica.State) > 0 }

// repeatSurvey updates the State and Extent of each of replicas, which belong to known, until it isDescribed or runs an earlier release.
// It fails with errIncompleteSurvey after maxStateSurveyCount surveys.
func (s *nodeSurveyor) repeatSurvey(known *clusterSurvey, replicas []*surveyedReplica, survey protocol.ReplicaSurvey, isDescribed func(*surveyedReplica) bool) error {
	for surveyCount := 0; ; surveyCount++ {
		replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica *surveyedReplica) bool { return isDescribed(replica) || known.runsEarlierRelease(replica) })
		if len(replicas) == 0 {
			return nil
		} else if surveyCount == maxStateSurveyCount {
			return fmt.Errorf("%w: the replica of range %d on %s has stayed busy; repeat the command", errIncompleteSurvey, replicas[0].Descriptor.ID, known.getName(replicas[0].Address))
		}
		survey.Spans = nil
		for _, replica := range replicas {
			survey.Spans = append(survey.Spans, replica.Descriptor)
		}
		s.task.Sleep(s.gateway.Timing.Apply(stateSurveyInterval))
		for _, answered := range s.surveyNodes(protocol.RecoveryQuery{Survey: &survey}).replicas {
			for _, replica := range replicas {
				if answered.Store == replica.Store && answered.Descriptor.ID == replica.Descriptor.ID {
					replica.State, replica.Extent = answered.State, answered.Extent
				}
			}
		}
	}
}

// listLossySurvivors returns the survivors that p forces with a possible loss, and whose start key isSelected accepts.
func (p *planner) listLossySurvivors(isSelected func(startKey []byte) bool) (survivors []*surveyedReplica) {
	for _, command := range p.commands {
		if survivor, _ := p.findSurvivor(command.Newest); isLossyCommand(command) && isSelected(command.Newest.StartKey) {
			survivors = append(survivors, survivor)
		}
	}
	return survivors
}

// readReplica decodes the JSON with which replica, which belongs to known, answers a protocol.ReplicaSurvey.Read. Its range needs no leader.
func (s *nodeSurveyor) readReplica(known *clusterSurvey, replica *surveyedReplica, operation []byte, result any) error {
	if known.runsEarlierRelease(replica) {
		return fmt.Errorf("%s runs an earlier release", known.getName(replica.Address))
	}
	query := protocol.RecoveryQuery{Survey: &protocol.ReplicaSurvey{Spans: []*protocol.Descriptor{replica.Descriptor}, Read: operation}}
	for range maxStateSurveyCount {
		answer, hasAnswered := s.gateway.Recovery.CollectAnswers(s.task, []string{replica.Address}, query, s.gateway.Timing.Apply(surveyTimeout))[replica.Address]
		if !hasAnswered {
			break
		}
		for _, answered := range answer.Replicas {
			if answered.Descriptor.ID != replica.Descriptor.ID || len(answered.ReadResult) == 0 {
				continue
			}
			status, payload := mvcc.CutStatus(answered.ReadResult)
			if status != mvcc.StatusOK {
				return fmt.Errorf("range %d on %s has answered with status=%d", replica.Descriptor.ID, known.getName(replica.Address), status)
			}
			var err error
			s.task.RunBlocking(func() { err = json.Unmarshal(payload, result) })
			return err
		}
		s.task.Sleep(s.gateway.Timing.Apply(stateSurveyInterval))
	}
	return fmt.Errorf("range %d on %s has not answered", replica.Descriptor.ID, known.getName(replica.Address))
}

// findNewestReplica returns the replica that has key in the highest generation, and then the highest commit index, or nil.
func (c *clusterSurvey) findNewestReplica(key []byte) (newest *surveyedReplica) {
	for index := range c.replicas {
		if replica := &c.replicas[index]; replica.Descriptor.ContainsKey(key) &&
			(newest == nil || cmp.Or(cmp.Compare(replica.Descriptor.Generation, newest.Descriptor.Generation), cmp.Compare(replica.CommitIndex, newest.CommitIndex)) > 0) {
			newest = replica
		}
	}
	return newest
}
