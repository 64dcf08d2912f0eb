package txn

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// archiverSender executes the archiver's split at once.
type archiverSender struct{ *testSender }

func (s archiverSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	if kind != protocol.KindAdmin {
		s.testSender.Send(kind, deadline, operation)
		return
	}
	var request protocol.AdminRequest
	require.NoError(s.cluster.t, json.Unmarshal(operation.AppendTo(nil), &request))
	if request.Action == protocol.ActionSplit {
		s.cluster.splitRange(request.Key)
	}
	response := protocol.AdminResponse{IsDone: true, Status: protocol.RangeStatus{Route: protocol.Route{Descriptor: &protocol.Descriptor{}}}}
	s.process.Post(func() { operation.Complete(protocol.EncodeJSON(response), nil) })
}

// startArchiver starts an archiver of all hot ranges, for which each has one voter.
func (c *cluster) startArchiver(settings archive.Settings) *testSender {
	sender := c.newSender()
	route := protocol.Route{Descriptor: &protocol.Descriptor{EndKey: []byte{0xff}, Generation: math.MaxUint32, Replicas: []protocol.Replica{{}}}}
	archive.Start(archive.Options{
		Loop: sender.process, Sender: archiverSender{sender}, Oracle: testOracle{sender}, Store: c, Logger: slog.New(slog.DiscardHandler), Settings: settings,
		GetRoute: func([]byte) (protocol.Route, bool) { return route, true },
		SendToReplica: func(_ string, deadline time.Duration, operation protocol.Operation) {
			sender.Send(protocol.KindRead, deadline, operation)
		},
	})
	return sender
}

var immediateArchiving = archive.Settings{PeriodBytes: 1, PurgeDelay: 1, CheckInterval: time.Millisecond, PageRowCount: 2}

func (c *cluster) hasHotRequests() (hasRows bool) {
	c.VisitLeaders(keyspace.TableRequest.GetStartKey(), keyspace.TableRequest.GetEndKey(), func(_ *protocol.Descriptor, machine multiraft.StateMachine) {
		periods, _ := machine.(*mvcc.Machine).GetPeriods()
		hasRows = hasRows || periods.ActiveBytes > 0 || periods.HasFrozen()
	}, func() {})
	return hasRows
}

// purgeRequests runs the world until all request rows are in the archive only.
func (c *cluster) purgeRequests() {
	archiver := c.startArchiver(immediateArchiving)
	c.waitUntil(func() bool { return !c.hasHotRequests() })
	archiver.process.Kill(true)
}

func (g *gateway) holdMessages(matches func(message) bool) (release func()) {
	return g.cluster.holdMessages(func(sent message) bool { return sent.sender == g.testSender && matches(sent) })
}

func (g *gateway) startCancellation(digest Digest) *Result {
	result := new(Result)
	g.process.Post(func() {
		g.CancelRequest(digest, g.getDeadline(), func(cancelled Result, err error) {
			require.NoError(g.cluster.t, err)
			*result = cancelled
		})
	})
	return result
}

func TestArchivedOutcomesAreFinal(t *testing.T) {
	c, g := newFundedCluster(t)
	committed := g.runCall(OutcomeCommitted, newTransfer("committed", "a", "b", 10))
	refused := g.runCall(OutcomeRefused, newTransfer("refused", "c", "b", 10))
	cancelled := requireCall(g, g.CancelRequest, newCall("cancelled", nil).Digest)
	g.runCall(OutcomeCommitted, newTransfer("cover", "a", "c", 10))
	c.purgeRequests()
	for expected, retry := range map[Result]*testCall{
		committed: newTransfer("committed", "a", "b", 10), refused: newTransfer("refused", "c", "b", 10), cancelled: newTransfer("cancelled", "a", "b", 10),
	} {
		require.Equal(t, expected, requireCall(g, g.LookUpRequest, retry.Digest))
		require.Equal(t, expected, requireCall(g, g.CancelRequest, retry.Digest))
		expected.IsReplayed = true
		require.Equal(t, expected, g.runCall(expected.Outcome, retry))
	}
	g.runCall(OutcomeKeyReused, newTransfer("committed", "a", "b", 11))
	g.runCall(OutcomeKeyReused, newTransfer("committed", "a", "b", 1000))
	c.world.RunFor(10 * time.Millisecond)
	require.Zero(t, c.getLockCount())
	g.requireBalances(80, 10, 10)
}

func TestArchivedOutcomeHidesLockOfRetry(t *testing.T) {
	c, g := newFundedCluster(t)
	committed := g.runCall(OutcomeCommitted, newTransfer("key", "a", "b", 10))
	c.purgeRequests()
	retrying := c.newGateway()
	retrying.holdMessages(func(sent message) bool { return keyspace.IsArchiveKey(sent.key) })
	retry := retrying.startCall(newTransfer("key", "a", "b", 10))
	c.waitUntil(func() bool { return c.getLockCount() == 4 })
	require.Equal(t, committed, requireCall(g, g.LookUpRequest, retry.Digest))
}

func TestUnavailableArchiveCommitsNothing(t *testing.T) {
	c, g := newFundedCluster(t)
	c.purgeRequests()
	c.isUnavailable = keyspace.IsArchiveKey
	retry := newTransfer("fund", "mint", "a", 100)
	require.ErrorIs(t, g.runCall(OutcomeNotAttempted, retry).Err, ErrUnavailable)
	_, err := awaitCall(g, g.LookUpRequest, retry.Digest)
	require.ErrorIs(t, err, ErrUnavailable)
	c.world.RunFor(10 * time.Millisecond)
	require.Zero(t, c.getLockCount())
	g.requireBalances(100, 0, 0)
}

func TestCancellationRepeatsLookupAfterPurge(t *testing.T) {
	c, g := newFundedCluster(t)
	cancelling, transfer := c.newGateway(), newTransfer("key", "a", "b", 10)
	release := cancelling.holdMessages(func(sent message) bool { return sent.isForTable(keyspace.TableOracle) })
	result := cancelling.startCancellation(transfer.Digest)
	c.world.RunFor(5 * time.Millisecond)
	committed := g.runCall(OutcomeCommitted, transfer)
	c.purgeRequests()
	release()
	c.waitUntil(func() bool { return result.Outcome != 0 })
	require.Equal(t, committed, *result)
}

func TestPurgedRollbackMarkStillRejectsAttempt(t *testing.T) {
	c, g := newFundedCluster(t)
	c.world.RunFor(electionGrace)
	release := g.holdMessages(func(sent message) bool { return sent.isForTable(keyspace.TableRequest) })
	transfer := g.startCall(newTransfer("key", "a", "b", 10))
	c.waitUntil(func() bool { return c.getLockCount() == 3 })
	g.isSuspected = true
	c.waitUntil(func() bool { return c.getLockCount() == 0 })
	g.isSuspected = false
	c.purgeRequests()
	release()
	c.requireOutcome(OutcomeCommitted, transfer)
	g.requireBalances(90, 10, 0)
}

func TestResolverCommitsLocksOfArchivedPrimary(t *testing.T) {
	c, g := newFundedCluster(t)
	// The transfer starts after the archiver's first timestamp, and commits before the freeze.
	archiver := c.startArchiver(immediateArchiving)
	release := c.holdMessages(func(sent message) bool { return sent.sender == archiver && sent.isForTable(keyspace.TableRequest) })
	c.world.RunFor(2 * maxStartAge)
	g.holdMessages(message.isResolution)
	g.runCall(OutcomeCommitted, newTransfer("key", "a", "b", 10))
	release()
	c.waitUntil(func() bool { return !c.hasHotRequests() })
	require.Equal(t, 3, c.getLockCount())
	g.process.Kill(true)
	c.newGateway().requireBalances(90, 10, 0)
}

// The first result of each decision is lost, and its next copy arrives after the purge.
func TestResentDecisionFindsArchivedOutcome(t *testing.T) {
	for _, expected := range []Outcome{OutcomeCommitted, OutcomeRefused, OutcomeCancelled} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			c, g := newFundedCluster(t)
			c.purgeRequests()
			release := g.holdMessages(func(sent message) bool { return sent.isForTable(keyspace.TableRequest) && c.hasHotRequests() })
			transfer := newTransfer("key", "a", "b", map[Outcome]int64{OutcomeCommitted: 10, OutcomeRefused: 1000}[expected])
			result := &transfer.result
			if expected == OutcomeCancelled {
				result = g.startCancellation(transfer.Digest)
			} else {
				g.startCall(transfer)
			}
			c.waitUntil(c.hasHotRequests)
			c.purgeRequests()
			require.Zero(t, result.Outcome)
			release()
			c.waitUntil(func() bool { return result.Outcome != 0 })
			require.Equal(t, expected, result.Outcome)
			require.False(t, result.IsReplayed)
			scan := Scan{Timestamp: c.lastTimestamp}
			require.Equal(t, scanAll(g, g.ScanUncommittedByDigest, scan), scanAll(g, g.ScanUncommitted, scan))
			if expected == OutcomeCommitted {
				g.requireBalances(90, 10, 0)
			}
		})
	}
}

func TestScanListsEachRequestOnceDuringPasses(t *testing.T) {
	c, g := newFundedCluster(t)
	c.splitRange(keyspace.GetArchiveStartKey())
	c.splitRange(keyspace.AppendRequestKey(keyspace.GetArchiveStartKey(), newCall("5", nil).Digest))
	for round := range 3 {
		for index := range 10 {
			g.runCall(OutcomeCommitted, newTransfer(fmt.Sprint(index, "-", round), "a", "b", 1))
		}
		scan := Scan{Timestamp: c.lastTimestamp}
		expected := scanAll(g, g.ScanRequests, scan)
		require.Len(t, expected, 15+10*round)
		archiver := c.startArchiver(immediateArchiving)
		for isLast := false; !isLast; {
			isLast = !c.hasHotRequests()
			require.Equal(t, expected, scanAll(g, g.ScanRequests, scan))
		}
		archiver.process.Kill(true)
	}
}
