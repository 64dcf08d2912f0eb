package quorummodel

import (
	"cmp"
	"fmt"
	"slices"
)

type action uint8

const (
	actionCampaign action = iota
	actionVote
	actionAcknowledge
	actionRestore
	actionFullRound
	actionPartialRound
	actionDiscardRound
	actionRestart
)

// The arguments are the voter, campaign, term and senders of a step.
var actionFormats = [...]string{
	actionCampaign:     "%[1]c starts campaign %[2]d in term %[3]d",
	actionVote:         "%[1]c votes for campaign %[2]d",
	actionAcknowledge:  "%[1]c acknowledges the entry of campaign %[2]d",
	actionRestore:      "%[1]c returns on an image with position %[3]d",
	actionFullRound:    "%[1]c gets answers from %[4]s in a full round, and has floor %[3]d",
	actionPartialRound: "%[1]c gets answers from %[4]s in a partial round, and has floor %[3]d",
	actionDiscardRound: "%[1]c discards a round that has raised %[4]s to term %[3]d",
	actionRestart:      "%[1]c restarts",
}

type step struct {
	action           action
	voterIndex, term uint8
	campaign         campaignID
	senders          bitSet
}

func (t step) String() string {
	var senderNames []byte
	for index := range uint8(voterCount) {
		if t.senders.hasBit(index) {
			senderNames = append(senderNames, 'A'+index)
		}
	}
	return fmt.Sprintf(actionFormats[t.action], 'A'+t.voterIndex, t.campaign, t.term, senderNames)
}

type visitor func(next state, taken step)

func (m *model) visitSuccessors(s *state, visit visitor) {
	for index := range uint8(voterCount) {
		m.visitCampaignStarts(s, index, visit)
		for id := campaignID(1); id <= s.campaignCount; id++ {
			s.visitDelivery(index, id, visit)
		}
	}
	for index := range uint8(rackSize) {
		m.visitRestores(s, index, visit)
		m.visitRoundSteps(*s, index, visit)
		m.visitDiscardedRounds(s, index, visit)
		m.visitRestart(*s, index, visit)
	}
}

func (v voter) getSortKey() uint64 {
	return uint64(v.term)<<40 | uint64(v.vote)<<32 | uint64(v.log)<<24 | uint64(v.ownCampaign)<<16 | uint64(v.countedBy)<<8 | uint64(v.answeredTo)
}

// sortVoters gives one result for all states that differ by a permutation of C to F.
func sortVoters(s state) state {
	slices.SortFunc(s.voters[rackSize:], func(a, b voter) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
	return s
}

type searchNode struct {
	state       state
	taken       step
	parentIndex int
}

// searchStates is breadth-first, so trace is a shortest counterexample. It compares whole states, not hashes.
func (m *model) searchStates() (found violation, stateCount int, trace []string) {
	nodes, visited := []searchNode{{}}, map[state]struct{}{{}: {}}
	for nodeIndex := 0; nodeIndex < len(nodes); nodeIndex++ {
		current := nodes[nodeIndex].state
		if found = m.findViolation(&current); found != noViolation {
			for index := nodeIndex; index != 0; index = nodes[index].parentIndex {
				trace = append(trace, nodes[index].taken.String())
			}
			slices.Reverse(trace)
			break
		}
		m.visitSuccessors(&current, func(next state, taken step) {
			if next == current {
				return
			}
			if visited[sortVoters(next)] = struct{}{}; len(visited) > len(nodes) {
				nodes = append(nodes, searchNode{next, taken, nodeIndex})
			}
		})
	}
	return found, len(nodes), trace
}
