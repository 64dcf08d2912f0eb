package simulation

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	r := newFixtureRun(t, 2)
	loadFixtureStores(t, r, filepath.Join("testdata/format-1", fixtureStoresFile))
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
