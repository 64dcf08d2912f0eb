package gatewaymemory

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	loadDuration = 8 * time.Second
	requestBytes = 32<<20 - 64
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// target is a gateway. Its methods ignore responses: only the memory matters.
type target struct {
	options    client.Options
	connection *grpc.ClientConn
	transport  *http.Transport
}

type load func(context.Context, *target)

func postJSON(path, body string) load {
	return func(ctx context.Context, t *target) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, t.options.URLs[0]+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+t.options.Token)
		if response, err := t.transport.RoundTrip(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
	}
}

// sendUnread sends message messageCount times in one call, and reads nothing.
func sendUnread(method string, message proto.Message, messageCount int) load {
	return func(ctx context.Context, t *target) {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+t.options.Token)
		call, err := t.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, method)
		for index := 0; err == nil && index < messageCount; index++ {
			err = call.SendMsg(message)
		}
		if err == nil {
			_ = call.CloseSend()
		}
		<-ctx.Done()
	}
}

func buildTransfers(count int) *kaldenv1.BatchPostTransfersRequest {
	batch := &kaldenv1.BatchPostTransfersRequest{}
	for index := range count {
		batch.Transfers = append(batch.Transfers, &kaldenv1.TransferRequest{
			RequestKey: fmt.Sprint(index), Postings: []*kaldenv1.Posting{{DebitAccountId: "bank", CreditAccountId: "shop", Amount: 1, Currency: "EUR"}},
		})
	}
	return batch
}

// BenchmarkPeakMemory starts a cluster for each case. Use -benchtime 1x.
func BenchmarkPeakMemory(b *testing.B) {
	emptyItems := &kaldenv1.BatchPostTransfersRequest{}
	emptyItems.ProtoReflect().SetUnknown([]byte(strings.Repeat("\x0a\x00", requestBytes/2)))
	emptyObjects := strings.Repeat("{},", requestBytes/3) + "{}"
	longText := strings.Repeat("x", requestBytes)
	largestBatch := buildTransfers(10_000)
	for _, transfer := range largestBatch.Transfers {
		transfer.Postings = slices.Repeat(transfer.Postings, 128)
	}
	page := &kaldenv1.ListEntriesRequest{Id: "shop", PageSize: 1000}
	pages := &kaldenv1.StreamReadsRequest{Items: slices.Repeat([]*kaldenv1.ReadItem{{Request: &kaldenv1.ReadItem_ListEntries{ListEntries: page}}}, 1000)}
	account := &kaldenv1.ReadItem{Request: &kaldenv1.ReadItem_GetAccount{GetAccount: &kaldenv1.GetAccountRequest{Id: "shop"}}}
	accounts := &kaldenv1.StreamReadsRequest{Items: slices.Repeat([]*kaldenv1.ReadItem{account}, 1000)}
	const batchMethod, readsMethod = kaldenv1.Ledger_BatchPostTransfers_FullMethodName, kaldenv1.Ledger_StreamReads_FullMethodName
	for _, test := range []struct {
		name       string
		run        load
		callCounts []int
	}{
		{"empty-items/grpc", sendUnread(batchMethod, emptyItems, 1), []int{1, 4}},
		{"empty-items/json", postJSON("/v1/transfers:batch", `{"transfers":[`+emptyObjects+`]}`), []int{1, 4}},
		{"empty-postings/json", postJSON("/v1/transfers", `{"postings":[`+emptyObjects+`]}`), []int{1}},
		{"long-text/grpc", sendUnread(kaldenv1.Ledger_GetAccount_FullMethodName, &kaldenv1.GetAccountRequest{Id: longText}, 1), []int{64}},
		{"long-text/json", postJSON("/v1/transfers:batch", `{"transfers":[{"reference":"`+longText+`","x":1}]}`), []int{64}},
		{"largest-batch/grpc", sendUnread(batchMethod, largestBatch, 1), []int{1, 8}},
		{"unread-accounts/stream", sendUnread(readsMethod, accounts, 10_000), []int{1, 32}},
		{"unread-statements/stream", sendUnread(readsMethod, pages, 100), []int{1, 32}},
		{"unread-balances/grpc", sendUnread(kaldenv1.Ledger_ReadBalances_FullMethodName, &kaldenv1.ReadBalancesRequest{AccountIds: slices.Repeat([]string{"shop"}, 10_000)}, 1), []int{2000}},
	} {
		for _, callCount := range test.callCounts {
			b.Run(fmt.Sprintf("%s/calls=%d", test.name, callCount), func(b *testing.B) { measurePeak(b, test.run, callCount) })
		}
	}
}

func measurePeak(b *testing.B, run load, callCount int) {
	cluster := devclustertest.Start(b, devcluster.Options{GatewayCount: 1})
	ledger := devclustertest.OpenClient(b, cluster).Ledger
	for _, id := range []string{"bank", "shop"} {
		_, err := ledger.OpenAccount(b.Context(), &kaldenv1.OpenAccountRequest{Id: id, Currency: "EUR", AllowNegative: true})
		require.NoError(b, err)
	}
	_, err := ledger.BatchPostTransfers(b.Context(), buildTransfers(1000))
	require.NoError(b, err)
	options, err := client.LoadOptions(cluster.GetClusterFile())
	require.NoError(b, err)
	authorities, err := config.LoadCertificatePool(options.CAFile)
	require.NoError(b, err)
	connection, err := grpc.NewClient(cluster.Gateways[0].Address, grpc.WithTransportCredentials(credentials.NewClientTLSFromCert(authorities, "")))
	require.NoError(b, err)
	defer connection.Close()
	gateway := &target{options: options, connection: connection, transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}}

	ctx, cancel := context.WithTimeout(b.Context(), loadDuration)
	defer cancel()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { run(ctx, gateway) })
	}
	calls.Wait()
	process, err := procfs.NewProc(cluster.Gateways[0].GetPID())
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
}
