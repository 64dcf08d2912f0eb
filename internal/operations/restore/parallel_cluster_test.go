//go:build cluster

package restore_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/restore"
)

// reserveTopology returns four nodes and three tails, with addresses that this test owns until it ends or calls releasePorts.
func reserveTopology(t *testing.T) (topology provision.Topology, releasePorts func()) {
	template := devclustertest.Start(t, devcluster.Options{NodeCount: 4, GatewayCount: 1, EvidenceTailCount: 3})
	for _, process := range template.ListProcesses() {
		process.Stop() // Cluster.Stop would release the ports to other tests.
	}
	topology, err := provision.Layout(filepath.Dir(template.GetClusterFile())).ReadTopology()
	require.NoError(t, err)
	topology.Seeds = nil
	return topology, template.Stop
}

// runParallelRestore interrupts the coordinator after its plan, and each node after random tasks. It requires that no task is
// completed twice, and moves the nodes' directories into options.Layout. nodeStores replaces the backup of the first nodes.
func runParallelRestore(t *testing.T, options backuptest.RestoreOptions, nodeStores ...objectstore.Store) (report *restore.Report, err error) {
	planCtx, cancelPlan := context.WithCancel(t.Context())
	options.IsParallel, options.Logger = true, slog.New(backuptest.LogHook(func(slog.Record) { cancelPlan() }))
	if _, err := backuptest.RunRestore(planCtx, options); planCtx.Err() == nil {
		return nil, err
	}
	servers := filepath.Join(t.TempDir(), "servers")
	require.NoError(t, os.Rename(filepath.Join(string(options.Layout)+".restoring", "nodes"), servers))
	group, ctx := errgroup.WithContext(t.Context())
	var completedTasks sync.Map
	for index, node := range options.Topology.Nodes {
		nodeOptions := restore.NodeOptions{Store: options.Store, Directory: filepath.Join(servers, node.Name), MemoryBytes: 8 << 20}
		if index < len(nodeStores) {
			nodeOptions.Store = nodeStores[index]
		}
		require.NoFileExists(t, filepath.Join(nodeOptions.Directory, "config.json"))
		random := rand.New(rand.NewPCG(uint64(index), 0))
		group.Go(func() error {
			for {
				runCtx, interrupt := context.WithCancel(ctx)
				nodeOptions.Logger = slog.New(backuptest.LogHook(func(record slog.Record) {
					record.Attrs(func(task slog.Attr) bool {
						if record.Message == "completed a task" {
							_, isRepeated := completedTasks.LoadOrStore(task.Value.String(), true)
							assert.False(t, isRepeated, task)
							// The coordinator's last request is not repeated, so the last task is not interrupted.
							if random.IntN(3) == 0 && task.Value.String() != fmt.Sprint("store-", index) {
								interrupt()
							}
						}
						return false
					})
				}))
				err := restore.RunNode(runCtx, nodeOptions)
				isInterrupted := runCtx.Err() != nil && ctx.Err() == nil
				if interrupt(); !isInterrupted {
					return err
				}
			}
		})
	}
	group.Go(func() (err error) {
		report, err = backuptest.RunRestore(ctx, options)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	require.NoDirExists(t, string(options.Layout)+".restoring")
	for _, node := range options.Topology.Nodes {
		require.NoDirExists(t, filepath.Join(servers, node.Name, "restore"))
		require.NoError(t, os.RemoveAll(options.Layout.GetNodeDirectory(node.Name)))
		require.NoError(t, os.Rename(filepath.Join(servers, node.Name), options.Layout.GetNodeDirectory(node.Name)))
	}
	return report, nil
}

func addRecord(c *backuptest.Cluster, record evidence.Record) uint64 {
	record.Header = *c.NewHeader(evidence.ComputeRequestDigest("caller", fmt.Sprint(len(c.Leaves))))
	record.Caller = "caller"
	c.AddRecords(1, func(int) []byte { return evidence.AppendRecord(nil, &record) })
	return record.TransferID
}

// addDependentRecords adds records of each kind, and returns a function that adds those which refer to them.
func addDependentRecords(c *backuptest.Cluster, index int) (addReferences func()) {
	posting := evidence.Posting{DebitAccountID: backuptest.GetAccountID(index), CreditAccountID: backuptest.GetAccountID(index + 1), Amount: 9, Currency: "EUR"}
	holdID := addRecord(c, evidence.Record{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: posting, TimeoutSeconds: 3600}})
	transferID := addRecord(c, evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}}})
	addRecord(c, evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: posting.DebitAccountID, OverdraftLimit: new(int64(1e6))}})
	return func() {
		change := evidence.HoldChange{HoldID: holdID, ExpireTimestamp: holdID + uint64(time.Hour), PreviousID: holdID, Released: 9}
		switch index % 3 {
		case 0:
			addRecord(c, evidence.Record{Type: evidence.TypeVoid, Release: &evidence.Release{HoldChange: change, DebitAccountID: posting.DebitAccountID}})
		case 1:
			change.Captured = 9
			capture := &evidence.Capture{HoldChange: change, IsFinal: true}
			addRecord(c, evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}, Capture: capture}})
		}
		posting.DebitAccountID, posting.CreditAccountID = posting.CreditAccountID, posting.DebitAccountID
		addRecord(c, evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}, Reverses: transferID}})
	}
}

func TestParallelRestoreHasTheRowsOfASequentialOne(t *testing.T) {
	t.Parallel()
	old, store := backuptest.NewCluster(50), backuptest.NewStore(t)
	var references []func()
	for index := range 20 {
		references = append(references, addDependentRecords(old, index))
		old.AddTransfers(200)
		old.RecordSigner = evidence.CertifyKey(old.RootKey, evidence.DeriveKey(fmt.Sprint(index)), evidence.PurposeRecords, "gateway-1")
		old.CommitRecord(old.RecordSigner.GetCertificate().AppendStored(nil, old.IssueTimestamp(), "gateway-1"))
	}
	// Each round adds a segment, so the manifest's list has a predecessor.
	writer := old.NewWriter(store)
	for index := range 260 {
		old.AddCancellation(fmt.Sprint("cancelled-", index))
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	for _, addReferences := range references {
		addReferences()
	}
	old.AttachBackup(t, store)
	// The export is ahead of the manifest, so both restores sign a shorter log.
	old.AddTransfers(300)
	require.ErrorIs(t, old.RunRound(t.Context(), backuptest.HookedStore{Store: store, BeforeWrite: func(path string) error {
		if path == "manifest" {
			return backuptest.ErrInjected
		}
		return nil
	}}), backuptest.ErrInjected)
	sequential := old.NewRestoreOptions(t, store)
	sequential.Topology, _ = reserveTopology(t)
	sequential.RangeBytes, sequential.StartTime = 8<<10, time.Unix(0, int64(old.Timestamp))
	parallel := sequential
	sequential.Store = backuptest.CopyBackup(t, store)
	sequential.IsMoved, parallel.Layout = true, provision.Layout(filepath.Join(t.TempDir(), "parallel"))
	expectedReport, err := backuptest.RunRestore(t.Context(), sequential)
	require.NoError(t, err)
	report, err := runParallelRestore(t, parallel)
	require.NoError(t, err)
	require.Equal(t, expectedReport, report)
	require.EqualValues(t, len(old.Leaves)-300, report.TreeSize)
	expectedRows, rows := readRows(t, sequential), readRows(t, parallel)
	require.Greater(t, len(rows), 4*4000)
	require.Len(t, rows, len(expectedRows))
	for name, expected := range expectedRows {
		require.Equal(t, expected, rows[name], name)
	}
	credentials, err := parallel.Layout.ReadCredentials()
	require.NoError(t, err)
	require.Equal(t, []string{"caller"}, credentials.RetiredIdentities)
	backuptest.RequireRefusal(t.Context(), t, old.NewRestoreOptions(t, store), backupformat.ErrRestored.Error())
}

func TestParallelRestoreRefusals(t *testing.T) {
	t.Parallel()
	topology, _ := reserveTopology(t)
	// Each case changes a ledger of four slices, and may return another backup for the second node.
	for expectedMessage, damage := range map[string]func(old *backuptest.Cluster) objectstore.Store{
		"its postings or value date are not those of the reversal": func(old *backuptest.Cluster) objectstore.Store {
			leaf, err := evidence.ParseLeaf(old.Leaves[20])
			require.NoError(t, err)
			addRecord(old, evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: leaf.Transfer.Postings, Reverses: leaf.TransferID}})
			return nil
		},
		"contradicts itself": func(old *backuptest.Cluster) objectstore.Store {
			old.AddCancellation("key-11")
			return nil
		},
		"record 768: it is out of order": func(old *backuptest.Cluster) objectstore.Store {
			old.Timestamp -= 1 << 30
			defer func() { old.Timestamp += 1 << 30 }()
			old.AddTransfers(1)
			return nil
		},
		"NOT VERIFIED: record 2": func(old *backuptest.Cluster) objectstore.Store {
			copied, path := old.WriteBackup(t), tiles.GetBundle(1, 768).GetPath()
			content, err := copied.ReadFile(path)
			require.NoError(t, err)
			content[100] ^= 1
			require.NoError(t, copied.WriteFile(path, content))
			return copied
		},
		"do not have the hash in the tiles": func(*backuptest.Cluster) objectstore.Store {
			other := backuptest.NewCluster(10)
			other.Random = rand.New(rand.NewPCG(3, 4))
			other.AddTransfers(757)
			return other.WriteBackup(t)
		},
	} {
		old := backuptest.NewCluster(10)
		old.AddTransfers(757)
		secondStore := damage(old)
		options := old.NewRestoreOptions(t, old.WriteBackup(t))
		if options.Topology = topology; secondStore == nil {
			secondStore = options.Store
		}
		_, err := runParallelRestore(t, options, options.Store, secondStore)
		require.ErrorContains(t, err, expectedMessage)
		require.NoDirExists(t, string(options.Layout))
		_, err = options.Store.ReadFile("restored")
		require.ErrorIs(t, err, os.ErrNotExist)

		options.IsParallel, options.IsSealedOnly = true, true
		_, err = backuptest.RunRestore(t.Context(), options)
		require.ErrorContains(t, err, "differ from those of the unfinished restore")
	}
}
