package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

// attestingCluster adds attestations to the service of a mockCluster, and divides its scans of requests into pages.
type attestingCluster struct {
	*mockCluster
	// service is mockCluster, or a stalled variant of it.
	service  kaldenv1.BackupClient
	attester attestation.Attester
	store    objectstore.Store
	// failingPageToken makes the next request for that page fail.
	failingPageToken string
	hasRevokedKey    bool
}

const attestedPageSize = 5000

func newAttestingCluster(t *testing.T) *attestingCluster {
	c := newMockCluster(3)
	c.checkpointSigner = evidence.CertifyKey(c.rootKey, evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	return &attestingCluster{service: c, mockCluster: c, attester: attestation.Attester{Signer: c.checkpointSigner}, store: newStore(t)}
}

func (c *attestingCluster) PrepareBackup(ctx context.Context, request *kaldenv1.PrepareBackupRequest, _ ...grpc.CallOption) (*kaldenv1.PrepareBackupResponse, error) {
	prepared, err := c.service.PrepareBackup(ctx, request)
	checkpoint, _ := evidence.OpenCheckpoint([]byte(prepared.Checkpoint.Checkpoint), evidence.GetPublicKey(c.rootKey))
	prepared.CanAttest, c.attester.SealedTimestamp, c.attester.MinUnsealedTimestamp = !c.hasRevokedKey, checkpoint.Timestamp, prepared.MinUnsealedTimestamp
	return prepared, err
}

func (c *attestingCluster) ScanUncommittedRequests(
	ctx context.Context, scan *kaldenv1.ScanUncommittedRequestsRequest, _ ...grpc.CallOption,
) (*kaldenv1.ScanUncommittedRequestsResponse, error) {
	if c.failingPageToken != "" && c.failingPageToken == string(scan.PageToken) {
		c.failingPageToken = ""
		return nil, errInjected
	}
	page, err := c.mockCluster.ScanUncommittedRequests(ctx, scan)
	offset, _ := strconv.Atoi(string(scan.PageToken))
	if page.Requests = page.Requests[offset:]; len(page.Requests) > attestedPageSize {
		page.Requests, page.NextPageToken = page.Requests[:attestedPageSize], fmt.Append(nil, offset+attestedPageSize)
	}
	if checkpoint, openErr := evidence.OpenCheckpoint([]byte(scan.Checkpoint), evidence.GetPublicKey(c.rootKey)); openErr == nil {
		page.Attestation, err = c.attester.AttestRequests(scan, page, checkpoint.RootHash)
	}
	return page, err
}

func (c *attestingCluster) ScanUnsealed(ctx context.Context, scan *kaldenv1.ScanUnsealedRequest, _ ...grpc.CallOption) (page *kaldenv1.ScanUnsealedResponse, err error) {
	if page = new(kaldenv1.ScanUnsealedResponse); !scan.DiscardsOutcomes {
		page, _ = c.service.ScanUnsealed(ctx, scan)
	}
	page.Attestation, err = c.attester.AttestUnsealed(scan, page)
	return page, err
}

func (c *attestingCluster) startWriter(t *testing.T) *backup.Writer {
	writer := c.newWriter(c.store)
	writer.Service = c
	for range 2 {
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{ShouldAttach: true})
		require.NoError(t, err)
	}
	return writer
}

func (c *attestingCluster) requireAttested(t *testing.T) *backup.Report {
	t.Helper()
	report, err := backup.Verify(t.Context(), c.newVerifyOptions(c.store), t.TempDir())
	require.NoError(t, err)
	require.True(t, report.IsAttested)
	require.Len(t, c.requests, int(report.CancellationCount))
	return report
}

// requireRefused requires that every reader of store refuses it.
func (c *attestingCluster) requireRefused(t *testing.T, store objectstore.Store, description string) {
	t.Helper()
	options := c.newRestoreOptions(t, store)
	_, err := backup.Verify(t.Context(), options.VerifyOptions, t.TempDir())
	require.ErrorContains(t, err, "--allow-unattested", description)
	for _, options.IsParallel = range []bool{false, true} {
		options.IsMoved = true
		_, err = runRestore(t.Context(), options)
		require.ErrorContains(t, err, "--allow-unattested", description)
	}
	supply, err := backup.OpenSupply(t.Context(), store, options.RootKey, false)
	if err == nil {
		err = supply.VisitOutcomes(t.Context(), 1, func([][]byte, []*kaldenv1.UncommittedRequest) error { return nil })
	}
	require.ErrorContains(t, err, "--allow-unattested", description)
}

type jsonObject = map[string]any

// forgeManifest returns a copy of store whose manifest has been changed, with a matching hash.
func forgeManifest(t *testing.T, store objectstore.Store, change func(forged objectstore.Store, fields jsonObject)) objectstore.Store {
	forged := copyBackup(t, store)
	content, err := forged.ReadFile("manifest")
	require.NoError(t, err)
	var fields jsonObject
	decoder := json.NewDecoder(bytes.NewReader(content[bytes.IndexByte(content, '\n'):]))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&fields))
	change(forged, fields)
	content, err = json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, forged.WriteFile("manifest", fmt.Appendf(nil, "%x\n%s", sha256.Sum256(content), content)))
	return forged
}

// forgeObject stores the changed content of an object, and returns its hash.
func forgeObject(t *testing.T, store objectstore.Store, hash any, change func([]byte) []byte) string {
	content, err := store.ReadFile(fmt.Sprintf("requests/%.2s/%[1]s", hash))
	require.NoError(t, err)
	content = change(content)
	newHash := fmt.Sprintf("%x", sha256.Sum256(content))
	require.NoError(t, store.WriteFile(fmt.Sprintf("requests/%.2s/%[1]s", newHash), content))
	return newHash
}

func TestRemovedCancellationIsNoticed(t *testing.T) {
	c := newAttestingCluster(t)
	writer := c.startWriter(t)
	var earlier jsonObject
	for index := range 258 {
		if index == 257 {
			forgeManifest(t, c.store, func(_ objectstore.Store, fields jsonObject) { earlier = fields })
		}
		c.addCancellation(fmt.Sprint(index))
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	c.requireAttested(t)
	for description, change := range map[string]func(objectstore.Store, jsonObject){
		"segments":      func(_ objectstore.Store, fields jsonObject) { delete(fields, "segments") },
		"previous list": func(_ objectstore.Store, fields jsonObject) { delete(fields, "previous") },
		"attestation":   func(_ objectstore.Store, fields jsonObject) { delete(fields, "attestation") },
		"format":        func(_ objectstore.Store, fields jsonObject) { delete(fields, "attestation"); fields["format"] = 1 },
		"earlier attestation": func(_ objectstore.Store, fields jsonObject) {
			for _, name := range []string{"segments", "intervals", "attestation"} {
				fields[name] = earlier[name]
			}
		},
		"unfinished scan": func(_ objectstore.Store, fields jsonObject) {
			signed, err := base64.StdEncoding.DecodeString(fields["attestation"].(string))
			require.NoError(t, err)
			scan := &kaldenv1.ScanUncommittedRequestsRequest{MinTimestamp: c.timestamp + 1, MaxTimestamp: c.timestamp + 1, Attestation: signed}
			fields["attestation"], err = c.attester.AttestRequests(scan, &kaldenv1.ScanUncommittedRequestsResponse{NextPageToken: []byte("next")}, tlog.Hash{})
			require.NoError(t, err)
			require.NotEmpty(t, fields["attestation"])
		},
		// A range recovery would skip that segment.
		"interval": func(_ objectstore.Store, fields jsonObject) { fields["intervals"].([]any)[1].(jsonObject)["max"] = "1" },
		"content of a segment": func(forged objectstore.Store, fields jsonObject) {
			segments := fields["segments"].([]any)
			segments[0] = forgeObject(t, forged, segments[0], func([]byte) []byte { return nil })
		},
		"segment of the previous list": func(forged objectstore.Store, fields jsonObject) {
			fields["previous"] = forgeObject(t, forged, fields["previous"], func(content []byte) []byte {
				return regexp.MustCompile(`\["\w+",`).ReplaceAll(content, []byte("["))
			})
		},
	} {
		forged := forgeManifest(t, c.store, change)
		c.requireRefused(t, forged, description)
		options := c.newVerifyOptions(forged)
		options.AllowsUnattested = true
		report, err := backup.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, description)
		require.False(t, report.IsAttested, description)
	}
}

func TestChangedUnsealedOutcomesAreNoticed(t *testing.T) {
	c := newAttestingCluster(t)
	c.startWriter(t)
	stalled := &undecidedCluster{stalledCluster: stalledCluster{mockCluster: c.mockCluster, signedCheckpoint: c.signCheckpoint()}}
	c.service = stalled
	for index := range 60 {
		stalled.addImported(byte(index), 0, index < 2)
	}
	writer := c.startWriter(t)
	_, err := writer.RunOnce(t.Context(), 0)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	require.EqualValues(t, 2, c.requireAttested(t).TransferCount)

	changeLeaves := func(change func([][]byte) [][]byte) func(objectstore.Store, jsonObject) {
		return func(forged objectstore.Store, fields jsonObject) {
			segments := fields["unsealed"].(jsonObject)["segments"].([]any)
			segments[0] = forgeObject(t, forged, segments[0], func(content []byte) []byte {
				var segment kaldenv1.ScanUnsealedResponse
				require.NoError(t, proto.Unmarshal(content, &segment))
				segment.Leaves = change(segment.Leaves)
				content, _ = proto.Marshal(&segment)
				return content
			})
		}
	}
	for description, change := range map[string]func(objectstore.Store, jsonObject){
		"all": func(_ objectstore.Store, fields jsonObject) { delete(fields, "unsealed") },
		"undecided": func(_ objectstore.Store, fields jsonObject) {
			delete(fields["unsealed"].(jsonObject), "undecided_timestamps")
		},
		"record": changeLeaves(func(leaves [][]byte) [][]byte { return leaves[1:] }),
		"order": changeLeaves(func(leaves [][]byte) [][]byte {
			return [][]byte{slices.Concat(leaves[1][:8], leaves[0][8:]), slices.Concat(leaves[0][:8], leaves[1][8:])}
		}),
	} {
		c.requireRefused(t, forgeManifest(t, c.store, change), description)
	}

	c.service = c.mockCluster
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 60, c.requireAttested(t).TransferCount)
}

func TestAttestationOfAForkOrOfARevokedKeyIsRefused(t *testing.T) {
	c, fork := newAttestingCluster(t), newAttestingCluster(t)
	c.addCancellation("cancelled")
	fork.addTransfers(1)
	c.timestamp = fork.timestamp
	c.startWriter(t)
	fork.startWriter(t)
	manifest, err := fork.store.ReadFile("manifest")
	require.NoError(t, err)
	forged := copyBackup(t, c.store)
	require.NoError(t, forged.WriteFile("manifest", manifest))
	c.requireRefused(t, forged, "fork")

	// After a killed round, the export is ahead of the manifest.
	c.issueTimestamp()
	require.NoError(t, forged.WriteFile("checkpoint", c.signCheckpoint()))
	_, err = backup.Verify(t.Context(), c.newVerifyOptions(forged), t.TempDir())
	require.ErrorContains(t, err, "belongs to another log")

	c.attester.Signer = evidence.CertifyKey(c.rootKey, evidence.DeriveKey("stolen"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	c.commitRecord(evidence.RevokeKey(c.rootKey, c.attester.Signer.GetCertificate()).AppendStored(nil, c.issueTimestamp(), "admin"))
	c.startWriter(t)
	options := c.newRestoreOptions(t, c.store)
	requireRefusal(t.Context(), t, options, "revoked key")
	options.Topology, _ = reserveTopology(t)
	_, err = runParallelRestore(t, options)
	require.ErrorContains(t, err, "revoked key")
}

func TestKeyOfTheReleasedCheckpointRequiresAnAttestation(t *testing.T) {
	c := newMockCluster(3)
	options := c.newVerifyOptions(c.writeBackup(t))
	_, err := backup.Verify(t.Context(), options, t.TempDir())
	require.NoError(t, err)
	options.ReleasedCheckpoint = newAttestingCluster(t).checkpointSigner.SignCheckpoint(c.tree.Size, c.tree.ComputeRoot(nil), c.timestamp)
	_, err = backup.Verify(t.Context(), options, t.TempDir())
	require.ErrorContains(t, err, "--allow-unattested")
}

func TestRemovedListOfUnsealedOutcomesIsNoticed(t *testing.T) {
	c := newAttestingCluster(t)
	stalled := &stalledCluster{mockCluster: c.mockCluster, signedCheckpoint: c.signCheckpoint()}
	c.service = stalled
	writer := c.startWriter(t)
	for range 257 {
		c.addTransfers(1)
		c.timestamp, stalled.unsealedLeaves = c.timestamp+uint64(3*time.Second), c.leaves[len(c.leaves)-1:]
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	require.EqualValues(t, 257, c.requireAttested(t).TransferCount)
	c.requireRefused(t, forgeManifest(t, c.store, func(_ objectstore.Store, fields jsonObject) { delete(fields["unsealed"].(jsonObject), "previous") }), "list")
}

func TestWriterAttestsTheBackupOfAnEarlierOneWithoutDelayingReleases(t *testing.T) {
	c := newAttestingCluster(t)
	for index := range attestation.SegmentRequestCount + attestedPageSize {
		c.addCancellation(fmt.Sprint(index))
	}
	c.attachBackup(t, c.store)
	c.requireRefused(t, c.store, "earlier writer")
	writer := c.startWriter(t)
	c.failingPageToken = "20000"
	for _, expectedErr := range []error{errInjected, nil} {
		_, err := writer.RunScanStep(t.Context())
		require.ErrorIs(t, err, expectedErr)
		c.addCancellation(fmt.Sprint("after ", err))
		c.runIdleRounds(t, writer, 1)
	}
	c.requireAttested(t)

	// A single run replaces a forged manifest.
	c.store = forgeManifest(t, c.store, func(_ objectstore.Store, fields jsonObject) { delete(fields, "segments") })
	writer = c.newWriter(c.store)
	writer.Service, writer.NeverAttaches = c, true
	_, err := writer.RunOnce(t.Context(), 0)
	require.NoError(t, err)
	c.requireAttested(t)
}

func TestWriterReportsAMissingAttestation(t *testing.T) {
	c := newAttestingCluster(t)
	writer := c.startWriter(t)
	c.hasRevokedKey = true
	c.addCancellation("stored")
	_, err := writer.RunOnce(t.Context(), 0)
	require.ErrorContains(t, err, "--allow-unattested")

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	writer.Logger = slog.New(logHook(func(record slog.Record) {
		if record.Level == slog.LevelError && strings.Contains(record.Message, "--allow-unattested") {
			cancel()
		}
	}))
	require.NoError(t, writer.Run(ctx, time.Millisecond, 1<<30))
	require.ErrorIs(t, ctx.Err(), context.Canceled)

	c.hasRevokedKey = false
	_, err = writer.RunOnce(t.Context(), 0)
	require.NoError(t, err)
	c.requireAttested(t)
}

func TestIdleAttestedBackupIsNotWrittenInEachRound(t *testing.T) {
	c := newAttestingCluster(t)
	writer := c.startWriter(t)
	c.runIdleRounds(t, writer, 20)
	require.Less(t, c.requireAttested(t).Timestamp, c.timestamp-uint64(time.Second))
}
