//go:build knownbugs

package node_test

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugIndexerKeepsStoresActive(t *testing.T) {
	knownbug.ExpectFailure(t, "the polls of the search indexer keep the stores of the journal active", `too many heartbeats`, func(t *testing.T) {
		requireIdleStores(t, false)
	})
}
