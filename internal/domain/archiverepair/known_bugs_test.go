//go:build knownbugs

package archiverepair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// cancelWithoutCopy writes only the request row of a cancellation, as storage format 1 does.
func (f *fixture) cancelWithoutCopy(requestKey string) {
	f.runTask(func(client placement.Client) {
		transactions, key := f.gateway.Transactions, keyspace.AppendRequestKey(nil, evidence.ComputeRequestDigest("test", requestKey))
		timestamp, err := eventloop.Await(client.Task, func(done func(uint64, error)) { transactions.GetTimestamp(client.Deadline, done) })
		require.NoError(f.t, err)
		_, err = eventloop.Await(client.Task, func(done func(mvcc.Status, error)) {
			transactions.ExecuteOperation(protocol.KindWrite, key, mvcc.AppendCancelRequest(nil, key, timestamp, 0), client.Deadline, func(status mvcc.Status, _ []byte, err error) {
				done(status, err)
			})
		})
		require.NoError(f.t, err)
	})
	require.Equal(f.t, kaldenv1.Outcome_CANCELLED, f.postTransfer(requestKey).Outcome)
}

func TestKnownBugLostCancellationOfTheFirstReleaseIsNotRestored(t *testing.T) {
	knownbug.ExpectFailure(t, "a cancellation of storage format 1 has no copy in the evidence table", `the cancelled key has paid`, func(t *testing.T) {
		f := startFixture(t, func(f *fixture) { f.cancelWithoutCopy("old") })
		f.startRepair(f.gateway, false)
		f.World.RunFor(10 * time.Second)
		require.True(t, f.readStatus().IsComplete)
		require.NotEqual(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("old").Outcome, "the cancelled key has paid")
	})
}

func TestKnownBugGatewayUpgradedFirstRepairsAnIntactCluster(t *testing.T) {
	knownbug.ExpectFailure(t, "a placement leader of b2df62df does not report the first cluster version", `the gateway posts nothing`, func(t *testing.T) {
		f := startFixture(t, func(*fixture) {})
		// That is the list of such a leader, whichever release has created the cluster.
		f.isEvidenceHeld, f.processes = true, newProcessList(newNode(), newNode(), newNode())
		f.startRepair(f.gateway, false)
		require.Equal(t, kaldenv1.Outcome_COMMITTED, f.postTransfer("new").Outcome, "the gateway posts nothing")
	})
}
