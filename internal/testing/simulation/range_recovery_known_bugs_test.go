//go:build knownbugs

package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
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

func TestKnownBugStaleReplicaContinuesOnlyItsFirstRange(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery is refused if the only copy of a range is in a replica that has missed its split, behind a range with replicas of its own",
		`the request range at key=0540 has no surviving replica`, func(t *testing.T) {
			_, err := loseRangeBesideStaleReplica(t).runCommand()
			require.NoError(t, err)
		})
}

func TestKnownBugThreeLostOfSixHoldTheArchive(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery is refused if three lost nodes of six hold all replicas of a cold range, although the evidence table determines its rows",
		`archive range .* has no surviving replica`, func(t *testing.T) {
			c, _ := startHalfLossTest(t, 1)
			require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
				_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: keyspace.GetArchiveStartKey()})
				return err
			}))
			require.True(t, c.World.RunUntil(stageTimeout, func() bool {
				c.victims = nil
				c.visitReplicas(func(n *Node, status protocol.RangeStatus) {
					if slices.Equal(status.Descriptor.StartKey, keyspace.GetArchiveStartKey()) {
						c.victims = append(c.victims, n)
					}
				})
				return len(c.victims) == 3
			}))
			c.killVictims()
			c.World.RunFor(time.Second)
			_, err := c.runCommand()
			require.NoError(t, err)
		})
}
