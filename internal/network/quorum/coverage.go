package quorum

const (
	// maxImageCount voters of one range, those of one rack, may return on old disk images that nothing detects.
	maxImageCount = 2
	// imageTolerantVoterCount is the lowest number of voters of which one may then be absent too.
	imageTolerantVoterCount = 6
)

// Coverage counts the voters of one range that have reported their state. The zero value has no members.
type Coverage struct{ answered, trusted Tally }

// AddMember counts one member. isTrusted is set if it is known to have forgotten nothing.
func (c *Coverage) AddMember(role Role, hasAnswered, isTrusted bool) {
	c.answered.AddMember(role, hasAnswered)
	c.trusted.AddMember(role, hasAnswered && isTrusted)
}

// ToleratesImages reports whether the range, or one half of its joint configuration, has six or more voters.
func (c *Coverage) ToleratesImages() bool {
	return max(c.answered.oldVoters.totalCount, c.answered.newVoters.totalCount) >= imageTolerantVoterCount
}

// CoversEveryQuorum reports whether each quorum has a voter that has answered and is no image. Six voters need five answers
// or three trusted ones. A joint configuration needs that of both halves, because a leader may have left it, or not yet entered it.
func (c *Coverage) CoversEveryQuorum() bool {
	return coversHalf(c.answered.oldVoters, c.trusted.oldVoters) && coversHalf(c.answered.newVoters, c.trusted.newVoters)
}

func coversHalf(answered, trusted voterTally) bool {
	currentCount := max(trusted.availableCount, answered.availableCount-maxImageCount)
	return answered.availableCount == answered.totalCount || currentCount > CountToleratedFailures(answered.totalCount)
}
