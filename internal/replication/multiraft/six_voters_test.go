package multiraft_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/rejoin"
)

// sixVoterTest replays the counterexamples of journal/decisions/six-voter-rules.md. Its nodes are A to F, and A and B are the restored rack.
type sixVoterTest struct {
	*partitionedCluster
	images map[*testNode]*vfs.MemFS
	// splitCount is the number of ranges besides the first.
	splitCount int
}

// startSixVoterTest makes C the leader of the only range, and takes the images of A and B.
func startSixVoterTest(t *testing.T) *sixVoterTest {
	c := &sixVoterTest{partitionedCluster: startSixVoters(t, 1, 1), images: map[*testNode]*vfs.MemFS{}}
	c.transferLeader(c.getNode('C'))
	c.writeKeys(1)
	c.world.RunFor(200 * time.Millisecond)
	for _, node := range c.listNodes("AB") {
		c.images[node] = c.takeImage(node)
	}
	return c
}

func startSixVoters(t *testing.T, seed uint64, rangeCount int) *partitionedCluster {
	c := newPartitionedCluster(startClusterWithOptions(t, seed, clusterOptions{nodeCount: 6, voterCount: 6, rangeCount: rangeCount, bufferBytes: 16 << 10}))
	c.waitUntilRecovered()
	return c
}

func (c *sixVoterTest) getNode(name rune) *testNode { return c.nodes[name-'A'] }

func (c *sixVoterTest) listNodes(names string) (nodes []*testNode) {
	for _, name := range names {
		nodes = append(nodes, c.getNode(name))
	}
	return nodes
}

// restoreImages starts the named nodes on their images, and lets no sync counter reveal that.
func (c *sixVoterTest) restoreImages(names string) {
	c.crashNodes(c.listNodes(names)...)
	c.world.RunFor(10 * time.Millisecond)
	for _, node := range c.listNodes(names) {
		node.fs = c.images[node].CrashClone(vfs.CrashCloneCfg{})
	}
	c.startUnobserved(c.listNodes(names)...)
}

func (c *sixVoterTest) startUnobserved(nodes ...*testNode) {
	c.restartNodes(nodes...)
	for _, node := range c.nodes {
		if node.store != nil {
			node.store.ForgetObservedCounters()
		}
	}
}

// dropRaftMessages adds the loss of the frames from senders to recipients that have messageTypes, or any Raft message if there are none.
func (c *sixVoterTest) dropRaftMessages(senders, recipients string, messageTypes ...raftpb.MessageType) {
	wasDropped := c.isDropped
	c.isDropped = func(from, to *testNode, frame []byte) bool {
		return wasDropped(from, to, frame) ||
			slices.Contains(c.listNodes(senders), from) && slices.Contains(c.listNodes(recipients), to) && multiraft.HasRaftMessage(frame, messageTypes...)
	}
}

// holdFrames makes all frames from sender to recipient arrive after delay.
func (c *sixVoterTest) holdFrames(sender, recipient rune, delay time.Duration) (deliveryTime time.Duration) {
	route, deliveryTime := c.world.Route, c.world.Now()+delay
	c.world.Route = func(from, to string, frame []byte) []time.Duration {
		if from == c.getNode(sender).address && to == c.getNode(recipient).address && c.world.Now() < deliveryTime {
			return []time.Duration{deliveryTime - c.world.Now()}
		}
		return route(from, to, frame)
	}
	return deliveryTime
}

func (c *sixVoterTest) waitUntilActive(names string) {
	require.True(c.t, c.world.RunUntil(2*time.Second, func() bool {
		return !slices.ContainsFunc(c.listNodes(names), func(node *testNode) bool { return node.store.IsPassive(1) })
	}), "one of the replicas %s is passive", names)
}

func (c *sixVoterTest) startCampaign(name rune, term uint64) {
	node := c.getNode(name)
	node.process.Post(func() { node.store.StartCampaign(1, term) })
	c.world.RunFor(5 * time.Millisecond)
}

func (n *testNode) countElections() uint64 { return n.store.GetStatistics().ElectionCount }

// requireOneHistory ends all faults.
func (c *sixVoterTest) requireOneHistory(keys [][]byte) {
	c.healNetwork()
	c.startUnobserved(slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.store != nil })...)
	c.requireKeys(keys)
	c.waitUntilRecovered()
	c.waitUntilHealthy()
	for _, node := range c.nodes {
		require.NoError(c.t, node.failureCause)
	}
	require.Equal(c.t, 6*(1+c.splitCount), c.requireEqualReplicas())
}

// requireWait requires that key is unreadable until the stopped nodes return, and intact afterwards.
func (c *sixVoterTest) requireWait(key []byte) {
	require.Error(c.t, c.executeOperation(protocol.KindRead, key))
	require.True(c.t, c.getNode('A').hasWait(protocol.CauseAbsentVoter))
	c.requireOneHistory([][]byte{key})
}

func (c *testCluster) requireResumption(keys [][]byte) {
	startTime := c.world.Now()
	c.requireKeys(append(keys, c.writeKeys(10)...))
	require.Less(c.t, c.world.Now()-startTime, 2*time.Second)
	c.waitUntilRecovered()
}

func TestSixVotersResumeAfterPowerCutWithOneDead(t *testing.T) {
	for deadIndex := range 6 {
		c := startSixVoters(t, uint64(deadIndex), 6)
		keys := c.writeKeys(20)
		c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: keys[0]})
		c.crashNodes(c.nodes...)
		c.rebootNodes(slices.Delete(slices.Clone(c.nodes), deadIndex, deadIndex+1)...)
		c.requireResumption(keys)
	}
}

func TestSixVotersResumeAfterEachRebootBesideDeadRack(t *testing.T) {
	c := startSixVoters(t, 1, 6)
	c.crashNodes(c.nodes[4:]...)
	keys := c.writeKeys(20)
	for _, node := range c.nodes[:4] {
		c.rebootNodes(node)
		c.requireResumption(keys)
	}
}

// splitWithout splits the range while the named nodes are down, and writes more than the log keeps, so that they never apply the split.
// It returns keys of both sides.
func (c *sixVoterTest) splitWithout(names string) (keys [][]byte) {
	c.crashNodes(c.listNodes(names)...)
	c.runAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: newNamedKey("8")})
	c.splitCount++
	for range 20 {
		c.writeKeysWithPrefix("0", 500)
		c.world.RunFor(50 * time.Millisecond)
	}
	return slices.Concat(c.writeKeysWithPrefix("0", 1), c.writeKeysWithPrefix("f", 1))
}

// Only four of the five live voters have a replica of the new range, and no leader exists that could create the fifth.
func TestSixVotersResumeBesideVoterThatMissedSplit(t *testing.T) {
	for _, laggingNames := range []string{"E", "EF"} {
		c := startSixVoterTest(t)
		keys := c.splitWithout(laggingNames)
		c.crashNodes(c.nodes...)
		startTime := c.world.Now()
		c.rebootNodes(c.listNodes("ABCEF")...)
		c.requireKeys(append(keys, c.writeKeysWithPrefix("f", 1)...))
		require.Less(t, c.world.Now()-startTime, 5*time.Second)
		c.requireOneHistory(keys)
	}
}

// A and B return on images from just after the split, and E and F get their replicas of the new range from those. Only C and D have the key.
func TestSnapshotOfImageLosesNoEntry(t *testing.T) {
	for _, returningNames := range []string{"EF", "CEF"} {
		c := startSixVoterTest(t)
		c.splitWithout("EF")
		c.world.RunFor(200 * time.Millisecond)
		for _, node := range c.listNodes("AB") {
			c.images[node] = c.takeImage(node)
		}
		keys := c.writeKeysWithPrefix("f", 1)
		c.crashNodes(c.nodes...)
		c.rebootNodes(c.listNodes(returningNames)...)
		if c.restoreImages("AB"); returningNames == "EF" {
			c.world.RunFor(10 * time.Second)
			c.requireWait(keys[0])
		} else {
			c.requireKeys(keys)
			c.requireOneHistory(keys)
		}
	}
}

// A, B, C and D commit. E and F lack the entry, whether they are trusted or not.
func TestRackOnImagesWaitsBesideLaggingRack(t *testing.T) {
	for _, isLaggingRackRebooted := range []bool{true, false} {
		c := startSixVoterTest(t)
		c.crashNodes(c.listNodes("EF")...)
		key := c.writeKeys(1)[0]
		c.crashNodes(c.nodes...)
		if c.restartNodes(c.listNodes("EF")...); isLaggingRackRebooted {
			c.rebootNodes(c.listNodes("EF")...)
		}
		c.restoreImages("AB")
		c.requireWait(key)
	}
}

// C gives the restored replicas their floor, and dies before they have reached it.
func TestImageBelowItsFloorElectsNoLeaderAndIsNotTrusted(t *testing.T) {
	for earlyNames, lateNames := range map[string]string{"AB": "", "A": "B"} {
		c := startSixVoterTest(t)
		c.crashNodes(c.listNodes("EF")...)
		key := c.writeKeys(1)[0]
		c.crashNodes(c.nodes...)
		c.dropRaftMessages("C", "ABEF")
		c.restartNodes(c.listNodes("CEF")...)
		c.restoreImages(earlyNames)
		c.waitUntilActive(earlyNames)
		c.crashNodes(c.getNode('C'))
		c.restoreImages(lateNames)
		c.requireWait(key)
	}
}

// The only current voter that has the entry and answers has lost it to a damaged sector.
func TestAnswerOfDamagedLogDoesNotCount(t *testing.T) {
	c := startSixVoterTest(t)
	c.crashNodes(c.listNodes("EF")...)
	key := c.writeKeys(1)[0]
	c.crashNodes(c.nodes...)
	c.damageLoggedKey(c.getNode('C'), key)
	c.restartNodes(c.listNodes("CEF")...)
	c.restoreImages("AB")
	c.requireWait(key)
}

// C holds the forgotten acknowledgements of A and B. Only their queries can tell E of a later term.
func TestPausedLeaderCannotCompleteForgottenQuorum(t *testing.T) {
	c := startSixVoterTest(t)
	leader := c.getNode('C')
	c.cutLinks(leader, c.listNodes("DEF")...)
	c.sendOperation(protocol.KindWrite, c.newKey(), 10*time.Millisecond, func([]byte, error) {})
	c.world.RunFor(20 * time.Millisecond)
	leader.process.SetPaused(true)
	appliedIndex := leader.store.GetAppliedIndex(1)

	c.healNetwork()
	c.cutLinks(leader, c.listNodes("ABDF")...)
	c.dropRaftMessages("ABDF", "E")
	c.restoreImages("AB")
	keys := c.writeKeys(1)

	leader.process.SetPaused(false)
	c.world.RunFor(time.Second)
	require.Equal(t, appliedIndex, leader.store.GetAppliedIndex(1), "the deposed leader has committed its entry")
	c.requireOneHistory(keys)
}

// D holds the forgotten votes of A and B, in a term that no other voter knows. Its request reaches F after they have committed without F.
func TestPausedCandidateCannotCompleteForgottenQuorum(t *testing.T) {
	for _, termDistance := range []uint64{1, 5000, rejoin.TermsPerEra + 5000} {
		t.Run(fmt.Sprint(termDistance), func(t *testing.T) {
			c := startSixVoterTest(t)
			candidate, deliveryTime := c.getNode('D'), c.holdFrames('D', 'F', 3*time.Second)
			electionCount := candidate.countElections()
			c.cutLinks(candidate, c.listNodes("CE")...)
			c.dropRaftMessages("AB", "CEF")
			c.startCampaign('D', candidate.store.GetTerm(1)+termDistance)
			candidate.process.SetPaused(true)

			c.crashNodes(c.listNodes("AB")...)
			c.healNetwork()
			c.cutLinks(candidate, c.listNodes("ABCE")...)
			c.dropRaftMessages("ABCE", "F")
			c.restoreImages("AB")
			keys := c.writeKeys(1)
			require.Less(t, c.world.Now(), deliveryTime)

			c.world.RunFor(deliveryTime + 5*time.Millisecond - c.world.Now())
			candidate.process.SetPaused(false)
			c.world.RunFor(time.Second)
			require.Equal(t, electionCount, candidate.countElections(), "a candidate without the committed entry has won")
			c.requireOneHistory(keys)
		})
	}
}

// D wins with the votes of A and B, and a delayed one of F. C and E do not learn of that term, in which E campaigns too.
func TestImageDoesNotVoteTwiceInTheHighestAnsweredTerm(t *testing.T) {
	c := startSixVoterTest(t)
	term := c.getNode('C').store.GetTerm(1) + 1
	c.dropRaftMessages("ABDF", "CE")
	c.holdFrames('F', 'D', 100*time.Millisecond)
	c.startCampaign('D', term)

	c.crashNodes(c.listNodes("AB")...)
	c.healNetwork()
	c.dropRaftMessages("DF", "ABCE")
	c.dropRaftMessages("C", "AB", raftpb.MsgApp, raftpb.MsgHeartbeat)
	c.restoreImages("AB")
	c.waitUntilActive("AB")
	c.startCampaign('E', term)
	require.Equal(t, term, c.getNode('C').store.GetTerm(1))
	require.Zero(t, c.getNode('E').countElections(), "two candidates have four votes in term=%d", term)
}

func TestVoteIsNotRepeated(t *testing.T) {
	c := startSixVoterTest(t)
	voteCount := 0
	c.world.Route = func(_, _ string, frame []byte) []time.Duration {
		voteCount += multiraft.CountVoteResponses(frame)
		return []time.Duration{100 * time.Microsecond, 101 * time.Microsecond}
	}
	c.startCampaign('D', c.getNode('D').store.GetTerm(1)+1)
	require.Equal(t, 5, voteCount)
}

// A voter that crashed before the sync could otherwise return to a forgotten term.
func TestPartialRoundWaitsForTheSyncOfEachTerm(t *testing.T) {
	const syncDelay = 300 * time.Millisecond
	for _, slowName := range "AD" {
		c := startSixVoterTest(t)
		c.crashNodes(c.listNodes("EF")...)
		c.rebootNodes(c.getNode('A'))
		c.world.RunFor(100 * time.Millisecond)
		slow := c.getNode(slowName)
		slow.delayJobs("startLogWrite", syncDelay)
		require.True(t, c.world.RunUntil(time.Second, func() bool { return slow.store.GetTerm(1) >= rejoin.TermsPerEra }))
		c.world.RunFor(syncDelay - 10*time.Millisecond)
		require.Less(t, c.getNode('C').store.GetTerm(1), uint64(2*rejoin.TermsPerEra), "slowName=%c", slowName)
		c.waitUntilActive("A")
	}
}

// The only holder of an uncommitted entry gives all others their floor, and dies.
func TestRepeatedPartialRoundLowersTheFloor(t *testing.T) {
	c := startSixVoterTest(t)
	keys := c.writeKeys(1)
	c.dropRaftMessages("C", "ABDEF")
	c.sendOperation(protocol.KindWrite, c.newKey(), 10*time.Millisecond, func([]byte, error) {})
	c.world.RunFor(20 * time.Millisecond)
	c.rebootNodes(c.nodes...)
	c.waitUntilActive("ABCDEF")
	c.crashNodes(c.getNode('C'))
	c.requireResumption(keys)
}
