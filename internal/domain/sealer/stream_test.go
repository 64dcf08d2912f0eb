package sealer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
	"github.com/kalden/kalden/internal/testing/logharness"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

// postBursts commits transferCount transfers, 100 at a time on each gateway. Every largeInterval-th has 17 KB.
func postBursts(h *logharness.Harness, transferCount, largeInterval int) {
	posting := &kaldenv1.Posting{DebitAccountId: strings.Repeat("a", 64), CreditAccountId: strings.Repeat("b", 64), Amount: 1, Currency: "EUR"}
	for _, id := range []string{posting.DebitAccountId, posting.CreditAccountId} {
		_, err := testcluster.RunCall(h.Gateways[0], ledger.NewOpenAccountCall("shop", &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true}))
		require.NoError(h.T, err)
	}
	committedCount := 0
	for index := range transferCount {
		request := &kaldenv1.TransferRequest{RequestKey: fmt.Sprint("burst-", h.RequestCount+index), Postings: []*kaldenv1.Posting{posting}}
		if index%largeInterval == 0 {
			request.Postings = slices.Repeat(request.Postings, 128)
		}
		gateway := h.Gateways[index%2]
		gateway.Process.Post(func() {
			ledger.Run(gateway.Ledger, ledger.NewTransferCall("shop", request), gateway.Process.Now()+testcluster.CallTimeout, func(result *kaldenv1.TransferResult, _ error) {
				if result.Outcome == kaldenv1.Outcome_COMMITTED {
					committedCount++
				}
			})
		})
		if index%200 == 199 || index == transferCount-1 {
			require.True(h.T, h.World.RunUntil(testcluster.CallTimeout, func() bool { return committedCount == index+1 }))
		}
	}
	h.RequestCount += transferCount
}

// readSingleRows returns the leaves of transferIDs by one point read each.
func readSingleRows(h *logharness.Harness, transferIDs []uint64) (leaves [][]byte) {
	for part := range slices.Chunk(transferIDs, 256) {
		rows, err := logharness.RunTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) ([]txn.Evidence, error) {
			return eventloop.Await(task, func(done func([]txn.Evidence, error)) {
				h.Gateways[0].Transactions.ReadEvidenceBatch(part, deadline, done)
			})
		})
		require.NoError(h.T, err)
		for _, row := range rows {
			leaves = append(leaves, evidence.AppendLeaf(nil, row.CommitTimestamp, row.Value))
		}
	}
	return leaves
}

// resultMeter counts the operations of Send and the bytes of their results.
type resultMeter struct {
	protocol.QueueingSender
	operationCount, byteCount int
}

type meteredOperation struct {
	protocol.Operation
	meter *resultMeter
}

func (m *resultMeter) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	m.operationCount++
	m.QueueingSender.Send(kind, deadline, meteredOperation{operation, m})
}

func (o meteredOperation) Complete(result []byte, err error) {
	o.meter.byteCount += len(result)
	o.Operation.Complete(result, err)
}

func TestReadLeavesEqualsPointReads(t *testing.T) {
	const tailCount, maxBytes = 3, 256 << 10
	h := logharness.New(t, 1, tailCount)
	gateway := h.Gateways[0]
	postBursts(h, 1000, 50)
	h.SplitTail(gateway)
	postBursts(h, 1000, 50)
	logOrder := h.VerifyLog(gateway)
	shuffled := slices.Clone(logOrder)
	gateway.Process.GetRandom().Shuffle(len(shuffled), func(first, second int) { shuffled[first], shuffled[second] = shuffled[second], shuffled[first] })
	for _, version := range []versions.Version{versions.BatchedLeafReads, versions.BatchedLeafReads - 1} {
		meter := &resultMeter{QueueingSender: gateway.Router}
		transactions := txn.NewClient(txn.Options{Loop: gateway.Process, Sender: meter, Oracle: gateway.Oracle, TailCount: tailCount, Version: versions.NewTracker(version)})
		readLeaves := func(query txn.LeafQuery) ([][]byte, error) {
			meter.operationCount, meter.byteCount = 0, 0
			return logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) ([][]byte, error) {
				return transactions.ReadLeaves(task, query, deadline)
			})
		}
		for _, transferIDs := range [][]uint64{logOrder, shuffled, {logOrder[1500], logOrder[7], logOrder[7]}} {
			expected := readSingleRows(h, transferIDs)
			leaves, err := readLeaves(txn.LeafQuery{TransferIDs: transferIDs})
			require.NoError(t, err)
			require.Equal(t, expected, leaves)
			if version == versions.BatchedLeafReads {
				require.LessOrEqual(t, meter.operationCount, 3*tailCount)
			} else {
				require.Len(t, transferIDs, meter.operationCount, "an earlier release gets only point reads")
			}

			leaves, err = readLeaves(txn.LeafQuery{TransferIDs: transferIDs, MaxBytes: maxBytes})
			require.NoError(t, err)
			require.Equal(t, expected[:len(leaves)], leaves)
			require.Less(t, len(slices.Concat(leaves[:len(leaves)-1]...)), maxBytes)
			require.True(t, len(leaves) == len(expected) || len(slices.Concat(leaves...)) >= maxBytes)
			require.Less(t, meter.byteCount, 3*maxBytes)
		}
		_, err := readLeaves(txn.LeafQuery{TransferIDs: []uint64{logOrder[0], logOrder[0] - tailCount, logOrder[1]}})
		require.ErrorIs(t, err, txn.ErrNotFound)
	}
}

// streamLog returns the transfer IDs that a Stream yields, and how long that has taken.
func streamLog(h *logharness.Harness) (transferIDs []uint64, duration time.Duration) {
	gateway := h.Gateways[0]
	_, err := logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (any, error) {
		release, err := gateway.Sealer.WaitForCurrentRelease(task, deadline)
		startTime := gateway.Process.Now()
		for stream := gateway.Sealer.NewStream(); err == nil && uint64(len(transferIDs)) < release.TreeSize; duration = gateway.Process.Now() - startTime {
			var excerpt *sealer.Excerpt
			if excerpt, err = stream.ReadExcerpt(task, sealer.Unpaced, release, uint64(len(transferIDs)), testcluster.CallTimeout); err == nil {
				err = excerpt.VisitRecords(func(leaf *evidence.Leaf) { transferIDs = append(transferIDs, leaf.TransferID) })
			}
		}
		return nil, err
	})
	require.NoError(h.T, err)
	return transferIDs, duration
}

func TestStreamTakesFewRoundTripsWithAnyTailsAndRecords(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for _, test := range []struct{ tailCount, transferCount, largeInterval, maxRoundTripCount int }{
		{1, 10_000, 10_000, 8}, {15, 10_000, 10_000, 8}, {15, 10_000, 126, 8},
		// The first excerpt ends early, at its limit in bytes.
		{15, 2600, 2, 20},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h := logharness.New(t, 1, test.tailCount)
			postBursts(h, test.transferCount, test.largeInterval)
			expectedIDs := h.VerifyLog(h.Gateways[0])
			route := h.World.Route
			h.World.Route = func(from, to string, frame []byte) []time.Duration {
				if from == h.Gateways[0].Process.GetName() {
					return []time.Duration{roundTrip}
				}
				return route(from, to, frame)
			}
			transferIDs, duration := streamLog(h)
			require.Equal(t, expectedIDs, transferIDs)
			t.Logf("round_trip_count=%.1f", float64(duration)/float64(roundTrip))
			require.LessOrEqual(t, duration, time.Duration(test.maxRoundTripCount)*roundTrip)
		})
	}
}

func TestExcerptIsVerifiedAgainstItsCheckpoint(t *testing.T) {
	h := logharness.New(t, 1, 1)
	h.RunLoad(3 * time.Second)
	h.VerifyLog(h.Gateways[0])
	head := h.Gateways[0].Sealer.GetLastHead()
	forged := sealer.Release{SignedCheckpoint: h.NewSigner("fork", evidence.PurposeCheckpoints).SignCheckpoint(head.Tree.Size, [32]byte{1}, head.Timestamp), TreeSize: head.Tree.Size}
	for _, endIndex := range []uint64{300, head.Tree.Size} {
		_, err := logharness.RunTask(h, h.Gateways[0], func(task *eventloop.Task, deadline time.Duration) (*sealer.Excerpt, error) {
			return h.Gateways[0].Sealer.ReadExcerpt(task, sealer.Paced, forged, 5, endIndex, deadline)
		})
		require.ErrorContains(t, err, "do not match the checkpoint")
	}
}
