package quorummodel

const (
	voterCount = 6
	quorumSize = 4
	// The first rackSize voters, A and B, can be restored from images. C to F forget nothing. Their restarts
	// are omitted, because a passive phase, a floor and an untrusted store only disable steps.
	rackSize         = 2
	maxCampaignCount = 3
)

// model holds the rules and the bounds of one search.
type model struct {
	// A partial round needs answerCount answers including the replica's own, or trustedAnswerCount from trusted stores.
	answerCount, trustedAnswerCount uint8
	// repeatedAnswerCount replaces answerCount for an active replica below its floor. Zero disables such rounds.
	repeatedAnswerCount uint8
	// raisesTerms makes a voter adopt the asker's skipTerm before it answers in a partial round.
	raisesTerms bool
	// discardsRounds lets each round after the last restore time out after any of its queries, whose raised terms remain.
	// A full round may follow, which covers a round that began as a partial one beside a silent voter, and that all voters then answer.
	discardsRounds bool
	// restartsProcesses lets the process of A or B restart. Its replica stays trusted if it had caught up.
	restartsProcesses bool

	// Each of these removes one safeguard.
	omitsFloor, omitsVotedTerm, trustsBelowFloor bool
	// recordsCatchUpBelowFloor makes every active replica trusted after a restart.
	recordsCatchUpBelowFloor bool
	// skipsOneTerm makes skipTerm the successor of the image's term.
	skipsOneTerm bool
	// keepsLiveLeader ends a full round after answerCount answers, if one is from the leader of their highest term.
	keepsLiveLeader bool
	// repeatsVotes grants a second vote in one term to the same candidate, as the raft library does.
	repeatsVotes bool

	campaignLimit, restoreLimit uint8
	// excludesRackCandidates lets only C to F campaign, so that no restore ends a campaign.
	excludesRackCandidates bool
	// interleavesAnswers permits other steps between the answers of a round, which is otherwise one step.
	interleavesAnswers bool
	// restoreStopsLeaders ends every campaign at a restore, as a power cut of all racks does.
	restoreStopsLeaders bool
	// checksProgress adds the check of canElectWithout.
	checksProgress bool
}

// campaignID is an index into state.campaigns. Zero means none. A leader appends one entry and replicates its
// whole log at once, so a campaignID also identifies that entry and the log that ends with it.
type campaignID = uint8

type bitSet uint8

func (b bitSet) hasBit(index uint8) bool      { return b&(1<<index) != 0 }
func (b bitSet) addBit(index uint8) bitSet    { return b | 1<<index }
func (b bitSet) removeBit(index uint8) bitSet { return b &^ (1 << index) }

// campaign is a candidacy and the leadership that follows. Its requests stay deliverable forever.
type campaign struct {
	term uint8
	// vote is the value that its voters store in voter.vote.
	vote uint8
	// previousLog is the log of the candidate.
	previousLog            campaignID
	isElected, isCommitted bool
}

// Values of voter.vote. A vote that may be repeated is repeatableVote plus the index of the candidate.
const (
	noVote uint8 = iota
	finalVote
	repeatableVote
)

type voter struct {
	term, vote uint8
	log        campaignID
	// ownCampaign is the campaign that the voter's process runs. A paused process is one that takes no step.
	ownCampaign campaignID
	// countedBy has the campaigns that hold the voter's vote or, once they are elected, its acknowledgement.
	// answeredTo has the voters whose round holds its answer. Both are the recipients' memory, so a restore keeps them.
	countedBy, answeredTo bitSet
}

type roundKind uint8

const (
	noRound roundKind = iota
	// A fullRound needs every voter, and skips no terms.
	fullRound
	partialRound
)

// round accumulates answers. A position is the term of a log's last entry.
type round struct {
	kind                                       roundKind
	highestTerm, highestPosition, trustedCount uint8
}

// rejoinState corresponds to rejoin.Machine. It is zero once the replica has caught up.
type rejoinState struct {
	isPassive bool
	floor     uint8
	// skipTerm is the result of a term skip, which is assumed to exceed every term that the replica has forgotten.
	skipTerm uint8
	round    round
}

type state struct {
	voters                      [voterCount]voter
	rejoins                     [rackSize]rejoinState
	campaigns                   [maxCampaignCount + 1]campaign
	campaignCount, restoreCount uint8
}

func (s *state) getPosition(index uint8) uint8 { return s.campaigns[s.voters[index].log].term }

func (s *state) getRejoinState(index uint8) rejoinState {
	if index >= rackSize {
		return rejoinState{}
	}
	return s.rejoins[index]
}

func countVoters(matches func(index uint8) bool) (matchCount uint8) {
	for index := range uint8(voterCount) {
		if matches(index) {
			matchCount++
		}
	}
	return matchCount
}
