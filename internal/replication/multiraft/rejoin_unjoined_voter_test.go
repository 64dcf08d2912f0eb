package multiraft_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/network/protocol"
)

const anchorHangDuration = 20 * time.Second

// rebootWithHungAnchor starts a store that exchanges heartbeats, and does not join for anchorHangDuration.
func (c *sixVoterTest) rebootWithHungAnchor(name rune) {
	node := c.getNode(name)
	c.rebootNodes(node)
	endTime := c.world.Now() + anchorHangDuration
	node.delayJobsWhile("writeAnchor", anchorHangDuration, func() bool { return c.world.Now() < endTime })
}

func TestSixVotersResumeBesideVoterThatCannotJoin(t *testing.T) {
	c := startSixVoterTest(t)
	keys := c.writeKeys(10)
	c.crashNodes(c.nodes...)
	c.rebootWithHungAnchor('F')
	c.rebootNodes(c.listNodes("ABCDE")...)
	c.world.RunFor(4 * time.Second)
	c.waitUntilActive("ABCDE")
	keys = append(keys, c.writeKeys(10)...)
	c.requireKeys(keys)
	require.True(t, c.getNode('F').store.IsPassive(1))
	c.world.RunFor(anchorHangDuration)
	c.requireOneHistory(keys)
}

// A, B, C and D commit, and A and B return on images. The entry is then only on the voters that cannot join, or also on C.
func TestImagesLoseNoEntryBesideVotersThatCannotJoin(t *testing.T) {
	for hungNames, joiningNames := range map[string]string{"CD": "EF", "D": "CEF"} {
		c := startSixVoterTest(t)
		c.crashNodes(c.listNodes("EF")...)
		keys := c.writeKeys(1)
		c.crashNodes(c.nodes...)
		for _, name := range hungNames {
			c.rebootWithHungAnchor(name)
		}
		c.rebootNodes(c.listNodes(joiningNames)...)
		c.restoreImages("AB")
		if c.world.RunFor(10 * time.Second); hungNames == "D" {
			c.waitUntilActive("ABCEF")
			c.requireKeys(keys)
		} else {
			require.True(t, c.getNode('A').store.IsPassive(1))
			require.True(t, c.getNode('A').hasWait(protocol.CauseAbsentVoter))
		}
		c.world.RunFor(anchorHangDuration)
		c.requireOneHistory(keys)
	}
}

// The first answers of E for the new range do not count, and F stays pending in those rounds.
func TestVoterThatMissedSplitCountsBesideVoterThatCannotJoin(t *testing.T) {
	c := startSixVoterTest(t)
	keys := c.splitWithout("E")
	c.crashNodes(c.nodes...)
	c.rebootWithHungAnchor('F')
	startTime := c.world.Now()
	c.rebootNodes(c.listNodes("ABCDE")...)
	c.world.RunFor(8 * time.Second)
	keys = append(keys, c.writeKeysWithPrefix("f", 1)...)
	c.requireKeys(keys)
	require.Less(t, c.world.Now()-startTime, 15*time.Second)
	require.True(t, c.getNode('F').store.IsPassive(1))
	c.world.RunFor(anchorHangDuration)
	c.requireOneHistory(keys)
}

// E gets each range only by applying the split of its parent, which must first have a leader.
func TestEachMissedSplitAddsLittleDelayBesideVoterThatCannotJoin(t *testing.T) {
	c := startSixVoterTest(t)
	c.crashNodes(c.getNode('E'))
	for _, prefix := range "13579b" {
		c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: newNamedKey(string(prefix))})
		c.splitCount++
	}
	keys := c.writeKeysWithPrefix("f", 1)
	c.crashNodes(c.nodes...)
	c.rebootWithHungAnchor('F')
	c.rebootNodes(c.listNodes("ABCDE")...)
	c.world.RunFor(anchorHangDuration - 3*time.Second)
	c.requireKeys(keys)
	require.True(t, c.getNode('F').store.IsPassive(1), "the last range has waited until F joined")
	c.world.RunFor(anchorHangDuration)
	c.requireOneHistory(keys)
}
