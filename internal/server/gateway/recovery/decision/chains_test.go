package decision

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

func withOffset(offset uint16) attemptOption {
	return func(a *Attempt) {
		a.Digest = mvcc.Digest{1}
		binary.BigEndian.PutUint16(a.Digest[txn.ChainPrefixSize:], offset)
		a.Record.RequestDigest, a.Record.Transfer.Force, a.Record.Transfer.OriginalTime = a.Digest, true, "2020-01-01T00:00:00Z"
	}
}

// newChainFacts takes the confirmed commits of the segment by offset. Another record has committed at timestamp 49.
func newChainFacts(commits map[int]uint64, links ...*Attempt) Facts {
	return Facts{Attempts: links, MemoryGaps: restartedGateway, ChainCommits: map[ChainPrefix]map[int]uint64{{1}: commits}, NearbyCommits: map[uint64][]uint64{50: {49}, 40: nil}}
}

func TestChainCommitsAsPrefix(t *testing.T) {
	revoked := newChainFacts(map[int]uint64{1: 50}, newAttempt(10, withOffset(0)))
	revoked.RevocationTimestamps = map[evidence.KeyID]uint64{0: 40}
	secondLink := newAttempt(20, withOffset(1), withRow(mvcc.RequestCommitted, 20, 25))
	runScenarios(t, map[string]scenario{
		"successor confirms a sent commit": {
			facts: newChainFacts(map[int]uint64{1: 50}, newAttempt(10, withOffset(0), withSentCommit(15))), expected: []string{"committed at 15, loss"},
		},
		"lost commit timestamps": {
			facts:    newChainFacts(map[int]uint64{2: 50}, newAttempt(10, withOffset(0)), newAttempt(20, withOffset(1))),
			expected: []string{"committed at 47, loss", "committed at 48, loss"},
		},
		"revoked key":           {facts: revoked, expected: []string{"committed at 39, loss"}},
		"no unused timestamp":   {facts: newChainFacts(map[int]uint64{1: 50}, newAttempt(48, withOffset(0))), expectedError: "none of those is unused"},
		"earlier predecessor":   {facts: newChainFacts(map[int]uint64{0: 15}, secondLink), expected: []string{"committed at 25, loss"}},
		"later predecessor":     {facts: newChainFacts(map[int]uint64{0: 30}, secondLink), expected: []string{"rolled back, loss"}},
		"undecided predecessor": {facts: newChainFacts(nil, newAttempt(10, withOffset(0)), secondLink), expected: []string{"rolled back, loss", "rolled back, loss"}},
	})
}

func TestUnreadCommitsAreQueried(t *testing.T) {
	facts := &Facts{Attempts: listOneAttempt(withOffset(0))}
	_, query, _ := Decide(facts)
	require.Equal(t, &Query{ChainPrefixes: []ChainPrefix{{1}}}, query)
	facts.ChainCommits = map[ChainPrefix]map[int]uint64{{1}: {1: 50}}
	_, query, _ = Decide(facts)
	require.Equal(t, &Query{NearbyTimestamp: 50}, query)
}

func TestChainWithoutItsHistoryCommitsNoKeyTwice(t *testing.T) {
	withoutHistory := func(facts Facts) Facts {
		facts.LacksChainHistory = map[ChainPrefix]bool{{1}: true}
		return facts
	}
	runScenarios(t, map[string]scenario{
		"no successor":            {facts: withoutHistory(newChainFacts(nil, newAttempt(10, withOffset(0)))), expected: []string{"rolled back, loss"}},
		"sent commit":             {facts: withoutHistory(newChainFacts(map[int]uint64{1: 50}, newAttempt(10, withOffset(0), withSentCommit(15)))), expected: []string{"committed at 15, loss"}},
		"new predecessor":         {facts: withoutHistory(newChainFacts(map[int]uint64{4: 5, 6: 50}, newAttempt(10, withOffset(5)))), expected: []string{"committed at 48, loss"}},
		"possible earlier commit": {facts: withoutHistory(newChainFacts(map[int]uint64{1: 50}, newAttempt(10, withOffset(0)))), expectedError: "only the history"},
	})
}
