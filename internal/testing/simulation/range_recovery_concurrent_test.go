package simulation

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// concurrentReplayTest runs a replay on the first gateway, and the steps of another command on the second.
type concurrentReplayTest struct {
	*rangeLossTest
	request *kaldenv1.RecoverRangesRequest
	// isReplayDone and replayErr describe the step of startPausedReplay.
	isReplayDone bool
	replayErr    error
}

// interruptBeforeReplay keeps the request that the command would have sent.
func interruptBeforeReplay(c *rangeLossTest) *concurrentReplayTest {
	test, command := &concurrentReplayTest{rangeLossTest: c}, c.newCommand()
	sendStep := command.SendStep
	command.SendStep = func(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
		if request.Step == kaldenv1.RecoverRangesRequest_REPLAY {
			test.request = request
			return nil, errInterrupted
		}
		return sendStep(url, request)
	}
	_, err := c.runCommandOnce(command)
	require.ErrorIs(c.t, err, errInterrupted)
	return test
}

// startPausedReplay pauses the first gateway once its replay has run for duration.
func (c *concurrentReplayTest) startPausedReplay(duration time.Duration) {
	g := c.Gateways[0]
	g.Process.Post(func() {
		eventloop.Spawn(g.Process, func(task *eventloop.Task) {
			_, c.replayErr = recovery.RunStep(g.Core, task, g.Process.Now()+stageTimeout, c.request)
			c.isReplayDone = true
		})
	})
	c.World.RunFor(duration)
	g.Process.SetPaused(true)
}

func (c *concurrentReplayTest) completeOtherReplay() {
	report, err := c.runStepOn(c.Gateways[1], c.request)
	require.NoError(c.t, err)
	require.True(c.t, report.IsCompleted, "report=%v", report)
}

func (c *concurrentReplayTest) releaseRanges() {
	_, err := c.runStepOn(c.Gateways[1], &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_RELEASE, Sources: c.request.Sources})
	require.NoError(c.t, err)
}

// readStoredStart returns the start timestamp in the row of requestKey, also from an incomplete range.
func (c *concurrentReplayTest) readStoredStart(requestKey string) uint64 {
	var page mvcc.TracePage
	g, key, isDone := c.Gateways[1], keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest(callers[0], requestKey)), false
	read := mvcc.AppendPrivileged(nil, mvcc.AppendScanTraces(nil, key, append(key[:len(key):len(key)], 0), mvcc.TracesInPeriods, 0))
	g.Process.Post(func() {
		g.Transactions.ExecuteOperation(protocol.KindRead, key, read, g.Process.Now()+stageTimeout, func(_ mvcc.Status, payload []byte, err error) {
			isDone = err == nil && json.Unmarshal(payload, &page) == nil
		})
	})
	require.True(c.t, c.World.RunUntil(stageTimeout, func() bool { return isDone }))
	require.Len(c.t, page.Traces, 1)
	return page.Traces[0].StartTimestamp
}

// checkReleaseDuringReplay releases the ranges as soon as a replay has changed the row of a repeated key, or has ended.
func checkReleaseDuringReplay(t *testing.T, secondState mvcc.RequestState, isOvertaken bool) {
	loss := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
	first := loss.repeatRestoredKey(secondState)
	loss.isolateOnVictims(keyspace.TableRequest.GetStartKey())
	loss.killVictims()
	loss.command.AreDisksErased = true
	c := interruptBeforeReplay(loss)
	const loadDuration = 2500 * time.Millisecond // The replay has then loaded the ranges, and has not written yet.
	if isOvertaken {
		c.startPausedReplay(loadDuration)
		c.completeOtherReplay()
	} else {
		c.completeOtherReplay()
		c.startPausedReplay(loadDuration)
	}
	require.False(t, c.isReplayDone)
	for process := c.Gateways[0].Process; !c.isReplayDone && c.readStoredStart("repeated") == first.TransferId; {
		process.SetPaused(false)
		c.World.RunFor(time.Millisecond)
		process.SetPaused(true)
	}
	if isOvertaken {
		require.ErrorContains(t, c.replayErr, "another recovery has changed")
	} else {
		require.NoError(t, c.replayErr)
	}
	c.releaseRanges()
	c.Gateways[0].Process.SetPaused(false)
	c.World.RunFor(recoveryDuration)
	c.requireFirstCommit(first)
}

func TestReleaseDuringRepeatedReplayKeepsCommitOfRepeatedKey(t *testing.T) {
	t.Run("cancelled", func(t *testing.T) { checkReleaseDuringReplay(t, mvcc.RequestCancelled, false) })
	t.Run("committed", func(t *testing.T) { checkReleaseDuringReplay(t, mvcc.RequestCommitted, false) })
}

func TestOvertakenReplayKeepsCommitOfRepeatedKey(t *testing.T) {
	t.Run("cancelled", func(t *testing.T) { checkReleaseDuringReplay(t, mvcc.RequestCancelled, true) })
	t.Run("committed", func(t *testing.T) { checkReleaseDuringReplay(t, mvcc.RequestCommitted, true) })
}

// The replay waits for 2 s, and then reads and writes for some milliseconds.
func TestReleaseDuringRepeatedReplayAdvisesNoRestore(t *testing.T) {
	for duration := 2 * time.Second; duration < 2024*time.Millisecond; duration += 4 * time.Millisecond {
		t.Run(duration.String(), func(t *testing.T) { checkAdviceAfterRelease(t, duration) })
	}
}

func checkAdviceAfterRelease(t *testing.T, replayDuration time.Duration) {
	loss := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
	loss.World.RunFor(10 * time.Second)
	loss.separateRanges(keyspace.TableRequest.GetStartKey())
	loss.loseDisks()
	c := interruptBeforeReplay(loss)
	c.completeOtherReplay()
	c.startPausedReplay(replayDuration)
	c.releaseRanges()
	c.Gateways[0], c.Gateways[1] = c.Gateways[1], c.Gateways[0]
	c.postTransfer("after-release", 1)
	c.Gateways[0], c.Gateways[1] = c.Gateways[1], c.Gateways[0]
	c.Gateways[0].Process.SetPaused(false)
	require.True(t, c.World.RunUntil(stageTimeout, func() bool { return c.isReplayDone }))
	if c.replayErr != nil {
		require.ErrorContains(t, c.replayErr, "repeat the command")
		require.NotContains(t, c.replayErr.Error(), "restore")
	}
	c.requireRecovery(false)
}
