package cosigning_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	formatsnote "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/witness"
	"github.com/kalden/kalden/internal/operations/cosigning"
)

// mockCluster signs an empty tree with a later timestamp at each call.
type mockCluster struct {
	kaldenv1.CosigningClient
	timestamp uint64
	report    *kaldenv1.ReportCosigningRequest
}

func (c *mockCluster) GetCheckpointToCosign(context.Context, *kaldenv1.GetCheckpointToCosignRequest, ...grpc.CallOption) (*kaldenv1.SignedCheckpoint, error) {
	c.timestamp++
	signer := evidence.CertifyKey(evidence.DeriveKey("root"), evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints")
	return &kaldenv1.SignedCheckpoint{Checkpoint: string(signer.SignCheckpoint(0, evidence.ComputeRoot(nil), c.timestamp))}, nil
}

func (c *mockCluster) ReportCosigning(_ context.Context, request *kaldenv1.ReportCosigningRequest, _ ...grpc.CallOption) (*kaldenv1.ReportCosigningResponse, error) {
	c.report = request
	return &kaldenv1.ReportCosigningResponse{}, nil
}

// startWitness returns the policy line of a witness that cosigns whenever shouldCosign returns true.
func startWitness(t *testing.T, name string, shouldCosign func() bool) string {
	privateKey, key, err := note.GenerateKey(rand.Reader, name)
	require.NoError(t, err)
	signer, err := formatsnote.NewSignerForCosignatureV1(privateKey)
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if !shouldCosign() {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		text := strings.Split(string(body), "\n\n")[1] + "\n"
		signed, err := note.Sign(&note.Note{Text: text}, signer)
		assert.NoError(t, err)
		_, _ = response.Write(signed[len(text)+1:])
	}))
	t.Cleanup(server.Close)
	return fmt.Sprintf("witness %s %s %s\n", name, key, server.URL)
}

func TestRoundWaitsOnlyForWitnessesThatTheQuorumNeeds(t *testing.T) {
	var isFailing atomic.Bool
	var silentCallCount atomic.Int64
	policy, err := witness.ParsePolicy(
		startWitness(t, "silent", func() bool { silentCallCount.Add(1); <-t.Context().Done(); return false }) +
			startWitness(t, "slow", func() bool { time.Sleep(50 * time.Millisecond); return !isFailing.Load() }) +
			startWitness(t, "fast", func() bool { return !isFailing.Load() }) +
			"group majority 2 silent slow fast\nquorum majority")
	require.NoError(t, err)
	cluster := &mockCluster{}
	submitter, err := cosigning.NewSubmitter(cosigning.Options{
		Service: cluster, Policy: policy, RootKey: evidence.GetPublicKey(evidence.DeriveKey("root")), Interval: time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	for _, shouldFail := range []bool{false, true, false} {
		isFailing.Store(shouldFail)
		require.NoError(t, submitter.RunRound(t.Context()))
		_, err := policy.CheckQuorum([]byte(cluster.report.Checkpoint))
		require.Equal(t, shouldFail, err != nil)
		require.Equal(t, policy.ComputeDigest(), cluster.report.PolicyDigest)
		require.Equal(t, shouldFail, cluster.report.Checkpoint == "")
		require.Equal(t, shouldFail, strings.Contains(cluster.report.Witnesses[2].Error, "status 503"))
		require.Empty(t, cluster.report.Witnesses[0].Error, "the round has waited for the timeout of the silent witness")
	}
	require.EqualValues(t, 3, cluster.report.Witnesses[1].Timestamp)
	require.EqualValues(t, 1, silentCallCount.Load())
}
