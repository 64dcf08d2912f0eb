package restore_test

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/restore"
)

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
	c := backuptest.NewAttestingCluster(t)
	writer := c.StartWriter(t)
	var earlier backuptest.JSONObject
	for index := range 258 {
		if index == 257 {
			backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) { earlier = fields })
		}
		c.AddCancellation(fmt.Sprint(index))
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	c.RequireAttested(t)
	for description, change := range map[string]func(objectstore.Store, backuptest.JSONObject){
		"segments":      func(_ objectstore.Store, fields backuptest.JSONObject) { delete(fields, "segments") },
		"previous list": func(_ objectstore.Store, fields backuptest.JSONObject) { delete(fields, "previous") },
		"attestation":   func(_ objectstore.Store, fields backuptest.JSONObject) { delete(fields, "attestation") },
		"format": func(_ objectstore.Store, fields backuptest.JSONObject) {
			delete(fields, "attestation")
			fields["format"] = 1
		},
		"earlier attestation": func(_ objectstore.Store, fields backuptest.JSONObject) {
			for _, name := range []string{"segments", "intervals", "attestation"} {
				fields[name] = earlier[name]
			}
		},
		"unfinished scan": func(_ objectstore.Store, fields backuptest.JSONObject) {
			signed, err := base64.StdEncoding.DecodeString(fields["attestation"].(string))
			require.NoError(t, err)
			scan := &kaldenv1.ScanUncommittedRequestsRequest{MinTimestamp: c.Timestamp + 1, MaxTimestamp: c.Timestamp + 1, Attestation: signed}
			fields["attestation"], err = c.Attester.AttestRequests(scan, &kaldenv1.ScanUncommittedRequestsResponse{NextPageToken: []byte("next")}, tlog.Hash{})
			require.NoError(t, err)
			require.NotEmpty(t, fields["attestation"])
		},
		// A range recovery would skip that segment.
		"interval": func(_ objectstore.Store, fields backuptest.JSONObject) {
			fields["intervals"].([]any)[1].(backuptest.JSONObject)["max"] = "1"
		},
		"content of a segment": func(forged objectstore.Store, fields backuptest.JSONObject) {
			segments := fields["segments"].([]any)
			segments[0] = forgeObject(t, forged, segments[0], func([]byte) []byte { return nil })
		},
		"segment of the previous list": func(forged objectstore.Store, fields backuptest.JSONObject) {
			fields["previous"] = forgeObject(t, forged, fields["previous"], func(content []byte) []byte {
				return regexp.MustCompile(`\["\w+",`).ReplaceAll(content, []byte("["))
			})
		},
	} {
		forged := backuptest.ForgeManifest(t, c.Store, change)
		backuptest.RequireUnattested(t, c, forged, description)
		options := c.NewVerifyOptions(forged)
		options.AllowsUnattested = true
		report, err := restore.Verify(t.Context(), options, t.TempDir())
		require.NoError(t, err, description)
		require.False(t, report.IsAttested, description)
	}
}

func TestChangedUnsealedOutcomesAreNoticed(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.StartWriter(t)
	stalled := &undecidedCluster{StalledCluster: backuptest.StalledCluster{Cluster: c.Cluster, SignedCheckpoint: c.SignCheckpoint()}}
	c.Service = stalled
	for index := range 60 {
		stalled.addImported(byte(index), 0, index < 2)
	}
	writer := c.StartWriter(t)
	_, err := writer.RunOnce(t.Context(), 0)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	require.EqualValues(t, 2, c.RequireAttested(t).TransferCount)

	changeLeaves := func(change func([][]byte) [][]byte) func(objectstore.Store, backuptest.JSONObject) {
		return func(forged objectstore.Store, fields backuptest.JSONObject) {
			segments := fields["unsealed"].(backuptest.JSONObject)["segments"].([]any)
			segments[0] = forgeObject(t, forged, segments[0], func(content []byte) []byte {
				var segment kaldenv1.ScanUnsealedResponse
				require.NoError(t, proto.Unmarshal(content, &segment))
				segment.Leaves = change(segment.Leaves)
				content, _ = proto.Marshal(&segment)
				return content
			})
		}
	}
	for description, change := range map[string]func(objectstore.Store, backuptest.JSONObject){
		"all": func(_ objectstore.Store, fields backuptest.JSONObject) { delete(fields, "unsealed") },
		"undecided": func(_ objectstore.Store, fields backuptest.JSONObject) {
			delete(fields["unsealed"].(backuptest.JSONObject), "undecided_timestamps")
		},
		"record": changeLeaves(func(leaves [][]byte) [][]byte { return leaves[1:] }),
		"order": changeLeaves(func(leaves [][]byte) [][]byte {
			return [][]byte{slices.Concat(leaves[1][:8], leaves[0][8:]), slices.Concat(leaves[0][:8], leaves[1][8:])}
		}),
	} {
		backuptest.RequireUnattested(t, c, backuptest.ForgeManifest(t, c.Store, change), description)
	}

	c.Service = c.Cluster
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 60, c.RequireAttested(t).TransferCount)
}

func TestKeyOfTheReleasedCheckpointRequiresAnAttestation(t *testing.T) {
	c := backuptest.NewCluster(3)
	options := c.NewVerifyOptions(c.WriteBackup(t))
	_, err := restore.Verify(t.Context(), options, t.TempDir())
	require.NoError(t, err)
	options.ReleasedCheckpoint = backuptest.NewAttestingCluster(t).CheckpointSigner.SignCheckpoint(c.Tree.Size, c.Tree.ComputeRoot(nil), c.Timestamp)
	_, err = restore.Verify(t.Context(), options, t.TempDir())
	require.ErrorContains(t, err, "--allow-unattested")
}

func TestRemovedListOfUnsealedOutcomesIsNoticed(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	stalled := &backuptest.StalledCluster{Cluster: c.Cluster, SignedCheckpoint: c.SignCheckpoint()}
	c.Service = stalled
	writer := c.StartWriter(t)
	for range 257 {
		c.AddTransfers(1)
		c.Timestamp, stalled.UnsealedLeaves = c.Timestamp+uint64(3*time.Second), c.Leaves[len(c.Leaves)-1:]
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	require.EqualValues(t, 257, c.RequireAttested(t).TransferCount)
	backuptest.RequireUnattested(t, c, backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		delete(fields["unsealed"].(backuptest.JSONObject), "previous")
	}), "list")
}
