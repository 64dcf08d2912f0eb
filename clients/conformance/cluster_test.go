//go:build clients

package conformance

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

const maxFailoverLatency = 2 * time.Second

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

func startCluster(t *testing.T) (*devcluster.Cluster, *config.Cluster) {
	local := devclustertest.Start(t, devcluster.Options{})
	cluster, err := config.LoadCluster(local.GetClusterFile())
	require.NoError(t, err)
	return local, cluster
}

// openAccounts opens two new accounts, of which the first may be negative.
func openAccounts(t *testing.T, ledger kaldenv1.LedgerClient) (bankID, customerID string) {
	bankID, customerID = rand.Text(), rand.Text()
	for _, id := range []string{bankID, customerID} {
		_, err := ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: id == bankID})
		require.NoError(t, err)
	}
	return bankID, customerID
}

// expectOutcome returns a function that checks the result of an operation.
func expectOutcome(t *testing.T, outcome kaldenv1.Outcome) func(*kaldenv1.TransferResult, error) *kaldenv1.TransferResult {
	return func(result *kaldenv1.TransferResult, err error) *kaldenv1.TransferResult {
		t.Helper()
		require.NoError(t, err)
		require.Equal(t, outcome, result.Outcome, result)
		return result
	}
}

func requireBalance(t *testing.T, ledger kaldenv1.LedgerClient, accountID string, expected int64) {
	account, err := ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: accountID})
	require.NoError(t, err)
	require.Equal(t, expected, account.Balance)
}

func TestOutcomesAndAmountsAreExact(t *testing.T) {
	_, cluster := startCluster(t)
	runForEachClient(t, func(t *testing.T, open openFunc) {
		ctx, ledger := t.Context(), kaldenv1.NewLedgerClient(open(cluster))
		bankID, customerID := openAccounts(t, ledger)
		requireCommitted, requireInvalid := expectOutcome(t, kaldenv1.Outcome_COMMITTED), expectOutcome(t, kaldenv1.Outcome_INVALID)
		transfer := buildTransfer(rand.Text(), bankID, customerID, math.MaxInt64-1)
		first, replayed := requireCommitted(ledger.PostTransfer(ctx, transfer)), requireCommitted(ledger.PostTransfer(ctx, transfer))
		require.Equal(t, first.TransferId, replayed.TransferId)
		require.True(t, replayed.Replayed)
		require.Equal(t, first.TransferId, requireInvalid(ledger.PostTransfer(ctx, buildTransfer(transfer.RequestKey, bankID, customerID, 1))).OriginalTransferId)
		require.Contains(t, requireInvalid(ledger.PostTransfer(ctx, buildTransfer(rand.Text(), bankID, customerID, -1))).Message, "amount")
		requireInvalid(ledger.PostTransfer(ctx, &kaldenv1.TransferRequest{RequestKey: "large", Reference: strings.Repeat("x", 33<<20)}))
		expectOutcome(t, kaldenv1.Outcome_REFUSED)(ledger.PostTransfer(ctx, buildTransfer(rand.Text(), customerID, bankID, math.MaxInt64)))

		cancelled, requireCancelled := buildTransfer(rand.Text(), customerID, bankID, 1), expectOutcome(t, kaldenv1.Outcome_CANCELLED)
		requireCancelled(ledger.CancelRequest(ctx, &kaldenv1.CancelRequestRequest{RequestKey: cancelled.RequestKey}))
		requireCancelled(ledger.PostTransfer(ctx, cancelled))
		requireBalance(t, ledger, bankID, 1-math.MaxInt64)
		_, err := ledger.GetAccount(ctx, &kaldenv1.GetAccountRequest{Id: "absent"})
		require.Equal(t, codes.NotFound, status.Code(err), err)
		_, err = ledger.OpenAccount(ctx, &kaldenv1.OpenAccountRequest{Id: bankID, Currency: "USD"})
		require.Equal(t, codes.AlreadyExists, status.Code(err), err)
	})
}

func TestEveryKindOfOperationAndRead(t *testing.T) {
	_, cluster := startCluster(t)
	runForEachClient(t, func(t *testing.T, open openFunc) {
		connection := open(cluster)
		ctx, ledger, requireCommitted := t.Context(), kaldenv1.NewLedgerClient(connection), expectOutcome(t, kaldenv1.Outcome_COMMITTED)
		bankID, customerID := openAccounts(t, ledger)
		hold := requireCommitted(ledger.CreateHold(ctx, &kaldenv1.CreateHoldRequest{
			RequestKey: rand.Text(), DebitAccountId: bankID, CreditAccountId: customerID, Amount: 9, Currency: "EUR", TimeoutSeconds: 600, Reference: "Café 🙂",
		}))
		capture := requireCommitted(ledger.CaptureHold(ctx, &kaldenv1.CaptureHoldRequest{RequestKey: rand.Text(), HoldId: hold.TransferId, Amount: new(int64(4)), FinalCapture: new(false)}))
		requireCommitted(ledger.UpdateHold(ctx, &kaldenv1.UpdateHoldRequest{RequestKey: rand.Text(), HoldId: hold.TransferId, Amount: 12}))
		requireCommitted(ledger.VoidHold(ctx, &kaldenv1.VoidHoldRequest{RequestKey: rand.Text(), HoldId: hold.TransferId}))
		requireCommitted(ledger.ReverseTransfer(ctx, &kaldenv1.ReverseTransferRequest{RequestKey: rand.Text(), TransferId: capture.TransferId, Amounts: []int64{1}}))
		expectOutcome(t, kaldenv1.Outcome_INVALID)(ledger.ReverseTransfer(ctx, &kaldenv1.ReverseTransferRequest{RequestKey: rand.Text(), TransferId: capture.TransferId, Amounts: []int64{}}))
		reversal := requireCommitted(ledger.ReverseTransfer(ctx, &kaldenv1.ReverseTransferRequest{RequestKey: rand.Text(), TransferId: capture.TransferId, AllRemaining: true}))
		requireCommitted(ledger.UpdateAccount(ctx, &kaldenv1.UpdateAccountRequest{RequestKey: rand.Text(), Id: customerID, OverdraftLimit: new(int64(0))}))
		requireCommitted(ledger.UpdateAccount(ctx, &kaldenv1.UpdateAccountRequest{RequestKey: rand.Text(), Id: customerID, BlockedAmount: new(int64(0))}))
		require.Equal(t, hold.TransferId, requireCommitted(ledger.GetRequest(ctx, &kaldenv1.GetRequestRequest{RequestKey: hold.RequestKey})).TransferId)

		voided, err := ledger.GetHold(ctx, &kaldenv1.GetHoldRequest{HoldId: hold.TransferId})
		require.Equal(t, kaldenv1.Hold_VOIDED, voided.GetState(), err)
		require.EqualValues(t, 12, voided.GetAmount())
		reversed, err := ledger.GetTransfer(ctx, &kaldenv1.GetTransferRequest{TransferId: capture.TransferId})
		require.Equal(t, reversal.TransferId, reversed.GetReversedBy(), err)
		record, err := ledger.GetEvidence(ctx, &kaldenv1.GetEvidenceRequest{TransferId: capture.TransferId})
		require.Equal(t, "Café 🙂", record.GetReference(), err)
		page, err := ledger.ListEntries(ctx, &kaldenv1.ListEntriesRequest{Id: customerID})
		require.Len(t, page.GetEntries(), 3, err)
		past, err := ledger.ReadBalances(ctx, &kaldenv1.ReadBalancesRequest{AccountIds: []string{customerID}, Timestamp: capture.CommitTimestamp})
		require.NoError(t, err)
		require.EqualValues(t, 4, past.Balances[0].Balance)
		feed, err := kaldenv1.NewFeedClient(connection).ReadFeed(ctx, &kaldenv1.FeedRequest{Wait: true, PageSize: 1})
		require.Len(t, feed.GetRecords(), 1, err)
		clusterStatus, err := kaldenv1.NewAdminClient(connection).GetStatus(ctx, &kaldenv1.GetStatusRequest{})
		require.EqualValues(t, 3, clusterStatus.GetNodeCount(), err)
		holds, err := kaldenv1.NewSearchClient(connection).ListHolds(ctx, &kaldenv1.ListHoldsRequest{Id: bankID})
		require.Greater(t, holds.GetTimestamp(), reversal.CommitTimestamp, err)
		require.Empty(t, holds.Holds)

		var batch kaldenv1.BatchPostTransfersRequest
		for range 1500 {
			batch.Transfers = append(batch.Transfers, buildTransfer(rand.Text(), bankID, customerID, 1))
		}
		response, err := ledger.BatchPostTransfers(ctx, &batch)
		require.Len(t, response.GetResults(), 1500, err)
		for index, result := range response.Results {
			require.Equal(t, batch.Transfers[index].RequestKey, requireCommitted(result, nil).RequestKey)
		}
		requireBalance(t, ledger, customerID, 1500)
	})
}

func TestCredentials(t *testing.T) {
	local, cluster := startCluster(t)
	directory := filepath.Dir(local.GetClusterFile())
	output, err := exec.Command(devclustertest.GetBinary(t), "credential", "create", "teller", "--roles", "read", "--certificate", "--directory", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	teller, err := config.LoadCluster(filepath.Join(directory, "clients/teller/cluster.json"))
	require.NoError(t, err)
	require.Empty(t, teller.Token)
	cluster.Token = "wrong"
	time.Sleep(2 * time.Second) // The gateways reload their credentials once a second.

	runForEachClient(t, func(t *testing.T, open openFunc) {
		for credential, expectedCode := range map[*config.Cluster]codes.Code{cluster: codes.Unauthenticated, teller: codes.NotFound} {
			ledger := kaldenv1.NewLedgerClient(open(credential))
			_, err := ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: "absent"})
			require.Equal(t, expectedCode, status.Code(err), err)
			result, err := ledger.PostTransfer(t.Context(), buildTransfer("denied", "a", "b", 1))
			require.NoError(t, err)
			require.Contains(t, []kaldenv1.Outcome{kaldenv1.Outcome_NOT_ATTEMPTED, kaldenv1.Outcome_INVALID}, result.Outcome)
			require.Regexp(t, "token|credential|role", result.Message)
		}
	})
}

func TestKilledAndHungGatewaysFailNoCall(t *testing.T) {
	runForEachClient(t, func(t *testing.T, open openFunc) {
		local, cluster := startCluster(t)
		ledger := kaldenv1.NewLedgerClient(open(cluster))
		bankID, customerID := openAccounts(t, ledger)
		var committedCount atomic.Int64
		calls := []func() error{
			func() error {
				result, err := ledger.PostTransfer(t.Context(), buildTransfer(rand.Text(), bankID, customerID, 1))
				if committedCount.Add(1); err == nil && result.Outcome != kaldenv1.Outcome_COMMITTED {
					return fmt.Errorf("a transfer has result=%v", result)
				}
				return err
			},
			func() error {
				_, err := ledger.GetAccount(t.Context(), &kaldenv1.GetAccountRequest{Id: customerID})
				return err
			},
			func() error {
				_, err := ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: rand.Text(), Currency: "EUR"})
				return err
			},
		}
		loadCtx, stopLoad := context.WithCancel(t.Context())
		defer stopLoad()
		var callers errgroup.Group
		for index := range 30 {
			callers.Go(func() error { return repeatCall(loadCtx, calls[index%len(calls)]) })
		}

		// Each fault leaves only the gateway of the previous fault, so the client must have returned to that.
		time.Sleep(time.Second)
		local.Gateways[0].Kill()
		time.Sleep(time.Second)
		require.NoError(t, local.Gateways[0].Start())
		time.Sleep(3 * time.Second)
		require.NoError(t, local.Gateways[1].Pause())
		time.Sleep(maxFailoverLatency + time.Second)
		require.NoError(t, local.Gateways[1].Resume())
		time.Sleep(3 * time.Second)
		local.Gateways[0].Stop()
		time.Sleep(time.Second)
		stopLoad()

		require.NoError(t, callers.Wait())
		require.Greater(t, committedCount.Load(), int64(100))
		requireBalance(t, ledger, customerID, committedCount.Load())
	})
}

func repeatCall(ctx context.Context, call func() error) error {
	for ctx.Err() == nil {
		startTime := time.Now()
		if err := call(); err != nil {
			return err
		}
		if latency := time.Since(startTime); latency > maxFailoverLatency {
			return fmt.Errorf("a call has latency=%s, expected at most %s", latency, maxFailoverLatency)
		}
	}
	return nil
}

func TestExamplesCheckTheirBalances(t *testing.T) {
	local, _ := startCluster(t)
	for _, language := range []string{"java", "typescript"} {
		example := exec.CommandContext(t.Context(), "../../examples/"+language+"/run", "20000")
		example.Env = append(os.Environ(), "KALDEN_CLUSTER="+local.GetClusterFile())
		output, err := example.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, `Posted 20000 transfers at \d+/s.\nAll 1000 balances are correct.`, string(output))
		t.Logf("language=%s: %s", language, output)
	}
}
