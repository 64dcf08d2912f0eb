package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/adminlog"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
)

func (f actionFixture) admitCall(g *Gateway, parameters string) error {
	return f.runTask(g, func(task *eventloop.Task, deadline time.Duration) error {
		return g.ActionRecorder.AdmitCall(task, newTestAction(parameters), deadline)
	})
}

// stopMajority leaves only the last node, which is not the first seed.
func (f actionFixture) stopMajority() (survivor *Node) {
	for _, n := range f.Nodes[:2] {
		require.NoError(f.t, n.killProcess(false))
	}
	return f.Nodes[2]
}

func (f actionFixture) startStoppedNodes() {
	for _, n := range f.Nodes {
		if n.opened == nil {
			f.startNode(n)
		}
	}
}

func (f actionFixture) loseGatewayDisk(g *Gateway) {
	g.ActionStore = nil
	f.crashGateway(g)
}

func (f actionFixture) countCopies() (copyCount int) {
	for _, n := range f.Nodes {
		names, _ := n.opened.Store.GetFS().List(dataDirectory + "/admin-action-copies") // The first copy creates the directory.
		copyCount += len(names)
	}
	return copyCount
}

func (f actionFixture) waitUntilCopiesAreReleased() {
	f.t.Helper()
	f.World.RunFor(recoveryDuration)
	require.True(f.t, f.World.RunUntil(2*time.Minute, func() bool { return f.countCopies() == 0 }))
}

// copyFilter passes each protocol.FrameActionCopies through changeFrame, which returns nil to drop it.
type copyFilter struct {
	transport.Handler
	changeFrame func([]byte) []byte
}

func (h copyFilter) HandleFrame(peer string, frame []byte) {
	if frame[0] == protocol.FrameActionCopies {
		frame = h.changeFrame(frame)
	}
	if frame != nil {
		h.Handler.HandleFrame(peer, frame)
	}
}

func TestPendingActionOutlastsTheGatewayDisk(t *testing.T) {
	f := newActionFixture(t)
	g, survivor := f.Gateways[0], f.stopMajority()
	require.NoError(t, f.admitCall(g, "first"))
	startTime := f.World.Now()
	require.NoError(t, f.admitCall(g, "second"))
	require.Less(t, f.World.Now()-startTime, 50*time.Millisecond, "only the first call waits for the stopped nodes")
	f.loseGatewayDisk(g)
	require.NoError(t, survivor.killProcess(false))
	survivor.disk.files = survivor.disk.cloneSynced()
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	f.requireParameters("first", "second")
}

func TestCopyOnANodeThatNoGatewayUsesIsRecorded(t *testing.T) {
	f := newActionFixture(t)
	g, ledgerNodes := f.Gateways[0], f.Nodes
	f.isLayoutPinned = true
	idle := f.addNode()
	f.startNode(idle)
	f.World.RunFor(time.Second)
	// The answer makes the node known to this process.
	require.NoError(t, f.runTask(g, func(task *eventloop.Task, _ time.Duration) error {
		g.Recovery.CollectAnswers(task, []string{idle.Address}, protocol.RecoveryQuery{}, time.Second)
		return nil
	}))
	for _, n := range ledgerNodes {
		require.NoError(t, n.killProcess(false))
	}
	require.NoError(t, f.admitCall(g, "accepted"))
	f.loseGatewayDisk(g)
	require.NoError(t, idle.killProcess(false))
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	f.requireParameters("accepted")
}

func TestCallDoesNotStartWhileNoNodeAnswers(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	f.stopNodes()
	require.ErrorIs(t, f.admitCall(g, "timed out"), protocol.ErrDeadlineExceeded)
	f.World.After(2*time.Second, func() { f.startNode(f.Nodes[1]) })
	require.NoError(t, f.admitCall(g, "started"))
	f.loseGatewayDisk(g)
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	parameters, err := f.listParameters()
	require.NoError(t, err)
	require.Contains(t, parameters, "started")
}

func TestGatewayWithoutNodesLeavesTimeForAnotherGateway(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	f.stopNodes()
	for _, timeout := range []time.Duration{defaultCallTimeout, defaultCallTimeout, 24 * time.Hour} {
		startTime := f.World.Now()
		require.ErrorIs(t, f.runTask(g, func(task *eventloop.Task, _ time.Duration) error {
			return g.ActionRecorder.AdmitCall(task, newTestAction("refused"), g.Process.Now()+timeout)
		}), adminlog.ErrNoNodeAnswers)
		require.Less(t, f.World.Now()-startTime, min(timeout*2/3, 7*time.Second))
	}
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	require.NoError(t, f.admitCall(g, "started"))
	f.requireParameters("refused", "started")
}

func TestCallStartsBesideNodesThatSaveNoCopy(t *testing.T) {
	f := newActionFixture(t)
	g, survivor := f.Gateways[0], f.stopMajority()
	handler := survivor.Process.Handler
	survivor.Process.Handler = copyFilter{handler, func([]byte) []byte { return nil }}
	startTime := f.World.Now()
	require.NoError(t, f.admitCall(g, "beside an earlier release"))
	require.Less(t, f.World.Now()-startTime, 1500*time.Millisecond)
	survivor.Process.Handler = handler
	f.World.RunFor(6 * time.Second)
	f.loseGatewayDisk(g)
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	f.requireParameters("beside an earlier release")
}

// The author is paused while the other gateway adopts its actions, and resumes before, during and after that.
func TestAdoptedActionIsRecordedOnceBesideItsAuthor(t *testing.T) {
	for index := range 12 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f := newActionFixture(t)
			author, adopter := f.Gateways[0], f.Gateways[1]
			f.stopMajority()
			var expected []string
			for count := range 6 {
				expected = append(expected, fmt.Sprint(count))
				require.NoError(t, f.admitCall(author, expected[count]))
			}
			author.Process.SetPaused(true)
			f.startStoppedNodes()
			for parameters := []string(nil); len(parameters) == 0; f.World.RunFor(time.Millisecond) {
				require.Less(t, f.World.Now(), 2*time.Minute)
				parameters, _ = f.listParameters() // That fails until the ranges serve.
			}
			f.World.RunFor(time.Duration(index*index) * time.Millisecond)
			require.NoError(t, f.recordAction(adopter, "other"))
			author.Process.SetPaused(false)
			f.waitUntilStoreIsEmpty(author)
			f.waitUntilCopiesAreReleased()
			parameters, err := f.listParameters()
			require.NoError(t, err)
			require.ElementsMatch(t, append(expected, "other"), parameters)
		})
	}
}

func TestCopyThatANodeHasChangedGetsNoRecord(t *testing.T) {
	f := newActionFixture(t)
	g, survivor := f.Gateways[0], f.stopMajority()
	// One of the three texts is at a multiple of 3 bytes, where base64 encodes it as "ZHJhaW5z".
	survivor.Process.Handler = copyFilter{survivor.Process.Handler, func(frame []byte) []byte {
		return bytes.Replace(frame, []byte("ZHJhaW5z"), []byte("cmVtb3Zl"), 1)
	}}
	require.NoError(t, f.admitCall(g, "drains drains drains"))
	f.loseGatewayDisk(g)
	f.startStoppedNodes()
	f.World.RunFor(time.Millisecond)
	require.Equal(t, 1, f.countCopies())
	f.waitUntilCopiesAreReleased()
	f.requireParameters()
}

func TestCopyOfARevokedKeyIsMarked(t *testing.T) {
	f := newActionFixture(t)
	author, adopter, survivor := f.Gateways[0], f.Gateways[1], f.stopMajority()
	require.NoError(t, f.admitCall(author, "accepted"))
	author.Process.Kill(true)
	require.NoError(t, survivor.killProcess(false))
	f.startNode(f.Nodes[0])
	f.startNode(f.Nodes[1])
	f.World.RunFor(recoveryDuration)
	require.NoError(t, f.runTask(adopter, func(task *eventloop.Task, deadline time.Duration) error {
		_, err := adopter.Sealer.RevokeKey(task, evidence.RevokeKey(f.RootKey, author.RecordSigner.GetCertificate()), "operator", deadline)
		return err
	}))
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	var page adminlog.Page
	require.NoError(t, f.runTask(adopter, func(task *eventloop.Task, deadline time.Duration) (err error) {
		page, err = adminlog.ReadPage(task, adopter.Transactions, 1, 3, deadline)
		return err
	}))
	require.Len(t, page.Leaves, 1)
	require.Equal(t, adminlog.UnverifiedSuffix, page.Leaves[0].AdminAction.Credential)
}

func (f actionFixture) replicateActions(g *Gateway) error {
	return f.runTask(g, func(task *eventloop.Task, deadline time.Duration) error {
		return g.ActionRecorder.ReplicateActions(task, newTestAction("").Method, deadline)
	})
}

func TestReplicatedActionOutlastsTheGatewayDisk(t *testing.T) {
	f := newActionFixture(t)
	g := f.Gateways[0]
	f.stopNodes()
	require.NoError(t, f.recordAction(g, "first"))
	require.NoError(t, f.recordAction(g, "second"))
	require.ErrorIs(t, f.replicateActions(g), adminlog.ErrNoNodeAnswers)
	f.startNode(f.Nodes[1])
	require.NoError(t, f.replicateActions(g))
	f.loseGatewayDisk(g)
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	parameters, err := f.listParameters()
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"first", "second"}, parameters)
}

func TestNodeSavesAnActionThatItsGatewayCannot(t *testing.T) {
	f := newActionFixture(t)
	g, survivor := f.Gateways[0], f.stopMajority()
	g.ActionStore.SaveErr = errors.New("injected failure")
	recordOnNodes := func(parameters string) error {
		return f.runTask(g, func(task *eventloop.Task, deadline time.Duration) error {
			return g.ActionRecorder.RecordOnNodes(task, newTestAction(parameters), deadline)
		})
	}
	handler := survivor.Process.Handler
	survivor.Process.Handler = copyFilter{handler, func([]byte) []byte { return nil }}
	require.ErrorIs(t, recordOnNodes("refused"), adminlog.ErrNotRecorded)
	survivor.Process.Handler = handler
	require.NoError(t, recordOnNodes("accepted"))
	f.World.RunFor(time.Minute)
	f.loseGatewayDisk(g)
	f.startStoppedNodes()
	f.waitUntilCopiesAreReleased()
	f.requireParameters("accepted")
}
