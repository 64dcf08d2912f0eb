//go:build cluster

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
)

// One account gets entries of 5 MiB, which take under 1 MiB in storage.
func TestEntryPagesFitTheMessageLimit(t *testing.T) {
	const payeeCount, transferCount = 127, 640
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	c, prefix := openClient(t, loadOptions(t, cluster.GetClusterFile())), strings.Repeat("p", 60)
	payerID := prefix + "-out"
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: payerID, Currency: "EUR", AllowNegative: true})
	require.NoError(t, err)
	var postings []*kaldenv1.Posting
	for index := range payeeCount {
		postings = append(postings, &kaldenv1.Posting{DebitAccountId: payerID, CreditAccountId: fmt.Sprintf("%s-%03d", prefix, index), Amount: 1, Currency: "EUR"})
		_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: postings[index].CreditAccountId, Currency: "EUR"})
		require.NoError(t, err)
	}
	request := &kaldenv1.AuditScanRequest{SegmentIndex: uint32(keyspace.AppendAccountKey(nil, payerID)[1]), SegmentCount: 256}
	for index := range transferCount {
		request.Timestamp = c.PostTransfer(t.Context(), &kaldenv1.TransferRequest{RequestKey: fmt.Sprint("payout-", index), Postings: postings}).CommitTimestamp
		require.NotZero(t, request.Timestamp)
	}
	expectedNumber := uint64(transferCount)
	for isLast := false; !isLast; isLast = len(request.PageToken) == 0 {
		page, err := c.Evidence.ScanEntries(t.Context(), request)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			if entry.AccountId == payerID {
				require.Equal(t, expectedNumber, entry.SequenceNumber)
				expectedNumber--
			}
		}
		request.PageToken = page.NextPageToken
	}
	require.Zero(t, expectedNumber)
}
