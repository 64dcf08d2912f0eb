//go:build knownbugs

package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugLongCallKeepsOthersOnADegradedLink(t *testing.T) {
	knownbug.ExpectFailure(t, "a call with a long deadline keeps those with a shorter one on a degraded link", `code = DeadlineExceeded`, func(t *testing.T) {
		c, _ := connectOverDegradedLink(t)
		request := &kaldenv1.OpenAccountRequest{Id: strings.Repeat("x", 1<<20)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		go func() { _, _ = c.Ledger.OpenAccount(ctx, request) }()
		_, err := c.Ledger.OpenAccount(t.Context(), request)
		require.Equal(t, codes.AlreadyExists, status.Code(err), "err=%v", err)
	})
}

func TestKnownBugFirstCallsFailAtAHungGatewayBehindAProxy(t *testing.T) {
	knownbug.ExpectFailure(t, "behind a proxy that ends TLS, a busy client takes Timeout to leave a hung or isolated gateway", `outcome of the first transfer`, func(t *testing.T) {
		require.Equal(t, kaldenv1.Outcome_COMMITTED, connectToHungStream(t).PostTransfer(t.Context(), buildTransfers(1)[0]).Outcome, "outcome of the first transfer")
	})
}

func TestKnownBugSlowUploadToSeveralProxiesIsRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "the first large call on a slow link to several proxies that end TLS is sent twice, and can miss its deadline", `both gateways have received the request`, func(t *testing.T) {
		requireSingleUpload(t, bufferedRequestBytes, false)
	})
}
