//go:build long

package quorummodel

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/kalden/kalden/internal/network/quorum"
)

// One leader appends these entries. Each of the others is a write.
const enterJointIndex, leaveJointIndex, lastIndex = 1, 3, 4

// configuration counts the applied membership changes.
type configuration uint8

const (
	oldConfiguration configuration = iota
	jointConfiguration
	newConfiguration
)

var changeIndexes = [...]uint8{jointConfiguration: enterJointIndex, newConfiguration: leaveJointIndex}

// membershipModel requires that the leader never commits an entry above the floor of a partial round.
type membershipModel struct {
	// roles has one letter per member: v for a voter that stays, i for an incoming and o for an outgoing one.
	// The first two members are the restored rack, and the third leads.
	roles string
	// selectConfiguration returns the one whose voters a round counts, from the asker's and the newest of any answer.
	selectConfiguration func(own, newest configuration) configuration
}

const leaderIndex = rackSize

// memberState has the configuration that the member knows to be committed or, for the leader, that it has applied.
type memberState struct {
	lastIndex uint8
	known     configuration
}

type membershipState struct {
	members     [voterCount + 1]memberState
	commitIndex uint8
}

func (m *membershipModel) getRole(index int, applied configuration) quorum.Role {
	return [...][3]quorum.Role{
		{quorum.RoleVoter, quorum.RoleVoter, quorum.RoleVoter},
		{quorum.RoleLearner, quorum.RoleIncoming, quorum.RoleVoter},
		{quorum.RoleVoter, quorum.RoleOutgoing, quorum.RoleLearner},
	}[strings.IndexByte("vio", m.roles[index])][applied]
}

func (m *membershipModel) hasQuorum(applied configuration, isAvailable func(index int) bool) bool {
	var tally quorum.Tally
	for index := range len(m.roles) {
		tally.AddMember(m.getRole(index, applied), isAvailable(index))
	}
	return tally.HasQuorum()
}

func getCommittedConfiguration(commitIndex uint8) (committed configuration) {
	for committed < newConfiguration && changeIndexes[committed+1] <= commitIndex {
		committed++
	}
	return committed
}

func (m *membershipModel) visitSuccessors(s membershipState, visit func(membershipState)) {
	leader, committed := s.members[leaderIndex], getCommittedConfiguration(s.commitIndex)
	visitMember := func(index int, member memberState) {
		next := s
		next.members[index] = member
		visit(next)
	}
	if leader.lastIndex < lastIndex && (leader.lastIndex+1 != leaveJointIndex || leader.known == jointConfiguration) {
		visitMember(leaderIndex, memberState{leader.lastIndex + 1, leader.known})
	}
	visitMember(leaderIndex, memberState{leader.lastIndex, min(leader.known+1, committed)})
	for index := range len(m.roles) {
		if index != leaderIndex {
			visitMember(index, memberState{leader.lastIndex, committed})
		}
	}
	if s.commitIndex++; m.hasQuorum(leader.known, func(index int) bool { return s.members[index].lastIndex >= s.commitIndex }) {
		visit(s)
	}
}

// findFinalCommit lets all but the blocked members acknowledge every entry. The leader keeps the acknowledgements that it has.
func (m *membershipModel) findFinalCommit(s *membershipState, blocked bitSet) uint8 {
	commitIndex := s.commitIndex
	for applied := s.members[leaderIndex].known; !blocked.hasBit(leaderIndex) && applied <= getCommittedConfiguration(commitIndex); applied++ {
		hasNextEntry := func(index int) bool { return !blocked.hasBit(uint8(index)) || s.members[index].lastIndex > commitIndex }
		for commitIndex < lastIndex && m.hasQuorum(applied, hasNextEntry) {
			commitIndex++
		}
	}
	return commitIndex
}

// losesEntry tests the round of the member at askerIndex with senders, after the restored members have returned on images with the configuration image.
func (m *membershipModel) losesEntry(s *membershipState, askerIndex int, restored, senders bitSet, image configuration) bool {
	answers, newest := s.members, oldConfiguration
	hasAnswered := func(index int) bool { return senders.hasBit(uint8(index)) }
	for index := range len(m.roles) {
		if known := min(image, answers[index].known); restored.hasBit(uint8(index)) {
			answers[index] = memberState{changeIndexes[known], known}
		}
		if hasAnswered(index) {
			newest = max(newest, answers[index].known)
		}
	}
	var coverage quorum.Coverage
	counted, floor := m.selectConfiguration(answers[askerIndex].known, newest), answers[askerIndex].lastIndex
	for index := range len(m.roles) {
		role := m.getRole(index, counted)
		if coverage.AddMember(role, hasAnswered(index), !restored.hasBit(uint8(index))); hasAnswered(index) && role.CanVote() {
			floor = max(floor, answers[index].lastIndex)
		}
	}
	return coverage.CoversEveryQuorum() && m.hasQuorum(counted, hasAnswered) && m.findFinalCommit(s, restored|senders) > floor
}

func (m *membershipModel) hasLosingRound(s *membershipState) bool {
	for askerIndex := range uint8(rackSize) {
		for senders := range bitSet(1) << len(m.roles) {
			for image := oldConfiguration; image <= newConfiguration && senders.hasBit(askerIndex); image++ {
				if m.losesEntry(s, int(askerIndex), 1<<askerIndex, senders, image) || m.losesEntry(s, int(askerIndex), 1<<rackSize-1, senders, image) {
					return true
				}
			}
		}
	}
	return false
}

func (m *membershipModel) searchStates() (found violation, stateCount int) {
	// The members with the role of the last are interchangeable.
	firstEqualIndex := max(len(strings.TrimRight(m.roles, m.roles[len(m.roles)-1:])), leaderIndex+1)
	pending, isVisited := []membershipState{{}}, map[membershipState]bool{{}: true}
	for ; len(pending) > 0; pending = pending[1:] {
		if m.hasLosingRound(&pending[0]) {
			return lostEntry, len(isVisited)
		}
		m.visitSuccessors(pending[0], func(next membershipState) {
			slices.SortFunc(next.members[firstEqualIndex:len(m.roles)], func(first, second memberState) int {
				return cmp.Or(cmp.Compare(first.lastIndex, second.lastIndex), cmp.Compare(first.known, second.known))
			})
			if !isVisited[next] {
				isVisited[next], pending = true, append(pending, next)
			}
		})
	}
	return noViolation, len(isVisited)
}

func TestPartialRoundsAcrossMembershipChanges(t *testing.T) {
	const growth, shrinking, replacement, replacementInRack = "vivvii", "vovvoo", "vvvoivv", "vovivvv"
	selectNewest := func(_, newest configuration) configuration { return newest }
	selectHalf := func(half configuration) func(_, _ configuration) configuration {
		return func(_, newest configuration) configuration {
			return [...]configuration{oldConfiguration, half, newConfiguration}[newest]
		}
	}
	for name, test := range map[string]struct {
		model    membershipModel
		expected violation
	}{
		"growth from three voters":         {membershipModel{growth, selectNewest}, noViolation},
		"shrinking to three voters":        {membershipModel{shrinking, selectNewest}, noViolation},
		"replacement":                      {membershipModel{replacement, selectNewest}, noViolation},
		"replacement in the restored rack": {membershipModel{replacementInRack, selectNewest}, noViolation},
		"only the six of a growth":         {membershipModel{growth, selectHalf(newConfiguration)}, lostEntry},
		"only the six of a shrinking":      {membershipModel{shrinking, selectHalf(oldConfiguration)}, lostEntry},
		"descriptor of the image":          {membershipModel{growth, func(own, _ configuration) configuration { return own }}, lostEntry},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			found, stateCount := test.model.searchStates()
			if t.Logf("violation=%q state_count=%d", found, stateCount); found != test.expected {
				t.Errorf("violation=%q, expected %q for roles=%s", found, test.expected, test.model.roles)
			}
		})
	}
}
