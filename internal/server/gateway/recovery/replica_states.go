package recovery

import (
	"fmt"
	"slices"
	"time"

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

// fetchStates repeats the survey until each of replicas, which belong to known, has its State or runs an earlier release.
// It fails with errIncompleteSurvey after maxStateSurveyCount surveys.
func (s *nodeSurveyor) fetchStates(known *clusterSurvey, replicas []*surveyedReplica) error {
	for surveyCount := 0; ; surveyCount++ {
		replicas = slices.DeleteFunc(slices.Clone(replicas), func(replica *surveyedReplica) bool {
			return len(replica.State) > 0 || known.runsEarlierRelease(replica)
		})
		if len(replicas) == 0 {
			return nil
		} else if surveyCount == maxStateSurveyCount {
			return fmt.Errorf("%w: the replica of range %d on %s has stayed busy; repeat the command", errIncompleteSurvey, replicas[0].Descriptor.ID, known.getName(replicas[0].Address))
		}
		var survey protocol.ReplicaSurvey
		for _, replica := range replicas {
			survey.Spans = append(survey.Spans, replica.Descriptor)
		}
		s.task.Sleep(s.gateway.Timing.Apply(stateSurveyInterval))
		for _, answered := range s.surveyNodes(protocol.RecoveryQuery{Survey: &survey}).replicas {
			for _, replica := range replicas {
				if answered.Store == replica.Store && answered.Descriptor.ID == replica.Descriptor.ID {
					replica.State = answered.State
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
