// Package quorum defines how many voters a range has, how they spread over racks, and which of them form a quorum.
// It has no state and does no I/O. A rack is any failure domain, which may be a whole site.
//
// Invariants:
//
//  1. A quorum is a strict majority of the voters, so two quorums share a voter. With an even voter count they share two.
//  2. A quorum of a joint configuration is a majority of the old voters and a majority of the new ones.
//  3. A learner counts toward no quorum.
package quorum

const (
	// MinVoterCount is the lowest number of voters that keeps a quorum without one of them.
	MinVoterCount = 3
	// MinRackCount is the lowest number of racks in which a range can keep a quorum without one of them.
	MinRackCount = 3
)

// GetMajority returns the size of the smallest quorum of voterCount voters.
func GetMajority(voterCount int) int { return voterCount/2 + 1 }

// CountToleratedFailures returns how many of voterCount voters may fail while the others remain a quorum.
func CountToleratedFailures(voterCount int) int { return (voterCount - 1) / 2 }

// Tally counts the members of one range. The zero value has none.
type Tally struct {
	oldVoters, newVoters voterTally
}

type voterTally struct{ totalCount, availableCount int }

func (v *voterTally) addVoter(isAvailable bool) {
	if v.totalCount++; isAvailable {
		v.availableCount++
	}
}

// AddMember counts one member.
func (t *Tally) AddMember(role Role, isAvailable bool) {
	if role.IsOldVoter() {
		t.oldVoters.addVoter(isAvailable)
	}
	if role.IsNewVoter() {
		t.newVoters.addVoter(isAvailable)
	}
}

// HasQuorum reports whether the available members form a quorum.
func (t *Tally) HasQuorum() bool {
	return t.oldVoters.availableCount >= GetMajority(t.oldVoters.totalCount) && t.newVoters.availableCount >= GetMajority(t.newVoters.totalCount)
}

// CountVoters returns the number of voters, which in a joint configuration is that of its smaller half.
func (t *Tally) CountVoters() int { return min(t.oldVoters.totalCount, t.newVoters.totalCount) }
