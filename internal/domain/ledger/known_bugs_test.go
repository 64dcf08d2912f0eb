//go:build knownbugs

package ledger_test

import (
	"testing"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugBacklogOfHoldsExpiresLate(t *testing.T) {
	knownbug.ExpectFailure(t, "holds expire over 4 s late if more are due than the expirer's limits release", `actual : \[\]int64\{12000, [1-9]`, func(t *testing.T) {
		f, _ := runBacklog(t, 0)
		f.requireFunds(0, backlogHoldCount, 0, backlogHoldCount)
	})
}
