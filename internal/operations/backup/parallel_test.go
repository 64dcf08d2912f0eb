package backup_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/storage"
)

// logHook is a slog.Handler that calls itself.
type logHook func(record slog.Record)

func (logHook) Enabled(context.Context, slog.Level) bool { return true }
func (h logHook) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHook) WithGroup(string) slog.Handler          { return h }
func (h logHook) Handle(_ context.Context, record slog.Record) error {
	h(record)
	return nil
}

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
func runParallelRestore(t *testing.T, options restoreOptions, nodeStores ...objectstore.Store) (report *backup.Report, err error) {
	planCtx, cancelPlan := context.WithCancel(t.Context())
	options.IsParallel, options.Logger = true, slog.New(logHook(func(slog.Record) { cancelPlan() }))
	if _, err := runRestore(planCtx, options); planCtx.Err() == nil {
		return nil, err
	}
	servers := filepath.Join(t.TempDir(), "servers")
	require.NoError(t, os.Rename(filepath.Join(string(options.Layout)+".restoring", "nodes"), servers))
	group, ctx := errgroup.WithContext(t.Context())
	var completedTasks sync.Map
	for index, node := range options.Topology.Nodes {
		nodeOptions := backup.NodeOptions{Store: options.Store, Directory: filepath.Join(servers, node.Name), MemoryBytes: 8 << 20}
		if index < len(nodeStores) {
			nodeOptions.Store = nodeStores[index]
		}
		require.NoFileExists(t, filepath.Join(nodeOptions.Directory, "config.json"))
		random := rand.New(rand.NewPCG(uint64(index), 0))
		group.Go(func() error {
			for {
				runCtx, interrupt := context.WithCancel(ctx)
				nodeOptions.Logger = slog.New(logHook(func(record slog.Record) {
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
				err := backup.RestoreNode(runCtx, nodeOptions)
				isInterrupted := runCtx.Err() != nil && ctx.Err() == nil
				if interrupt(); !isInterrupted {
					return err
				}
			}
		})
	}
	group.Go(func() (err error) {
		report, err = runRestore(ctx, options)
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

func (c *mockCluster) addRecord(record evidence.Record) uint64 {
	record.Header = *c.newHeader(evidence.ComputeRequestDigest("caller", fmt.Sprint(len(c.leaves))))
	record.Caller = "caller"
	c.addRecords(1, func(int) []byte { return evidence.AppendRecord(nil, &record) })
	return record.TransferID
}

// addDependentRecords adds records of each kind, and returns a function that adds those which refer to them.
func (c *mockCluster) addDependentRecords(index int) (addReferences func()) {
	posting := evidence.Posting{DebitAccountID: getAccountID(index), CreditAccountID: getAccountID(index + 1), Amount: 9, Currency: "EUR"}
	holdID := c.addRecord(evidence.Record{Type: evidence.TypeHold, Hold: &evidence.Hold{Posting: posting, TimeoutSeconds: 3600}})
	transferID := c.addRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}}})
	c.addRecord(evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: posting.DebitAccountID, OverdraftLimit: new(int64(1e6))}})
	return func() {
		change := evidence.HoldChange{HoldID: holdID, ExpireTimestamp: holdID + uint64(time.Hour), PreviousID: holdID, Released: 9}
		switch index % 3 {
		case 0:
			c.addRecord(evidence.Record{Type: evidence.TypeVoid, Release: &evidence.Release{HoldChange: change, DebitAccountID: posting.DebitAccountID}})
		case 1:
			change.Captured = 9
			capture := &evidence.Capture{HoldChange: change, IsFinal: true}
			c.addRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}, Capture: capture}})
		}
		posting.DebitAccountID, posting.CreditAccountID = posting.CreditAccountID, posting.DebitAccountID
		c.addRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}, Reverses: transferID}})
	}
}

// readRows returns the rows of all nodes, and requires three equal replicas of each. The journal's head lacks its version.
func readRows(t *testing.T, options restoreOptions) map[string]string {
	rows, replicaCounts := map[string]string{}, map[string]int{}
	for _, node := range options.Topology.Nodes {
		directory := filepath.Join(options.Layout.GetNodeDirectory(node.Name), "data", "store", "rows")
		engine, err := storage.Open(storage.Options{FS: vfs.Default, Directory: directory, CacheBytes: 1 << 20})
		require.NoError(t, err)
		for table := keyspace.TableAccount; table <= keyspace.TableJournal; table++ {
			for _, column := range []storage.Column{storage.ColumnData, storage.ColumnOdd, storage.ColumnRetained} {
				engine.OpenRange(table.GetStartKey(), table.GetEndKey()).Scan(column, nil, nil, func(key, row []byte) bool {
					name, value := fmt.Sprintf("%d %x", column, key), hex.EncodeToString(row)
					if string(key) == string(sealer.GetJournalKey()) {
						head, _, err := mvcc.DecodeJournalHead(row)
						require.NoError(t, err)
						value = fmt.Sprint(head.ItemCount, string(head.Value))
					}
					if replicaCounts[name]++; replicaCounts[name] > 1 {
						require.Equal(t, rows[name], value, name)
					}
					rows[name] = value
					return true
				})
			}
		}
		require.NoError(t, engine.Close())
	}
	for name, count := range replicaCounts {
		require.Equal(t, 3, count, name)
	}
	return rows
}

func TestParallelRestoreHasTheRowsOfASequentialOne(t *testing.T) {
	t.Parallel()
	old, store := newMockCluster(50), newStore(t)
	var references []func()
	for index := range 20 {
		references = append(references, old.addDependentRecords(index))
		old.addTransfers(200)
		old.recordSigner = evidence.CertifyKey(old.rootKey, evidence.DeriveKey(fmt.Sprint(index)), evidence.PurposeRecords, "gateway-1")
		old.commitRecord(old.recordSigner.GetCertificate().AppendStored(nil, old.issueTimestamp(), "gateway-1"))
	}
	// Each round adds a segment, so the manifest's list has a predecessor.
	writer := old.newWriter(store)
	for index := range 260 {
		old.addCancellation(fmt.Sprint("cancelled-", index))
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	for _, addReferences := range references {
		addReferences()
	}
	old.attachBackup(t, store)
	// The export is ahead of the manifest, so both restores sign a shorter log.
	old.addTransfers(300)
	require.ErrorIs(t, old.runRound(t.Context(), hookedStore{store, func(path string) error {
		if path == "manifest" {
			return errInjected
		}
		return nil
	}}), errInjected)
	sequential := old.newRestoreOptions(t, store)
	sequential.Topology, _ = reserveTopology(t)
	sequential.RangeBytes, sequential.StartTime = 8<<10, time.Unix(0, int64(old.timestamp))
	parallel := sequential
	sequential.Store = copyBackup(t, store)
	sequential.IsMoved, parallel.Layout = true, provision.Layout(filepath.Join(t.TempDir(), "parallel"))
	expectedReport, err := runRestore(t.Context(), sequential)
	require.NoError(t, err)
	report, err := runParallelRestore(t, parallel)
	require.NoError(t, err)
	require.Equal(t, expectedReport, report)
	require.EqualValues(t, len(old.leaves)-300, report.TreeSize)
	expectedRows, rows := readRows(t, sequential), readRows(t, parallel)
	require.Greater(t, len(rows), 4*4000)
	require.Len(t, rows, len(expectedRows))
	for name, expected := range expectedRows {
		require.Equal(t, expected, rows[name], name)
	}
	credentials, err := parallel.Layout.ReadCredentials()
	require.NoError(t, err)
	require.Equal(t, []string{"caller"}, credentials.RetiredIdentities)
	requireRefusal(t.Context(), t, old.newRestoreOptions(t, store), backup.ErrRestored.Error())
}

func TestParallelRestoreRefusals(t *testing.T) {
	t.Parallel()
	topology, _ := reserveTopology(t)
	// Each case changes a ledger of four slices, and may return another backup for the second node.
	for expectedMessage, damage := range map[string]func(old *mockCluster) objectstore.Store{
		"its postings or value date are not those of the reversal": func(old *mockCluster) objectstore.Store {
			leaf, err := evidence.ParseLeaf(old.leaves[20])
			require.NoError(t, err)
			old.addRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: leaf.Transfer.Postings, Reverses: leaf.TransferID}})
			return nil
		},
		"contradicts itself": func(old *mockCluster) objectstore.Store {
			old.addCancellation("key-11")
			return nil
		},
		"record 768: it is out of order": func(old *mockCluster) objectstore.Store {
			old.timestamp -= 1 << 30
			defer func() { old.timestamp += 1 << 30 }()
			old.addTransfers(1)
			return nil
		},
		"NOT VERIFIED: record 2": func(old *mockCluster) objectstore.Store {
			copied, path := old.writeBackup(t), tiles.GetBundle(1, 768).GetPath()
			content, err := copied.ReadFile(path)
			require.NoError(t, err)
			content[100] ^= 1
			require.NoError(t, copied.WriteFile(path, content))
			return copied
		},
		"do not have the hash in the tiles": func(*mockCluster) objectstore.Store {
			other := newMockCluster(10)
			other.random = rand.New(rand.NewPCG(3, 4))
			other.addTransfers(757)
			return other.writeBackup(t)
		},
	} {
		old := newMockCluster(10)
		old.addTransfers(757)
		secondStore := damage(old)
		options := old.newRestoreOptions(t, old.writeBackup(t))
		if options.Topology = topology; secondStore == nil {
			secondStore = options.Store
		}
		_, err := runParallelRestore(t, options, options.Store, secondStore)
		require.ErrorContains(t, err, expectedMessage)
		require.NoDirExists(t, string(options.Layout))
		_, err = options.Store.ReadFile("restored")
		require.ErrorIs(t, err, os.ErrNotExist)

		options.IsParallel, options.IsSealedOnly = true, true
		_, err = runRestore(t.Context(), options)
		require.ErrorContains(t, err, "differ from those of the unfinished restore")
	}
}
