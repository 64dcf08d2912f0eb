//go:build knownbugs

package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugSlowUploadToSeveralProxiesIsRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "the first large call on a slow link to several proxies that end TLS is sent twice, and can miss its deadline", `both gateways have received the request`, func(t *testing.T) {
		requireSingleUpload(t, bufferedRequestBytes, false)
	})
}

func TestKnownBugCallStaysAtASecondHungGatewayBehindAProxy(t *testing.T) {
	knownbug.ExpectFailure(t, "a call expires at a gateway that hangs within 5 s after it has replaced another behind a proxy", `the call has not left the second stream`, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		result := connectToHungStreams(t, 2, 0).PostTransfer(ctx, buildTransfers(1)[0])
		require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome, "the call has not left the second stream")
	})
}
