package simulation

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
)

// listUncommitted returns the refusals and cancellations in the table that scanTable reads.
func listUncommitted(
	t *testing.T, r *run, scanTable func(*txn.Client, txn.Scan, time.Duration, func(txn.Page[txn.UncommittedRequest], error)),
) (rows []txn.UncommittedRequest) {
	page := txn.Page[txn.UncommittedRequest]{Next: &txn.Scan{}}
	page.Next.Timestamp = callGateway[*kaldenv1.SignedCheckpoint](t, r, &kaldenv1.GetCheckpointRequest{Wait: true}).Timestamp
	require.NoError(t, runTask(r, defaultCallTimeout, func(g *Gateway, admin placement.Client) (err error) {
		for err == nil && page.Next != nil {
			page, err = eventloop.Await(admin.Task, func(done func(txn.Page[txn.UncommittedRequest], error)) {
				scanTable(g.Transactions, *page.Next, admin.Deadline, done)
			})
			rows = append(rows, page.Items...)
		}
		return err
	}))
	return rows
}

func runTask(r *run, timeout time.Duration, body func(*Gateway, placement.Client) error) error {
	return r.waitForCallback("run a task", func(done func(error)) {
		r.runOperator(timeout, func(g *Gateway, admin placement.Client) { done(body(g, admin)) })
	})
}

func TestNewBackupOfStorageFormat1HasItsOlderRefusals(t *testing.T) {
	t.Run("hot", func(t *testing.T) { checkBackupOfStorageFormat1(t, false) })
	t.Run("archived", func(t *testing.T) { checkBackupOfStorageFormat1(t, true) })
}

func checkBackupOfStorageFormat1(t *testing.T, isArchived bool) {
	r := newFixtureRun(t, 2)
	loadFixtureStores(t, r, filepath.Join("testdata/format-1", fixtureStoresFile))
	if isArchived {
		r.options.Archive = immediateArchiving
		require.True(t, r.World.RunUntil(stageTimeout, r.isFirstPeriodPurged))
	}
	r.AddGateway()
	r.injector.StartBackup()
	r.runFinalLoad(6 * time.Second)
	r.World.RunFor(time.Second)
	expected := listUncommitted(t, r, (*txn.Client).ScanUncommittedByDigest)
	newCount := len(listUncommitted(t, r, (*txn.Client).ScanUncommitted))
	require.Positive(t, newCount)
	require.Greater(t, len(expected), newCount)

	r.injector.Backup.IsSupervised = false
	restored, err := r.runRestores()
	require.NoError(t, err)
	restored[0].AddGateway()
	require.Equal(t, expected, listUncommitted(t, restored[0].run, (*txn.Client).ScanUncommittedByDigest))
	require.ElementsMatch(t, expected, listUncommitted(t, restored[0].run, (*txn.Client).ScanUncommitted))
	require.NoError(t, restored[0].Close())
	require.NoError(t, r.failure)
}

// A client's last attempt has a short deadline, and its error is the one that the user reads.
func TestStoppedBackupIsNamedAsTheCauseAtAnyDeadline(t *testing.T) {
	r := newFixtureRun(t, 1)
	r.AddGateway()
	r.injector.StartBackup()
	r.World.RunFor(5 * time.Second)
	r.injector.Backup.IsSupervised = false
	r.injector.Backup.Owner.Kill()
	r.World.RunFor(4 * time.Second)
	for _, timeout := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, defaultCallTimeout} {
		require.ErrorIs(t, runTask(r, timeout, func(g *Gateway, admin placement.Client) error {
			_, err := g.Sealer.WaitForCurrentRelease(admin.Task, admin.Deadline)
			return err
		}), sealer.ErrBackupBehind, "timeout=%s", timeout)
	}
}

// One gateway pauses at each step of an attachment in turn, while another releases a newer checkpoint.
func TestPausedAttachmentKeepsLaterRelease(t *testing.T) {
	r := newFixtureRun(t, 1)
	r.AddGateway()
	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	attaching := r.Gateways[1]
	callBackup := func(request proto.Message) (response proto.Message) {
		require.NoError(t, runTask(r, defaultCallTimeout, func(g *Gateway, admin placement.Client) (err error) {
			response, err = callBackupService(admin.Task, g.Core, request, admin.Deadline)
			return err
		}))
		return response
	}
	getReleasedTimestamp := func() uint64 {
		return callGateway[*kaldenv1.SignedCheckpoint](t, r, &kaldenv1.GetCheckpointRequest{}).Timestamp
	}
	const pauseDuration = 3 * time.Second
	advanceCount := 0
	for delay, isSweepComplete := time.Duration(0), false; !isSweepComplete; delay += r.scenario.Latency / 2 {
		epoch := callBackup(&kaldenv1.PrepareBackupRequest{BackupId: 1}).(*kaldenv1.PrepareBackupResponse).Epoch
		isFinished, attachErr := false, error(nil)
		attaching.Process.Post(func() {
			eventloop.Spawn(attaching.Process, func(task *eventloop.Task) {
				request := &kaldenv1.PrepareBackupRequest{BackupId: 1, Epoch: epoch, Attach: true}
				_, attachErr = attaching.Backup.PrepareBackup(task, request, attaching.Process.Now()+stageTimeout)
				isFinished = true
			})
		})
		r.World.RunFor(delay)
		isSweepComplete = isFinished
		attaching.Process.SetPaused(true)
		initialTimestamp := getReleasedTimestamp()
		r.World.RunFor(pauseDuration)
		releasedTimestamp := getReleasedTimestamp()
		if releasedTimestamp > initialTimestamp {
			advanceCount++
		}
		attaching.Process.SetPaused(false)
		require.True(t, r.World.RunUntil(stageTimeout, func() bool { return isFinished }))
		require.NoError(t, attachErr)
		require.GreaterOrEqual(t, getReleasedTimestamp(), releasedTimestamp, "delay=%s", delay)

		epoch = callBackup(&kaldenv1.PrepareBackupRequest{BackupId: 1}).(*kaldenv1.PrepareBackupResponse).Epoch
		callBackup(&kaldenv1.DetachBackupRequest{Epoch: epoch})
	}
	require.Greater(t, advanceCount, 1, "the release must advance during pauses that precede the attachment's write")
}
