//go:build knownbugs

package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kalden/kalden/internal/testing/knownbug"
)

func TestKnownBugManyPurgedUnansweredCommitsBlockRecovery(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery is refused if an account has purged only some of many unanswered commits, and the archive has lost them",
		`the records of all sources do not yield that version`, func(t *testing.T) {
			c, loseDisks := startPurgedLossTest(t, func(*rangeLossTest) {})
			c.World.RunFor(3 * time.Second)
			route, random := c.World.Route, rand.New(rand.NewPCG(1, 1))
			for index := range 60 {
				requestKey := fmt.Sprint("unanswered-", index)
				c.World.Route = route
				c.sendUnansweredRequest(c.Gateways[1], requestKey, newFinalTransfer(requestKey, "payer", "payee", 1+random.Int64N(1<<30)), index%2 == 0)
			}
			c.World.RunFor(3 * time.Second)
			c.postTransfer("later", 100)
			loseDisks()
			c.requireRecovery(true)
		})
}
