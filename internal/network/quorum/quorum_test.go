package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
	raftquorum "go.etcd.io/raft/v3/quorum"
)

func TestTallyAgreesWithRaftForAllConfigurationsOfSixMembers(t *testing.T) {
	const memberCount, bitsPerMember = 6, 3
	for encoded := range 1 << (memberCount * bitsPerMember) {
		var tally Tally
		oldVoters, newVoters, votes := raftquorum.MajorityConfig{}, raftquorum.MajorityConfig{}, map[uint64]bool{}
		for id := range uint64(memberCount) {
			bits := encoded >> (id * bitsPerMember)
			role := Role(bits & 3)
			votes[id] = bits&4 != 0
			tally.AddMember(role, votes[id])
			for _, voters := range [][]raftquorum.MajorityConfig{RoleVoter: {oldVoters, newVoters}, RoleIncoming: {newVoters}, RoleOutgoing: {oldVoters}}[role] {
				voters[id] = struct{}{}
			}
		}
		// The raft library takes an empty half for an absent one. A descriptor without voters has no quorum.
		voterCount := min(len(oldVoters), len(newVoters))
		expected := voterCount > 0 && raftquorum.JointConfig{newVoters, oldVoters}.VoteResult(votes) == raftquorum.VoteWon
		if tally.HasQuorum() != expected || tally.CountVoters() != voterCount {
			t.Fatalf("old_voters=%v new_voters=%v votes=%v: tally=%+v, expected has_quorum=%t", oldVoters, newVoters, votes, tally, expected)
		}
	}
}

func TestSystemVoterCount(t *testing.T) {
	for expectedCount, layouts := range map[int][]RackSizes{
		2: {{"a": 1, "b": 1}},
		3: {{"a": 1, "b": 1, "c": 1}, {"a": 2, "b": 1, "c": 1}, {"a": 3, "b": 1, "c": 1}},
		5: {{"a": 2, "b": 2, "c": 1}, {"a": 5}, {"a": 3, "b": 2}, {"a": 200, "b": 200, "c": 200}},
	} {
		for _, sizes := range layouts {
			require.Equal(t, expectedCount, sizes.GetSystemVoterCount(), "%v", sizes)
		}
	}
}

func TestCopysetsNeedTheirShareOfEachRack(t *testing.T) {
	sizes := RackSizes{"a": 10, "b": 10, "c": 3}
	require.True(t, sizes.HasRoomForCopysets(3, 3))
	require.False(t, sizes.HasRoomForCopysets(4, 3))
	require.True(t, sizes.HasRoomForCopysets(1, 6))
	require.False(t, sizes.HasRoomForCopysets(2, 6))
	require.False(t, RackSizes{}.HasRoomForCopysets(1, 3))
}
