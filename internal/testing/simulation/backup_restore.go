package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	// maxBackupDelay is the time within which an acknowledged transfer must be in the backup.
	maxBackupDelay = 10 * time.Second
	// The accounts of the calls after the read-out.
	sourceAccountID, sinkAccountID = "backup-source", "backup-sink"
)

// restoredCluster is the result of a restore, in a world of its own whose clocks start at an earlier time.
type restoredCluster struct {
	*run
	report *restore.Report
}

// checkBackup ends the life of a cluster that has a backup: it may lose a request range for good, its writer is
// killed, and operators restore it. It must come last.
func (r *run) checkBackup() (err error) {
	b := &r.backup
	if b.primary == nil || r.failure != nil {
		return nil
	}
	passCount := b.scanPassCount + 2 // The current pass may have passed a file before its loss.
	if !r.World.RunUntil(stageTimeout, func() bool { return b.scanPassCount >= passCount }) || !b.getStatus().IsAttached {
		return fmt.Errorf("the backup with status=%+v is not attached, or its scan does not end", b.getStatus())
	}
	for _, accountID := range []string{sourceAccountID, sinkAccountID} {
		if _, err := r.sendCalls(pendingCall{callers[0], &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: accountID == sourceAccountID}}); err != nil {
			return err
		}
	}
	if r.drawChance(0.5) {
		if err := r.loseRequestRange(); err != nil {
			return err
		}
	}
	r.runFinalLoad(300 * time.Millisecond)
	if err := r.waitForRecoveryPoint(); err != nil {
		return err
	}
	r.injector.Backup.IsSupervised = false
	r.runFinalLoad(r.World.DrawDuration(time.Second, 2*time.Second))
	r.injector.Backup.Owner.(*command).lastPath = faults.DrawElement(r.random, tiles.CheckpointPath, tiles.CheckpointPath, "manifest")
	r.runFinalLoad(r.World.DrawDuration(0, 3*time.Second))
	restored, err := r.runRestores()
	for _, cluster := range restored {
		err = errors.Join(cmp.Or(err, r.checkRestoredCluster(cluster)), cluster.failure, cluster.Close())
	}
	return err
}

type pendingCall struct {
	caller  string
	request proto.Message
}

func (r *run) postCall(call pendingCall, done responseCallback) {
	g := r.drawGateway()
	g.Process.Post(func() { startCall(g, call.caller, call.request, g.Process.Now()+defaultCallTimeout, done) })
}

// sendCalls runs the world until all calls are answered. The history checker does not see them.
func (r *run) sendCalls(calls ...pendingCall) ([]proto.Message, error) {
	responses, pendingCount := make([]proto.Message, len(calls)), len(calls)
	return responses, r.waitForCallback("send calls", func(done func(error)) {
		for index, call := range calls {
			r.postCall(call, func(response proto.Message, err error) {
				if responses[index] = response; err != nil {
					done(fmt.Errorf("request={%v}: %w", call.request, err))
				} else if pendingCount--; pendingCount == 0 {
					done(nil)
				}
			})
		}
	})
}

func newFinalTransfer(requestKey, debitAccountID, creditAccountID string, amount int64) proto.Message {
	return &kaldenv1.TransferRequest{RequestKey: requestKey, Postings: []*kaldenv1.Posting{
		{DebitAccountId: debitAccountID, CreditAccountId: creditAccountID, Amount: amount, Currency: "EUR"},
	}}
}

// startFinalCall starts a transfer, one that is refused, or a cancellation.
func (r *run) startFinalCall() {
	requestKey, precedingCount := fmt.Sprint("final-", r.random.Uint64()), len(r.backup.outcomes)
	request := faults.DrawElement(r.random, newFinalTransfer(requestKey, sourceAccountID, sinkAccountID, 1),
		newFinalTransfer(requestKey, sinkAccountID, sourceAccountID, 1<<40), proto.Message(&kaldenv1.CancelRequestRequest{RequestKey: requestKey}))
	r.postCall(pendingCall{callers[0], request}, func(response proto.Message, _ error) { r.backup.addOutcome(callers[0], response, precedingCount) })
}

func (r *run) runFinalLoad(duration time.Duration) {
	for endTime := r.World.Now() + duration; r.World.Now() < endTime; r.World.RunFor(3 * callInterval) {
		r.startFinalCall()
	}
}

// loseRequestRange destroys two replicas of a request range in the middle of commits.
func (r *run) loseRequestRange() error {
	victims, err := r.isolateRangeMajority(append(keyspace.TableRequest.GetStartKey(), 0x80))
	for range 30 {
		r.startFinalCall()
		r.World.RunFor(r.scenario.Latency / 2)
	}
	r.counts["backup_range_lost"]++
	return errors.Join(err, victims[0].killProcess(false), victims[1].killProcess(false))
}

// isolateRangeMajority splits at key, and moves two replicas of that range to new nodes, which it returns.
// They share a rack, so the scheduler gives them the majority of no other range.
func (r *run) isolateRangeMajority(key []byte) ([]*Node, error) {
	survivor := r.Nodes[slices.IndexFunc(r.Nodes, func(n *Node) bool { return n.opened != nil })]
	victims := []*Node{r.addNode(), r.addNode()}
	for _, victim := range victims {
		victim.Rack = survivor.Rack
		r.startNode(victim)
	}
	r.World.RunFor(time.Second)
	resumeScheduler := r.suspendScheduler()
	err := r.waitForCallback("move a range", func(done func(error)) {
		r.runOperator(stageTimeout, func(_ *Gateway, admin placement.Client) {
			_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: key})
			targets := []protocol.Location{survivor.GetLocation(), victims[0].GetLocation(), victims[1].GetLocation()}
			// This move and one of the scheduler undo each other's steps, so a pause lets that one finish.
			for err == nil && moveRange(admin.WithTimeout(time.Second), key, targets) != nil {
				admin.Task.Sleep(time.Second)
			}
			done(err)
		})
	})
	resumeScheduler()
	return victims, err
}

// suspendScheduler keeps transferring the leadership of placement. A new scheduler first collects reports,
// so none gets to end a move that it has not started.
func (r *run) suspendScheduler() (resume func()) {
	isSuspended := true
	r.runOperator(stageTimeout, func(_ *Gateway, admin placement.Client) {
		for key := keyspace.TablePlacement.GetStartKey(); isSuspended; admin.Task.Sleep(50 * time.Millisecond) {
			if described, err := admin.DescribeRange(key); err == nil {
				target := faults.DrawElement(r.random, described.Descriptor.Replicas...).Location
				_, _ = admin.SendAdmin(protocol.AdminRequest{Action: protocol.ActionTransferLeader, Key: key, Targets: []protocol.Location{target}})
			}
		}
	})
	return func() { isSuspended = false }
}

func moveRange(admin placement.Client, key []byte, targets []protocol.Location) error {
	request := protocol.AdminRequest{Action: protocol.ActionSetReplicas, Key: key, Targets: targets}
	for {
		response, err := admin.SendAdmin(request)
		if err != nil || response.IsDone {
			return err
		}
		if err := admin.WaitToPoll(); err != nil {
			return err
		}
		request.Generation = response.Status.Descriptor.Generation
	}
}

func (b *backupState) getHighestCommitTimestamp() (timestamp uint64) {
	for _, outcome := range b.outcomes {
		timestamp = max(timestamp, outcome.CommitTimestamp)
	}
	return timestamp
}

// waitForRecoveryPoint requires the backup to reach a transfer that begins now.
func (r *run) waitForRecoveryPoint() error {
	b, deadline := &r.backup, r.World.Now()+maxBackupDelay
	for previous := b.getHighestCommitTimestamp(); b.getHighestCommitTimestamp() == previous; r.runFinalLoad(callInterval) {
		if r.World.Now() > deadline {
			return fmt.Errorf("no transfer has committed for %s", maxBackupDelay)
		}
	}
	deadline = r.World.Now() + maxBackupDelay
	for timestamp := b.getHighestCommitTimestamp(); b.getStatus().Timestamp < timestamp; r.World.RunFor(backupInterval) {
		if r.World.Now() > deadline {
			return fmt.Errorf("the backup lacks commit_timestamp=%d after %s: %+v", timestamp, maxBackupDelay, b.getStatus())
		}
	}
	return nil
}

// runRestores lets two operators restore at once, beside a writer that starts again. Either may be killed once it
// has marked the backup, and then retries. Exactly one must publish a cluster.
func (r *run) runRestores() (restored []restoredCluster, err error) {
	b, writer := &r.backup, r.injector.Backup.Owner
	writer.Kill()
	if r.drawChance(0.5) {
		writer = r.startWriter(b.primary, false)
		r.World.RunFor(r.World.DrawDuration(0, 20*time.Millisecond+10*r.scenario.Latency))
	}
	var restoreErr error
	for tryCount := 0; len(restored) == 0; tryCount++ {
		if tryCount == 2 {
			return nil, fmt.Errorf("no restore succeeds: %w", restoreErr)
		}
		var commands []*command
		for _, restoreID := range []string{"first", "second"} {
			commands = append(commands, r.startCommand(b.primary, func(c *command) {
				if tryCount == 0 && r.drawChance(0.3) {
					c.lastPath = "restored"
				}
				cluster, err := r.restoreCluster(c, restoreID)
				if restoreErr = errors.Join(err, restoreErr); err == nil {
					restored = append(restored, cluster)
				}
			}))
		}
		r.World.RunUntil(stageTimeout, func() bool { return !slices.ContainsFunc(commands, (*command).IsRunning) })
		r.World.RunFor(backupInterval)
		writer.Kill()
	}
	if len(restored) > 1 {
		return restored, errors.New("two restores of one backup have each published a cluster")
	}
	if writer = r.startWriter(b.primary, false); !r.World.RunUntil(time.Second, func() bool { return !writer.IsRunning() }) {
		return restored, errors.New("a writer continues a backup that has been restored")
	}
	return restored, nil
}

func (r *run) restoreCluster(c *command, restoreID string) (restored restoredCluster, err error) {
	workDirectory, err := os.MkdirTemp("", "kalden-simulation-")
	if err != nil {
		return restored, err
	}
	isPublished := false
	defer func() {
		// This also runs when the command is killed.
		if r.reportFailure(os.RemoveAll(workDirectory)); restored.run != nil && !isPublished {
			r.reportFailure(restored.Close())
		}
	}()
	scenario := Scenario{Cluster: ClusterOptions{NodeCount: 1, MemoryBytes: 4 << 20}, Latency: r.scenario.Latency, PreserveOrder: true}
	scenario.Cluster.Bootstrap.TailCount = 1 + r.random.IntN(2)
	restored.report, err = restore.CreateCluster(context.Background(), restore.Options{
		VerifyOptions:  restore.VerifyOptions{Store: c, ReportProgress: func(string, int64, int64) {}},
		RootPrivateKey: r.RootKey, CheckpointKey: evidence.DeriveKey(restoreID), MemoryBytes: 16 << 20, GetWallTime: c.process.GetWallTime,
		RangeBytes: faults.DrawElement(r.random, 0, 8<<10), AcceptedLossID: r.backup.getStatus().LossID, AssumesStopped: true, SkipsGatewayCheck: true,
		AcceptedIdentitiesID: backupformat.ComputeHash(nil),
	}, restore.Target{
		RestoreID: restoreID, WorkDirectory: workDirectory, RowsFS: vfs.NewMem(), TailCount: scenario.Cluster.Bootstrap.TailCount,
		WriteCluster: func(content restore.Content) (err error) {
			scenario.Cluster.Bootstrap.SplitKeys, scenario.Cluster.WriteStore = content.SplitKeys, content.WriteStore
			restored.run, err = newRun(simworld.New(r.random.Uint64()), scenario, nil)
			return err
		},
		PublishCluster: func() error {
			isPublished = true
			return nil
		},
	})
	return restored, err
}

// checkRestoredCluster requires a restored cluster to cover the released checkpoints, and to continue the log and its timestamps.
func (r *run) checkRestoredCluster(restored restoredCluster) error {
	b, report := &r.backup, restored.report
	if r.counts["backup_restore"]++; report.SealedTimestamp < report.Timestamp {
		r.counts["backup_restore_unsealed"]++
	}
	if !b.isReleaseCovered(report.Status) || report.StartTimestamp < b.releasedTimestamp {
		return fmt.Errorf("a checkpoint with timestamp=%d was released, but the restore has %+v", b.releasedTimestamp, report.Status)
	}
	if !report.IsAttested {
		return fmt.Errorf("the restored backup has no attestation: %+v", report.Status)
	}
	restored.AddGateway()
	if err := restored.WaitUntilReady(stageTimeout); err != nil {
		return err
	}
	if err := r.compareRestoredState(restored.run); err != nil {
		return err
	}
	if err := restored.checkListedActions(r.counts[adminActionCountName]); err != nil {
		return fmt.Errorf("restored cluster: %w", err)
	}
	calls := []pendingCall{{callers[0], newFinalTransfer("restored", sourceAccountID, sinkAccountID, 1)}, {callers[0], &kaldenv1.GetCheckpointRequest{Wait: true}}}
	for _, outcome := range b.outcomes {
		calls = append(calls, pendingCall{outcome.caller, &kaldenv1.GetRequestRequest{RequestKey: outcome.RequestKey}})
	}
	responses, err := restored.sendCalls(calls...)
	if err != nil {
		return fmt.Errorf("restored cluster: %w", err)
	}
	if result := responses[0].(*kaldenv1.TransferResult); result.TransferId <= b.getHighestCommitTimestamp() {
		return fmt.Errorf("the restored cluster gave result={%v} after commit_timestamp=%d", result, b.getHighestCommitTimestamp())
	}
	return b.checkRestoredOutcomes(responses[2:], report.Timestamp)
}

// checkRestoredOutcomes requires exactly the commits up to the recovery point, and every outcome that preceded one of them.
func (b *backupState) checkRestoredOutcomes(lookups []proto.Message, recoveryPoint uint64) error {
	requiredCount := 0
	for index, expected := range slices.Backward(b.outcomes) {
		actual := lookups[index].(*kaldenv1.TransferResult)
		isRequired := index < requiredCount || expected.Outcome == kaldenv1.Outcome_COMMITTED && expected.CommitTimestamp <= recoveryPoint
		if actual.Outcome == kaldenv1.Outcome_NOT_FOUND && !isRequired {
			continue
		}
		if actual.Outcome != expected.Outcome || actual.Reason != expected.Reason || actual.CommitTimestamp != expected.CommitTimestamp || actual.CommitTimestamp > recoveryPoint {
			return fmt.Errorf("the restored cluster has {%v} instead of {%v}, with recovery_point=%d", actual, expected.TransferResult, recoveryPoint)
		}
		if actual.Outcome == kaldenv1.Outcome_COMMITTED {
			requiredCount = max(requiredCount, expected.precedingCount)
		}
	}
	return nil
}
