package backupsource_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/testing/logharness"
)

// The order matters, because the repair of a segment must write the same object as the release that stored it.
func TestRefusalsOfAllTailsKeepTheirOrderInFewCalls(t *testing.T) {
	for _, test := range []struct{ tailCount, refusalCount, callCount int }{{15, 600, 1}, {2, 9000, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h := logharness.New(t, 1, test.tailCount)
			gateway := h.Gateways[0]
			for index := range test.refusalCount {
				if result := h.StartTransfer(h.Gateways[index%2], "bob", "alice"); index%40 == 39 {
					h.WaitForOutcome(result, kaldenv1.Outcome_REFUSED)
				}
			}
			head, err := logharness.RunTask(h, gateway, gateway.Sealer.WaitForCurrentHead)
			require.NoError(t, err)
			var expectedTimestamps, timestamps []uint64
			callCount := 0
			_, err = logharness.RunTask(h, gateway, func(task *eventloop.Task, deadline time.Duration) (any, error) {
				for scan := (&txn.Scan{MinTimestamp: 1, Timestamp: head.Timestamp}); scan != nil; {
					page, err := eventloop.Await(task, func(done func(txn.Page[txn.UncommittedRequest], error)) {
						gateway.Transactions.ScanUncommitted(*scan, deadline, done)
					})
					if err != nil {
						return nil, err
					}
					for _, row := range page.Items {
						expectedTimestamps = append(expectedTimestamps, row.StartTimestamp)
					}
					scan = page.Next
				}
				for request := (&kaldenv1.ScanUncommittedRequestsRequest{MaxTimestamp: head.Timestamp}); callCount == 0 || len(request.PageToken) > 0; callCount++ {
					page, err := gateway.Backup.ScanUncommittedRequests(task, request, deadline)
					if err != nil {
						return nil, err
					}
					for _, refusal := range page.Requests {
						timestamps = append(timestamps, refusal.StartTimestamp)
					}
					request.PageToken = page.NextPageToken
				}
				return nil, nil
			})
			require.NoError(t, err)
			require.Len(t, timestamps, test.refusalCount)
			require.Equal(t, expectedTimestamps, timestamps)
			require.Equal(t, test.callCount, callCount)
		})
	}
}
