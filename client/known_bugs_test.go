//go:build knownbugs

package client

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugSlowUploadToSeveralProxiesIsRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "the first large call on a slow link to several proxies that end TLS is sent twice, and can miss its deadline", `both gateways have received the request`, func(t *testing.T) {
		requireSingleUpload(t, bufferedRequestBytes, false)
	})
}
