package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// bufferedRequestBytes fit into HTTP/2's initial window and the socket buffers, so the probe waits behind all of them.
// It can overtake a larger request, whose gateway then counts as responsive without received_bytes.
const bufferedRequestBytes = 60 << 10

// requireSingleUpload sends requestBytes in about 3 s, and requires that only one of two gateways gets them.
func requireSingleUpload(t *testing.T, requestBytes int, countsReceivedBytes bool) {
	var gateways []*mockGateway
	var uploadedBytes [2]atomic.Uint64
	for index := range uploadedBytes {
		gateway := &mockGateway{failOpenAccount: func(context.Context) error { return status.Error(codes.AlreadyExists, "the request has arrived") }}
		gateways = append(gateways, startProxy(t, gateway, func(isRequest bool, byteCount int) bool {
			if isRequest {
				time.Sleep(3 * time.Second * time.Duration(byteCount) / time.Duration(requestBytes))
				if byteCount > 1024 { // Smaller segments may be HTTP/2's pings, whose number grows with time.
					uploadedBytes[index].Add(uint64(byteCount))
				}
				if countsReceivedBytes {
					gateway.receivedBytes.Add(uint64(byteCount))
				}
			}
			return true
		}))
	}
	c := connectClient(t, Options{Timeout: time.Minute, SilenceTimeout: 600 * time.Millisecond, MaxAttempts: 2}, gateways...)
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", requestBytes)})
	require.Less(t, min(uploadedBytes[0].Load(), uploadedBytes[1].Load()), uint64(16<<10), "both gateways have received the request")
	require.Equal(t, codes.AlreadyExists, status.Code(err))
}

func TestSlowUploadStaysWhileTheGatewayReceivesIt(t *testing.T) {
	requireSingleUpload(t, bufferedRequestBytes, true)
	requireSingleUpload(t, 2<<20, true)
}
