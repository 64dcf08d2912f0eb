package search_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestWaitForTheIndexEndsWithItsCaller(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	startTime := f.World.Now()
	f.World.After(time.Second, cancel)
	require.ErrorIs(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
		_, err := f.gateway.Search.WaitForHead(ctx, task, 0, false, deadline)
		return err
	}), txn.ErrUnavailable)
	require.InDelta(t, 1.1, (f.World.Now() - startTime).Seconds(), 0.1)
}

func TestConcurrentSearchesShareTheirReadOfTheHead(t *testing.T) {
	const callCount = 1000
	f := newFixture(t)
	startIndexing(f.Gateways[1])
	runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{})
	earlierCount, doneCount := f.gateway.Router.CountOperations(), 0
	f.gateway.Process.Post(func() {
		for range callCount {
			eventloop.Spawn(f.gateway.Process, func(task *eventloop.Task) {
				if _, err := f.gateway.Search.WaitForHead(t.Context(), task, 0, true, f.gateway.Process.Now()+time.Second); err == nil {
					doneCount++
				}
			})
		}
	})
	require.True(t, f.World.RunUntil(time.Second, func() bool { return doneCount == callCount }))
	require.Less(t, f.gateway.Router.CountOperations()-earlierCount, uint64(callCount/10))
}

func TestStaleSearchIsAnsweredBeforeTheFirstBatchOfARebuild(t *testing.T) {
	f := newFixture(t)
	startIndexing(f.Gateways[1])
	runCall(f, newTransferCall("first", "E2E", 10))
	require.Len(t, runQuery(f, search.NewAccountsQuery, &kaldenv1.ListAccountsRequest{OwnerId: "d"}).Accounts, 2)
	f.Gateways[1].Process.Kill(true)
	require.NoError(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
		return f.gateway.Search.RebuildIndex(task, f.gateway.Transactions, deadline)
	}))
	balance := runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{AllowStale: true})
	accounts := runQuery(f, search.NewAccountsQuery, &kaldenv1.ListAccountsRequest{OwnerId: "d", PageSize: 1, AllowStale: true})
	require.Equal(t, []any{uint64(1), 0, uint64(1), 0, ""}, []any{balance.Timestamp, len(balance.Rows), accounts.Timestamp, len(accounts.Accounts), accounts.NextPageToken})
	require.Empty(t, runQuery(f, search.NewHoldsQuery, &kaldenv1.ListHoldsRequest{Id: "bank", AllowStale: true}).Holds)
}

func TestSearchOfHoldsEndsAtTheFirstHoldAfterItsSnapshot(t *testing.T) {
	f := newFixture(t)
	startIndexing(f.gateway)
	createHolds := func(keyPrefix string) {
		for index := range 3 {
			runCall(f, ledger.NewCreateHoldCall("test", &kaldenv1.CreateHoldRequest{
				RequestKey: fmt.Sprint(keyPrefix, index), DebitAccountId: "bank", CreditAccountId: "deposit:1", Amount: 1, Currency: "EUR", TimeoutSeconds: 900,
			}))
		}
	}
	createHolds("first")
	first := runQuery(f, search.NewHoldsQuery, &kaldenv1.ListHoldsRequest{Id: "bank", PageSize: 2})
	createHolds("later")
	require.Len(t, runQuery(f, search.NewHoldsQuery, &kaldenv1.ListHoldsRequest{Id: "bank"}).Holds, 6)
	second := runQuery(f, search.NewHoldsQuery, &kaldenv1.ListHoldsRequest{Id: "bank", PageSize: 2, PageToken: first.NextPageToken})
	require.Len(t, second.Holds, 1)
	require.Empty(t, second.NextPageToken)
}

func TestRangesOfTheIndexAreListedConcurrently(t *testing.T) {
	const rangeCount = 100
	f := newFixture(t)
	startIndexing(f.Gateways[1])
	runQuery(f, search.NewTrialBalanceQuery, &kaldenv1.GetTrialBalanceRequest{})
	measureListing := func(expectedCount int) (duration time.Duration) {
		for range 2 { // The first listing fills the router's cache.
			startTime := f.World.Now()
			require.NoError(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
				count, err := f.gateway.Search.CountRanges(task, deadline)
				require.Equal(t, expectedCount, count)
				return err
			}))
			duration = f.World.Now() - startTime
		}
		return duration
	}
	singleDuration := measureListing(1)
	for index := range rangeCount - 1 {
		require.NoError(t, f.runTask(func(task *eventloop.Task, deadline time.Duration) error {
			client := placement.Client{Loop: f.gateway.Process, Task: task, Sender: f.gateway.Router, Deadline: deadline}
			_, err := client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: keyspace.AppendIndexKey(nil, []byte{3, byte(index)})})
			return err
		}))
	}
	f.World.RunFor(5 * time.Second)
	require.Less(t, measureListing(rangeCount), rangeCount/4*singleDuration)
	runCall(f, newTransferCall("later", "E2E", 10))
	require.Len(t, runQuery(f, search.NewTransfersQuery, &kaldenv1.ListTransfersRequest{ExternalId: "E2E"}).Transfers, 1)
}
