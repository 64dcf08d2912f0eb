package simulation

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// The files of a fixture. testdata/README.md describes them.
const (
	fixtureStoresFile   = "stores.zip.zst"
	fixtureExportPath   = "export"
	fixtureKeyFile      = "evidence-root.pub"
	fixtureExpectedFile = "expected.json"
)

const fixtureAccountCount = 12

// fixtureExpectations is what the cluster had told its clients when it lost power.
type fixtureExpectations struct {
	TreeSize uint64 `json:"export_tree_size"`
	// Results has one element per request of buildFixtureTransfer, which is nil if it had no answer.
	Results []*kaldenv1.TransferResult `json:"results"`
}

func formatFixtureAccountID(index int) string { return fmt.Sprint("account-", index) }

// buildFixtureOpening alternates between two currencies. The first account of each may go negative.
func buildFixtureOpening(index int) *kaldenv1.OpenAccountRequest {
	return &kaldenv1.OpenAccountRequest{Id: formatFixtureAccountID(index), Currency: []string{"EUR", "USD"}[index%2], AllowNegative: index < 2}
}

// buildFixtureTransfer must not change, because the fixtures hold the fingerprints of its requests.
func buildFixtureTransfer(index int) *kaldenv1.TransferRequest {
	buildPosting := func(offset int) *kaldenv1.Posting {
		credited := 2 + (index+offset)%(fixtureAccountCount-2)
		return &kaldenv1.Posting{
			DebitAccountId: formatFixtureAccountID(credited % 2), CreditAccountId: formatFixtureAccountID(credited),
			Amount: int64(100 + index), Currency: buildFixtureOpening(credited).Currency,
		}
	}
	posting := buildPosting(0)
	request := &kaldenv1.TransferRequest{RequestKey: fmt.Sprint("key-", index), Postings: []*kaldenv1.Posting{posting}}
	switch index % 20 {
	case 3:
		request.ValueDate, request.Reference = "2027-01-31", "Zoë 支払"
	case 7:
		request.Postings = append(request.Postings, buildPosting(1), buildPosting(2))
	case 11:
		posting.DebitAccountId, posting.CreditAccountId, posting.Amount = posting.CreditAccountId, posting.DebitAccountId, 1<<50
	}
	return request
}

// newFixtureRun returns a cluster whose nodes have not read their disks yet.
func newFixtureRun(t *testing.T, seed uint64) *run {
	return newFixtureRunWith(t, seed, ClusterOptions{NodeCount: 3})
}

// newAgedFixtureRun is newFixtureRun for the fixtures from storage format 4 on, which have six voters and archived periods.
func newAgedFixtureRun(t *testing.T, seed uint64) *run {
	return newFixtureRunWith(t, seed, ClusterOptions{
		NodeCount: quorum.MaxVoterCount, Placement: placement.Settings{HotVoterCount: quorum.MaxVoterCount},
		Archive: archive.Settings{PeriodDuration: 2 * time.Second, PurgeDelay: 200 * time.Millisecond},
	})
}

func newFixtureRunWith(t *testing.T, seed uint64, options ClusterOptions) *run {
	options.MemoryBytes, options.Bootstrap.RangesPerTable = 2<<20, 2
	r, err := newRun(simworld.New(seed), Scenario{Cluster: options, Latency: 300 * time.Microsecond, PreserveOrder: true}, nil)
	require.NoError(t, err)
	closeAfterTest(t, r)
	return r
}

func startFixtureCall(target *Gateway, request proto.Message, done responseCallback) {
	target.Process.Post(func() { startCall(target, callers[0], request, target.Process.Now()+stageTimeout, done) })
}

// callGateway runs the world until the first gateway has answered request.
func callGateway[Response proto.Message](t *testing.T, r *run, request proto.Message) (response Response) {
	t.Helper()
	require.NoError(t, r.waitForCallback(fmt.Sprintf("%T{%v}", request, request), func(done func(error)) {
		startFixtureCall(r.Gateways[0], request, func(answer proto.Message, err error) {
			response, _ = answer.(Response)
			done(err)
		})
	}))
	return response
}

// exportLog extends the export in directory to everything acknowledged, and returns its leaves.
func exportLog(t *testing.T, r *run, directory string) (leaves [][]byte) {
	checkpoint := callGateway[*kaldenv1.SignedCheckpoint](t, r, &kaldenv1.GetCheckpointRequest{Wait: true})
	for uint64(len(leaves)) < checkpoint.TreeSize {
		request := &kaldenv1.ListSealedRecordsRequest{StartIndex: uint64(len(leaves)), PageSize: evidence.BundleSize}
		for _, record := range callGateway[*kaldenv1.ListSealedRecordsResponse](t, r, request).Records {
			leaves = append(leaves, record.Leaf)
		}
	}
	_, err := tiles.Directory(directory).Export(t.Context(), tiles.ExportOptions{
		RootKey: evidence.GetPublicKey(r.RootKey), SignedCheckpoint: []byte(checkpoint.Checkpoint),
		FetchLeaves: func(_ context.Context, startIndex uint64, count int) ([][]byte, error) {
			return leaves[startIndex:][:count], nil
		},
	})
	require.NoError(t, err)
	return leaves
}

// loadFixtureStores replaces the disks of the nodes with those in the archive.
func loadFixtureStores(t *testing.T, r *run, archivePath string) {
	compressed, err := os.ReadFile(archivePath)
	require.NoError(t, err)
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	uncompressed, err := decoder.DecodeAll(compressed, nil)
	require.NoError(t, err)
	stores, err := zip.NewReader(bytes.NewReader(uncompressed), int64(len(uncompressed)))
	require.NoError(t, err)
	for _, n := range r.Nodes {
		n.disk = newDisk()
		files, err := fs.Sub(stores, n.Name)
		require.NoError(t, err)
		require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
			require.NoError(t, err)
			if entry.IsDir() {
				return n.disk.files.MkdirAll(path.Join(dataDirectory, name), 0o750)
			}
			content, err := fs.ReadFile(files, name)
			require.NoError(t, err)
			return faults.WriteFile(n.disk.files, path.Join(dataDirectory, name), content)
		}))
	}
}

func TestStorageFormat1(t *testing.T) { checkFixture(t, newFixtureRun(t, 2), "testdata/format-1") }

func TestStorageFormat2(t *testing.T) { checkFixture(t, newFixtureRun(t, 2), "testdata/format-2") }

func TestStorageFormat3(t *testing.T) { checkFixture(t, newFixtureRun(t, 2), "testdata/format-3") }

func TestStorageFormat4(t *testing.T) { checkFixture(t, newAgedFixtureRun(t, 2), "testdata/format-4") }

func checkFixture(t *testing.T, r *run, directory string) {
	loadFixtureStores(t, r, filepath.Join(directory, fixtureStoresFile))
	checkFixtureCluster(t, r, directory)
}

// checkFixtureCluster takes a cluster on the fixture's disks. It must have every outcome that it had
// acknowledged, resolve its locks, and extend the fixture's export.
func checkFixtureCluster(t *testing.T, r *run, directory string) {
	var expected fixtureExpectations
	content, err := os.ReadFile(filepath.Join(directory, fixtureExpectedFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &expected))
	options := verifier.Options{}
	options.RootKey, err = evidence.ReadPublicKey(filepath.Join(directory, fixtureKeyFile))
	require.NoError(t, err)
	exportDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(exportDirectory, os.DirFS(filepath.Join(directory, fixtureExportPath))))
	report, err := verifier.VerifyExport(t.Context(), exportDirectory, options)
	require.NoError(t, err)
	require.Equal(t, expected.TreeSize, report.TreeSize)
	options.EarlierCheckpoint, err = os.ReadFile(filepath.Join(exportDirectory, tiles.CheckpointPath))
	require.NoError(t, err)

	r.AddGateway()
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	balances, committedCount := repeatFixtureTransfers(t, r, expected.Results)

	exportLog(t, r, exportDirectory)
	for index := range fixtureAccountCount {
		options.StatementAccountID = formatFixtureAccountID(index)
		report, err := verifier.VerifyExport(t.Context(), exportDirectory, options)
		require.NoError(t, err)
		require.Equal(t, committedCount, report.TransferCount)
		require.Equal(t, balances[options.StatementAccountID], requireStoredStatement(t, r, index, report.Statement.Entries))
	}
	require.NoError(t, r.waitForRepair())
	require.NoError(t, r.failure)
	for index, n := range r.Nodes {
		require.Equal(t, protocol.StoreID(index+1), n.Store, "%s discarded its store", n.Name)
	}
}

// repeatFixtureTransfers posts every request again, and returns the balances that their outcomes imply.
func repeatFixtureTransfers(t *testing.T, r *run, results []*kaldenv1.TransferResult) (balances map[string]int64, committedCount uint64) {
	balances = map[string]int64{}
	for index, expected := range results {
		request := buildFixtureTransfer(index)
		result := callGateway[*kaldenv1.TransferResult](t, r, request)
		if expected == nil {
			require.Contains(t, []kaldenv1.Outcome{kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_REFUSED}, result.Outcome)
		} else {
			expected.Message, expected.Replayed = result.Message, true
			// The fixture predates these fields.
			expected.Identity, expected.IsFinal = callers[0], true
			if expected.Outcome == kaldenv1.Outcome_COMMITTED {
				expected.CommitTime = ledger.FormatTimestamp(expected.CommitTimestamp)
			}
			require.True(t, proto.Equal(expected, result), "expected %v, got %v", expected, result)
		}
		if result.Outcome != kaldenv1.Outcome_COMMITTED {
			continue
		}
		committedCount++
		for _, posting := range request.Postings {
			balances[posting.DebitAccountId] -= posting.Amount
			balances[posting.CreditAccountId] += posting.Amount
		}
	}
	return balances, committedCount
}

// requireStoredStatement compares an account's rows with its entries in the log, and returns its balance.
func requireStoredStatement(t *testing.T, r *run, accountIndex int, expected []verifier.StatementEntry) int64 {
	opening := buildFixtureOpening(accountIndex)
	entries := callGateway[*kaldenv1.ListEntriesResponse](t, r, &kaldenv1.ListEntriesRequest{Id: opening.Id, PageSize: 1000}).Entries
	require.Len(t, entries, len(expected))
	for index, entry := range expected {
		require.True(t, proto.Equal(entries[index], &kaldenv1.Entry{
			SequenceNumber: uint64(index + 1), TransferId: entry.TransferID, CommitTimestamp: entry.CommitTimestamp, Amount: entry.Amount, Balance: entry.Balance,
			CommitTime: ledger.FormatTimestamp(entry.CommitTimestamp), Reference: entry.Reference, ValueDate: entry.ValueDate,
			CounterpartyAccountIds: entries[index].CounterpartyAccountIds,
		}), "expected %+v, got %v", entry, entries[index])
		require.NotEmpty(t, entries[index].CounterpartyAccountIds)
	}
	account := callGateway[*kaldenv1.Account](t, r, &kaldenv1.GetAccountRequest{Id: opening.Id})
	require.Equal(t, opening.Currency, account.Currency)
	require.Equal(t, opening.AllowNegative, account.AllowNegative)
	return account.Balance
}

// No simulated process checks in, like a node that dies before its first check-in.
func TestNewAndRestoredClustersStartAtTheLatestVersion(t *testing.T) {
	requireLatestVersion := func(r *run) {
		require.NoError(t, runTask(r, stageTimeout, func(_ *Gateway, admin placement.Client) error {
			list, err := admin.ListProcesses()
			assert.Equal(t, versions.Latest, list.Version)
			return err
		}))
	}
	r := newFixtureRun(t, 1)
	r.AddGateway()
	requireLatestVersion(r)
	r.injector.StartBackup()
	r.runFinalLoad(6 * time.Second)
	r.injector.Backup.IsSupervised = false
	restored, err := r.runRestores()
	require.NoError(t, err)
	restored[0].AddGateway()
	requireLatestVersion(restored[0].run)
	require.NoError(t, restored[0].Close())
}
