package simulation

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/faults"
)

var fixtureOutputDirectory = flag.String("fixture-output", "", "new directory for the output of TestCurrentStorageFormat; default: a temporary one")

// fixtureGenerator runs the workload of a fixture.
type fixtureGenerator struct {
	*run
	t        *testing.T
	expected fixtureExpectations
}

// startTransfers schedules count further transfers, interval apart.
func (g *fixtureGenerator) startTransfers(target *Gateway, count int, interval time.Duration) {
	for offset := range count {
		index := len(g.expected.Results)
		g.expected.Results = append(g.expected.Results, nil)
		g.World.After(time.Duration(offset)*interval, func() {
			startFixtureCall(target, buildFixtureTransfer(index), func(response proto.Message, err error) {
				require.NoError(g.t, err)
				g.expected.Results[index] = response.(*kaldenv1.TransferResult)
			})
		})
	}
}

// postTransfers stores records with batch signatures, records with their own, and a cancellation.
func (g *fixtureGenerator) postTransfers(batchedCount int) {
	g.startTransfers(g.Gateways[0], batchedCount, 0)
	g.startTransfers(g.Gateways[1], 4, 10*time.Millisecond)
	g.World.RunFor(100 * time.Millisecond)
	cancellation := &kaldenv1.CancelRequestRequest{RequestKey: buildFixtureTransfer(len(g.expected.Results)).RequestKey}
	g.expected.Results = append(g.expected.Results, callGateway[*kaldenv1.TransferResult](g.t, g.run, cancellation))
}

func (g *fixtureGenerator) runAdmin(body func(placement.Client) error) {
	require.NoError(g.t, g.waitForCallback("admin call", func(done func(error)) {
		g.runOperator(defaultCallTimeout, func(_ *Gateway, admin placement.Client) { done(body(admin)) })
	}))
}

// ageLedger adds two evidence tails, and posts until each hot range has archived and purged a period.
func (g *fixtureGenerator) ageLedger() {
	require.NoError(g.t, runTask(g.run, stageTimeout, func(target *Gateway, admin placement.Client) error { return target.SetTailCount(admin, 3) }))
	for range 3 {
		g.postTransfers(20)
		g.World.RunFor(3 * time.Second)
	}
	require.True(g.t, g.World.RunUntil(stageTimeout, g.isFirstPeriodPurged))
	g.visitReplicas(func(_ *Node, status protocol.RangeStatus) {
		if keyspace.GetTable(status.Descriptor.StartKey) == keyspace.TableAccount {
			require.Len(g.t, status.Descriptor.Replicas, len(g.Nodes))
		}
	})
}

// writeExport requires all signature schemes, and full as well as partial tiles.
func (g *fixtureGenerator) writeExport(directory string) {
	schemes := map[evidence.Scheme]bool{}
	leaves := exportLog(g.t, g.run, directory)
	for _, data := range leaves {
		leaf, err := evidence.ParseLeaf(data)
		require.NoError(g.t, err)
		schemes[leaf.Signed.Scheme] = true
	}
	require.Equal(g.t, map[evidence.Scheme]bool{evidence.SchemeRoot: true, evidence.SchemeEd25519: true, evidence.SchemeBatch: true}, schemes)
	require.Greater(g.t, len(leaves), evidence.BundleSize)
	g.expected.TreeSize = uint64(len(leaves))
}

// leaveOrphanLocks pauses the second gateway in every phase of a commit. The first one then
// writes enough for a flush, and returns with transfers of its own in flight.
func (g *fixtureGenerator) leaveOrphanLocks() {
	const inFlightCount, interval = 24, 300 * time.Microsecond
	waitForFirstResult := func(target *Gateway) {
		g.startTransfers(target, inFlightCount, interval)
		index := len(g.expected.Results) - inFlightCount
		require.True(g.t, g.World.RunUntil(stageTimeout, func() bool { return g.expected.Results[index] != nil }))
	}
	waitForFirstResult(g.Gateways[1])
	orphanEndIndex := len(g.expected.Results)
	g.Gateways[1].Process.SetPaused(true)
	g.Gateways = g.Gateways[:1]
	flushCount := g.Nodes[0].opened.Store.GetStatistics().FlushCount
	for g.Nodes[0].opened.Store.GetStatistics().FlushCount == flushCount {
		g.startTransfers(g.Gateways[0], 20, 0)
		g.World.RunFor(5 * time.Millisecond)
	}
	var outcomes []kaldenv1.Outcome
	for index := orphanEndIndex - inFlightCount; index < orphanEndIndex; index++ {
		lookup := &kaldenv1.GetRequestRequest{RequestKey: buildFixtureTransfer(index).RequestKey}
		outcomes = append(outcomes, callGateway[*kaldenv1.TransferResult](g.t, g.run, lookup).Outcome)
	}
	require.Subset(g.t, outcomes, []kaldenv1.Outcome{kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_PENDING})
	waitForFirstResult(g.Gateways[0])
	require.Positive(g.t, g.Nodes[0].opened.Store.GetStatistics().BufferedBytes, "the log must be ahead of the rows")
}

// archiveStores returns a ZIP archive of what the nodes have synced. It is compressed as a whole,
// because the replicas are nearly equal.
func (g *fixtureGenerator) archiveStores() []byte {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for _, n := range g.Nodes {
		files := n.disk.cloneSynced()
		require.NoError(g.t, faults.WalkFiles(files, dataDirectory, func(path string, isDirectory bool) error {
			name := n.Name + strings.TrimPrefix(path, dataDirectory)
			if isDirectory {
				_, err := archive.Create(name + "/")
				return err
			}
			data, err := faults.ReadFile(files, path)
			require.NoError(g.t, err)
			writer, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
			require.NoError(g.t, err)
			_, err = writer.Write(data)
			return err
		}))
	}
	require.NoError(g.t, archive.Close())
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	require.NoError(g.t, err)
	return encoder.EncodeAll(content.Bytes(), nil)
}

// TestCurrentStorageFormat generates a fixture with this commit, and checks it like the committed one.
func TestCurrentStorageFormat(t *testing.T) {
	directory := cmp.Or(*fixtureOutputDirectory, filepath.Join(t.TempDir(), "fixture"))
	require.NoError(t, os.Mkdir(directory, 0o750))
	g := &fixtureGenerator{run: newAgedFixtureRun(t, 1), t: t}
	g.AddGateway()
	g.AddGateway()
	require.NoError(t, g.WaitUntilReady(stageTimeout))
	for index := range fixtureAccountCount {
		callGateway[*kaldenv1.Account](t, g.run, buildFixtureOpening(index))
	}
	g.postTransfers(200)
	for _, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableEvidence} {
		g.runAdmin(func(admin placement.Client) error {
			found, err := admin.SendAdmin(protocol.AdminRequest{Action: protocol.ActionFindSizeSplitKey, Key: table.GetStartKey()})
			if err == nil {
				_, err = admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: found.SplitKey})
			}
			return err
		})
	}
	g.ageLedger()
	g.postTransfers(60)
	g.writeExport(filepath.Join(directory, fixtureExportPath))
	g.postTransfers(8)
	g.leaveOrphanLocks()

	expected, err := json.Marshal(g.expected)
	require.NoError(t, err)
	for name, content := range map[string][]byte{
		fixtureStoresFile:   g.archiveStores(),
		fixtureKeyFile:      evidence.EncodePublicKey(evidence.GetPublicKey(g.RootKey)),
		fixtureExpectedFile: expected,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	checkFixture(t, newAgedFixtureRun(t, 2), directory)
}
