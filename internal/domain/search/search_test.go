package search_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	t       *testing.T
	gateway *testcluster.Gateway
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Cluster: testcluster.StartWithoutIndexer(t, 1, 2), t: t}
	f.gateway = f.Gateways[0]
	for _, id := range []string{"bank", "deposit:1", "deposit:2"} {
		runCall(f, ledger.NewOpenAccountCall("test", &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true, OwnerId: id[:1]}))
	}
	return f
}

func startIndexing(gateway *testcluster.Gateway) { gateway.Process.Post(gateway.Search.StartIndexing) }

func runCall[R any](f *fixture, call ledger.Call[R]) R {
	response, err := testcluster.RunCall(f.gateway, call)
	require.NoError(f.t, err)
	return response
}

func (f *fixture) runTask(body func(task *eventloop.Task, deadline time.Duration) error) (err error) {
	isDone := false
	f.gateway.Process.Post(func() {
		eventloop.Spawn(f.gateway.Process, func(task *eventloop.Task) { err, isDone = body(task, f.gateway.Process.Now()+10*time.Second), true })
	})
	require.True(f.t, f.World.RunUntil(time.Minute, func() bool { return isDone }))
	return err
}

func runQuery[Request, R any](f *fixture, newQuery func(Request) (search.Query[R], error), request Request) (response R) {
	query, err := newQuery(request)
	require.NoError(f.t, err)
	require.NoError(f.t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
		head, err := f.gateway.Search.WaitForHead(f.t.Context(), task, query.Timestamp, query.AllowsStale, deadline)
		if err == nil {
			response, err = query.Execute(f.gateway.Search, task, head, deadline)
		}
		return err
	}))
	return response
}

func newTransferCall(key, externalID string, amount int64) ledger.Call[*kaldenv1.TransferResult] {
	return ledger.NewTransferCall("test", &kaldenv1.TransferRequest{RequestKey: key, ExternalId: externalID, Postings: []*kaldenv1.Posting{
		{DebitAccountId: "bank", CreditAccountId: "deposit:1", Amount: amount, Currency: "EUR"},
		{DebitAccountId: "deposit:1", CreditAccountId: "bank", Amount: amount - 1, Currency: "EUR"},
	}})
}

func TestLaterPagesKeepTheirSnapshotAfterTheIndexerDies(t *testing.T) {
	f := newFixture(t)
	startIndexing(f.Gateways[1])
	var holdID, transferID uint64
	for _, id := range []string{"deposit:1", "deposit:2"} {
		transferID = runCall(f, newTransferCall(id, "E2E", 10)).TransferId
		holdID = runCall(f, ledger.NewCreateHoldCall("test", &kaldenv1.CreateHoldRequest{RequestKey: "h" + id, DebitAccountId: "bank", CreditAccountId: id, Amount: 7, Currency: "EUR", TimeoutSeconds: 900})).TransferId
	}
	runCall(f, ledger.NewUpdateHoldCall("test", &kaldenv1.UpdateHoldRequest{RequestKey: "update", HoldId: holdID, Amount: 9}))
	runCall(f, ledger.NewCaptureHoldCall("test", &kaldenv1.CaptureHoldRequest{RequestKey: "capture", HoldId: holdID, Amount: new(int64(1)), FinalCapture: new(false)}))
	setStatus := func(id string, next kaldenv1.Account_Status) {
		runCall(f, ledger.NewUpdateAccountCall("test", &kaldenv1.UpdateAccountRequest{RequestKey: id + next.String(), Id: id, Status: next}))
	}
	reversePart := func(key string) uint64 {
		return runCall(f, ledger.NewReverseTransferCall("test", &kaldenv1.ReverseTransferRequest{RequestKey: key, TransferId: transferID, Amounts: []int64{2, 0}, Force: true})).TransferId
	}
	reversalID := reversePart("first")
	setStatus("deposit:1", kaldenv1.Account_DEBITS_FROZEN)
	setStatus("deposit:2", kaldenv1.Account_DEBITS_FROZEN)
	holds := runQuery(f, search.NewHoldsQuery, &kaldenv1.ListHoldsRequest{Id: "bank", PageSize: 1})
	frozen := runQuery(f, search.NewAccountsQuery, &kaldenv1.ListAccountsRequest{Status: kaldenv1.Account_DEBITS_FROZEN, PageSize: 1})
	transfers := runQuery(f, search.NewTransfersQuery, &kaldenv1.ListTransfersRequest{ExternalId: "E2E", PageSize: 1})

	f.Gateways[1].Process.Kill(true)
	startIndexing(f.gateway)
	setStatus("deposit:2", kaldenv1.Account_OPEN)
	require.NotZero(t, reversePart("second"))
	runCall(f, newTransferCall("later", "E2E", 10))
	runCall(f, ledger.NewVoidHoldCall("test", &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: holdID}))
	require.Len(t, runQuery(f, search.NewHoldsQuery, &kaldenv1.ListHoldsRequest{Id: "bank"}).Holds, 1)
	require.Len(t, runQuery(f, search.NewAccountsQuery, &kaldenv1.ListAccountsRequest{Status: kaldenv1.Account_DEBITS_FROZEN}).Accounts, 1)
	require.Len(t, runQuery(f, search.NewAccountsQuery, &kaldenv1.ListAccountsRequest{OwnerId: "d"}).Accounts, 2)

	holds = runQuery(f, search.NewHoldsQuery, &kaldenv1.ListHoldsRequest{Id: "bank", PageToken: holds.NextPageToken})
	require.Equal(t, []int64{15, 9, 1}, []int64{holds.Held, holds.Holds[0].Amount, holds.Holds[0].CapturedAmount})
	frozen = runQuery(f, search.NewAccountsQuery, &kaldenv1.ListAccountsRequest{Status: kaldenv1.Account_DEBITS_FROZEN, PageToken: frozen.NextPageToken})
	require.Equal(t, "deposit:2", frozen.Accounts[0].Id)
	transfers = runQuery(f, search.NewTransfersQuery, &kaldenv1.ListTransfersRequest{ExternalId: "E2E", PageToken: transfers.NextPageToken})
	require.Len(t, transfers.Transfers, 1)
	require.Equal(t, []any{reversalID, []int64{2, 0}}, []any{transfers.Transfers[0].ReversedBy, transfers.Transfers[0].ReversedAmounts})
}

func TestTotalsBeyond64BitsSurviveASplitAndARebuild(t *testing.T) {
	const amount = 1 << 62
	f := newFixture(t)
	var timestamps []uint64
	for index := range 2100 {
		timestamps = append(timestamps, runCall(f, newTransferCall(fmt.Sprint(index), fmt.Sprint(index%30), amount)).CommitTimestamp)
	}
	require.ErrorIs(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
		_, err := f.gateway.Search.WaitForHead(f.t.Context(), task, 0, true, deadline)
		return err
	}), txn.ErrUnavailable)
	startIndexing(f.Gateways[0])
	startIndexing(f.Gateways[1])
	for range 2 {
		for _, count := range []int64{1, 2030, 2050, 2100} {
			row := runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{Timestamp: timestamps[count-1]}).Rows[1]
			require.Equal(t, []string{"deposit", fmt.Sprint(count), new(big.Int).Mul(big.NewInt(amount), big.NewInt(count)).String()}, []string{row.Class, row.Balance, row.Credits})
		}
		require.NoError(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
			client := placement.Client{Loop: f.gateway.Process, Task: task, Sender: f.gateway.Router, Deadline: deadline}
			_, err := client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: codec.AppendUint64(keyspace.AppendIndexKey(nil, []byte("\x03\x017")), timestamps[1000])})
			return err
		}))
		require.Len(t, runQuery(f, search.NewTransfersQuery, &kaldenv1.ListTransfersRequest{ExternalId: "7"}).Transfers, 70)
		require.NoError(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
			return f.gateway.Search.RebuildIndex(task, f.gateway.Transactions, deadline)
		}))
	}
}

func TestRangeThatHasLostWritesIsCompletedBeforeItAnswers(t *testing.T) {
	f := newFixture(t)
	startIndexing(f.gateway)
	runCall(f, newTransferCall("last", "E2E", 10))
	request := &kaldenv1.ListTransfersRequest{ExternalId: "E2E"}
	require.Len(t, runQuery(f, search.NewTransfersQuery, request).Transfers, 1)
	// The write returns the range to its state before the last record.
	require.NoError(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
		page, err := eventloop.Await(task, func(done func(txn.IndexPage, error)) {
			f.gateway.Transactions.ScanIndex(txn.IndexScan{StartName: []byte{3}, EndName: []byte{4}, RowLimit: 1}, deadline, done)
		})
		require.NoError(t, err)
		operation := mvcc.AppendWriteIndex(nil, &page.Range, mvcc.IndexPosition{Generation: page.Range.Generation, RecordCount: page.Range.RecordCount - 1})
		operation = (&mvcc.IndexChange{Name: page.Rows[0].Key, IsDeletion: true}).AppendTo(operation)
		states, err := eventloop.Await(task, func(done func([]mvcc.IndexRange, error)) {
			f.gateway.Transactions.WriteIndex([][]byte{operation}, deadline, done)
		})
		require.Equal(t, page.Range.RecordCount-1, states[0].RecordCount)
		return err
	}))
	request.AllowStale = true
	require.Len(t, runQuery(f, search.NewTransfersQuery, request).Transfers, 1)
	require.Equal(t, "10", runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{}).Rows[1].Credits)
}
