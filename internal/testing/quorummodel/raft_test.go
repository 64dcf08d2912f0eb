package quorummodel

// stopCampaign discards the responses that the process of the voter at index has counted.
func (s *state) stopCampaign(index uint8) {
	s.discardResponses(s.voters[index].ownCampaign)
	s.voters[index].ownCampaign = 0
}

func (s *state) discardResponses(id campaignID) {
	for index := range s.voters {
		s.voters[index].countedBy = s.voters[index].countedBy.removeBit(id)
	}
}

func (s *state) raiseTerm(index, term uint8) {
	if v := &s.voters[index]; v.term < term {
		v.term, v.vote = term, noVote
		s.stopCampaign(index)
	}
}

// acceptsCandidate reports whether the voter at index may vote for a log, also its own, that ends at position.
func (s *state) acceptsCandidate(index, position uint8) bool {
	rejoin := s.getRejoinState(index)
	return !rejoin.isPassive && position >= max(rejoin.floor, s.getPosition(index))
}

// visitCampaignStarts lets the candidate first learn any term that another voter has reached.
func (m *model) visitCampaignStarts(s *state, index uint8, visit visitor) {
	if s.campaignCount == m.campaignLimit || m.excludesRackCandidates && index < rackSize || !s.acceptsCandidate(index, s.getPosition(index)) {
		return
	}
	vote, highestTerm := finalVote, uint8(0)
	if m.repeatsVotes && index < rackSize {
		vote = repeatableVote + index
	}
	for _, v := range s.voters {
		highestTerm = max(highestTerm, v.term)
	}
	for term := s.voters[index].term + 1; term <= highestTerm+1; term++ {
		next, id := *s, s.campaignCount+1
		next.raiseTerm(index, term)
		v := &next.voters[index]
		v.vote, v.ownCampaign, v.countedBy = finalVote, id, v.countedBy.addBit(id)
		next.campaigns[id], next.campaignCount = campaign{term: term, vote: vote, previousLog: v.log}, id
		visit(next, step{action: actionCampaign, voterIndex: index, campaign: id, term: term})
	}
}

// visitDelivery delivers the vote request of campaign id or, once that is elected, its append.
func (s *state) visitDelivery(index uint8, id campaignID, visit visitor) {
	c := s.campaigns[id]
	if s.getRejoinState(index).isPassive || s.voters[index].term > c.term {
		return
	}
	next := *s
	next.raiseTerm(index, c.term)
	v := &next.voters[index]
	mayVote := v.vote == noVote || v.vote >= repeatableVote && v.vote == c.vote
	if c.isElected {
		next.appendEntry(index, id)
		visit(next, step{action: actionAcknowledge, voterIndex: index, campaign: id})
	} else if mayVote && s.acceptsCandidate(index, s.campaigns[c.previousLog].term) {
		v.vote = c.vote
		next.countResponse(index, id)
		visit(next, step{action: actionVote, voterIndex: index, campaign: id})
	}
}

func (s *state) appendEntry(index uint8, id campaignID) {
	s.voters[index].log = id
	s.endRejoinIfCaughtUp(index)
	s.countResponse(index, id)
}

// countResponse gives a vote or an acknowledgement to the process that runs campaign id, if there still is one.
func (s *state) countResponse(senderIndex uint8, id campaignID) {
	for leaderIndex := range uint8(voterCount) {
		if s.voters[leaderIndex].ownCampaign != id {
			continue
		}
		s.voters[senderIndex].countedBy = s.voters[senderIndex].countedBy.addBit(id)
		if countVoters(func(index uint8) bool { return s.voters[index].countedBy.hasBit(id) }) < quorumSize {
			return
		}
		s.discardResponses(id)
		if c := &s.campaigns[id]; c.isElected {
			c.isCommitted = true
			s.stopCampaign(leaderIndex) // It has no further entry to commit.
		} else {
			c.isElected = true
			s.appendEntry(leaderIndex, id)
		}
	}
}

type violation string

const (
	noViolation   violation = "none"
	twoLeaders    violation = "two leaders have one term"
	lostEntry     violation = "a later leader lacks a committed entry"
	stalledVoters violation = "five live voters cannot elect a leader"
)

func (s *state) containsEntry(log, entry campaignID) bool {
	return log != 0 && (log == entry || s.containsEntry(s.campaigns[log].previousLog, entry))
}

func (m *model) findViolation(s *state) violation {
	for leaderID := campaignID(1); leaderID <= s.campaignCount; leaderID++ {
		for otherID := campaignID(1); otherID <= s.campaignCount; otherID++ {
			switch leader, other := s.campaigns[leaderID], s.campaigns[otherID]; {
			case leaderID == otherID || !leader.isElected || !other.isElected:
			case leader.term == other.term:
				return twoLeaders
			case leader.term > other.term && other.isCommitted && !s.containsEntry(leaderID, otherID):
				return lostEntry
			}
		}
	}
	if m.checksProgress && countVoters(func(deadIndex uint8) bool { return !m.canElectWithout(*s, deadIndex) }) > 0 {
		return stalledVoters
	}
	return noViolation
}
