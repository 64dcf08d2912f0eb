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
	"github.com/kalden/kalden/internal/testing/knownbug"
)

// requireSingleUpload sends 2 MiB at 1 MB/s, and requires that only one of two gateways gets them.
func requireSingleUpload(t *testing.T, countsReceivedBytes bool) {
	var gateways []*mockGateway
	var uploadedBytes [2]atomic.Uint64
	for index := range uploadedBytes {
		gateway := &mockGateway{failOpenAccount: func(context.Context) error { return status.Error(codes.AlreadyExists, "the request has arrived") }}
		gateways = append(gateways, startProxy(t, gateway, func(isRequest bool, byteCount int) bool {
			if isRequest {
				time.Sleep(time.Duration(byteCount) * time.Microsecond)
				if totalBytes := uploadedBytes[index].Add(uint64(byteCount)); countsReceivedBytes {
					gateway.receivedBytes.Store(totalBytes)
				}
			}
			return true
		}))
	}
	c := connectClient(t, Options{Timeout: time.Minute, SilenceTimeout: 600 * time.Millisecond}, gateways...)
	_, err := c.Ledger.OpenAccount(t.Context(), &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 2<<20)})
	require.Equal(t, codes.AlreadyExists, status.Code(err))
	require.Less(t, min(uploadedBytes[0].Load(), uploadedBytes[1].Load()), uint64(64<<10))
}

func TestSlowUploadStaysWhileTheGatewayReceivesIt(t *testing.T) {
	requireSingleUpload(t, true)
}

func TestKnownBugSlowUploadToSeveralProxiesIsRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "the first large call on a slow link to several proxies that end TLS is sent twice, and can miss its deadline", func(t *testing.T) {
		requireSingleUpload(t, false)
	})
}
