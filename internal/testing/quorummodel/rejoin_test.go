package quorummodel

import "slices"

// visitRestores gives the voter at index any log up to its own position, with the lowest possible term and no vote.
func (m *model) visitRestores(s *state, index uint8, visit visitor) {
	// A and B are interchangeable, so A is restored first. A voter in term zero has nothing to forget.
	if s.restoreCount == m.restoreLimit || s.restoreCount == 0 && index != 0 || s.voters[index].term == 0 {
		return
	}
	for log := range s.campaignCount + 1 {
		image := s.campaigns[log]
		if log != 0 && !image.isElected || image.term > s.getPosition(index) {
			continue
		}
		next := *s
		for stoppedIndex := range uint8(voterCount) {
			if stoppedIndex == index || m.restoreStopsLeaders {
				next.stopCampaign(stoppedIndex)
			}
		}
		v := &next.voters[index]
		next.resetRound(index, noRound)
		next.rejoins[index] = rejoinState{isPassive: true, skipTerm: max(s.rejoins[index].skipTerm, v.term+1)}
		if m.skipsOneTerm {
			next.rejoins[index].skipTerm = image.term + 1
		}
		v.term, v.vote, v.log = image.term, noVote, log
		next.restoreCount++
		visit(next, step{action: actionRestore, voterIndex: index, term: image.term})
	}
}

// visitRestart omits the passive phase of a trusted replica, which only disables steps.
func (m *model) visitRestart(s state, index uint8, visit visitor) {
	if !m.restartsProcesses {
		return
	}
	s.stopCampaign(index)
	s.resetRound(index, noRound)
	if rejoin := &s.rejoins[index]; m.recordsCatchUpBelowFloor && !rejoin.isPassive {
		*rejoin = rejoinState{}
	} else if *rejoin != (rejoinState{}) {
		rejoin.isPassive, rejoin.floor = true, 0
	}
	visit(s, step{action: actionRestart, voterIndex: index})
}

// visitDiscardedRounds raises the term of one voter. Repetitions cover a round that has reached several.
func (m *model) visitDiscardedRounds(s *state, index uint8, visit visitor) {
	if !m.discardsRounds || s.restoreCount < m.restoreLimit || !m.needsAnswers(s, index) {
		return
	}
	for recipientIndex := range uint8(voterCount) {
		next, term := *s, s.rejoins[index].skipTerm
		next.raiseTerm(recipientIndex, term)
		next.resetRound(index, noRound)
		visit(next, step{action: actionDiscardRound, voterIndex: index, term: term, senders: bitSet(0).addBit(recipientIndex)})
	}
}

func (m *model) visitRoundSteps(s state, index uint8, visit visitor) {
	if s.rejoins[index].round.kind != noRound {
		m.visitAnswers(&s, index, 0, visit)
	} else if m.needsAnswers(&s, index) {
		for _, kind := range [...]roundKind{partialRound, fullRound} {
			s.resetRound(index, kind)
			m.visitAnswers(&s, index, 0, visit)
		}
	}
}

// visitAnswers delivers one answer with interleavesAnswers, and otherwise each set that completes the round.
// senders have answered in this step, in ascending order.
func (m *model) visitAnswers(s *state, index uint8, senders bitSet, visit visitor) {
	taken := step{action: actionPartialRound, voterIndex: index}
	if s.rejoins[index].round.kind == fullRound {
		taken.action = actionFullRound
	}
	for senderIndex := range uint8(voterCount) {
		if senderIndex == index || senders>>senderIndex != 0 || s.voters[senderIndex].answeredTo.hasBit(index) {
			continue
		}
		next := *s
		m.handleAnswer(&next, index, senderIndex)
		if m.interleavesAnswers || next.rejoins[index].round.kind == noRound {
			taken.senders, taken.term = senders.addBit(senderIndex), next.rejoins[index].floor
			visit(next, taken)
		} else {
			m.visitAnswers(&next, index, senders.addBit(senderIndex), visit)
		}
	}
}

func (m *model) needsAnswers(s *state, index uint8) bool {
	return s.rejoins[index].isPassive || s.rejoins[index].floor != 0 && m.repeatedAnswerCount != 0
}

func (s *state) resetRound(index uint8, kind roundKind) {
	s.rejoins[index].round = round{kind: kind}
	for senderIndex := range s.voters {
		s.voters[senderIndex].answeredTo = s.voters[senderIndex].answeredTo.removeBit(index)
	}
}

func (m *model) handleAnswer(s *state, index, senderIndex uint8) {
	r, sender := &s.rejoins[index].round, &s.voters[senderIndex]
	if r.kind == partialRound {
		if m.raisesTerms {
			s.raiseTerm(senderIndex, s.rejoins[index].skipTerm)
		}
		if rejoin := s.getRejoinState(senderIndex); !rejoin.isPassive && (rejoin.floor == 0 || m.trustsBelowFloor) {
			r.trustedCount++
		}
	}
	sender.answeredTo = sender.answeredTo.addBit(index)
	if r.highestPosition = max(r.highestPosition, s.getPosition(senderIndex)); s.rejoins[index].isPassive {
		r.highestTerm = max(r.highestTerm, sender.term)
	}
	if m.isRoundComplete(s, index) {
		m.finishRound(s, index)
	}
}

func (m *model) isRoundComplete(s *state, index uint8) bool {
	answerCount := 1 + countVoters(func(senderIndex uint8) bool { return s.voters[senderIndex].answeredTo.hasBit(index) })
	switch rejoin := s.rejoins[index]; {
	case rejoin.round.kind == fullRound:
		return answerCount == voterCount || m.keepsLiveLeader && answerCount >= m.answerCount && s.hasLeaderAnswer(index)
	case rejoin.round.trustedCount >= m.trustedAnswerCount:
		return true
	case rejoin.isPassive:
		return answerCount >= m.answerCount
	default:
		return answerCount >= m.repeatedAnswerCount
	}
}

func (s *state) hasLeaderAnswer(index uint8) bool {
	return slices.ContainsFunc(s.voters[:], func(v voter) bool {
		return v.answeredTo.hasBit(index) && s.campaigns[v.ownCampaign].isElected && v.term == s.rejoins[index].round.highestTerm
	})
}

func (m *model) finishRound(s *state, index uint8) {
	rejoin := &s.rejoins[index]
	if !m.omitsFloor && (rejoin.isPassive || rejoin.round.highestPosition < rejoin.floor) {
		rejoin.floor = rejoin.round.highestPosition
	}
	if rejoin.isPassive && !m.omitsVotedTerm {
		s.raiseTerm(index, rejoin.round.highestTerm)
		s.voters[index].vote = finalVote
	}
	if rejoin.round.kind == partialRound {
		s.raiseTerm(index, rejoin.skipTerm)
	}
	rejoin.isPassive = false
	s.resetRound(index, noRound)
	s.endRejoinIfCaughtUp(index)
}

func (s *state) endRejoinIfCaughtUp(index uint8) {
	if index < rackSize && !s.rejoins[index].isPassive && s.getPosition(index) >= s.rejoins[index].floor {
		s.resetRound(index, noRound)
		s.rejoins[index] = rejoinState{}
	}
}

// canElectWithout reports whether some log can win an election after the voter at deadIndex dies,
// and each other replica that needs answers has had a round with all live voters.
func (m *model) canElectWithout(s state, deadIndex uint8) bool {
	for index := range uint8(rackSize) {
		if index == deadIndex || !m.needsAnswers(&s, index) {
			continue
		}
		s.resetRound(index, partialRound)
		for senderIndex := range uint8(voterCount) {
			if senderIndex != index && senderIndex != deadIndex && s.rejoins[index].round.kind != noRound {
				m.handleAnswer(&s, index, senderIndex)
			}
		}
	}
	return countVoters(func(candidateIndex uint8) bool {
		grantsVote := func(index uint8) bool {
			return index != deadIndex && s.acceptsCandidate(index, s.getPosition(candidateIndex))
		}
		return grantsVote(candidateIndex) && countVoters(grantsVote) >= quorumSize
	}) > 0
}
