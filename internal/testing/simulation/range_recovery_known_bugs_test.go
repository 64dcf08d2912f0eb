//go:build knownbugs

package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
	"github.com/kalden/kalden/internal/testing/faults"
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

func TestKnownBugRecoveryOfPlacementForgetsPreferredRacks(t *testing.T) {
	knownbug.ExpectFailure(t, "a recovery of placement from a survivor that has missed `rack prefer` only warns, and does not restore the order", `the order of the racks is lost`, func(t *testing.T) {
		c, expected := startTotalLossTest(t, 1), []string{GetRackName(2), GetRackName(1), GetRackName(0)}
		readRacks := func() (racks []string) {
			require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
				summary, err := admin.GetSummary()
				if err == nil {
					racks = summary.PreferredRacks
				}
				return err
			}))
			return racks
		}
		c.killNode(c.survivor, true)
		require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error { return admin.PreferRacks(expected) }))
		require.Equal(t, expected, readRacks())
		c.loseDisks()
		c.requireRecovery(false)
		require.Equal(t, expected, readRacks(), "the order of the racks is lost")
	})
}

// Only the dead node sees the sync counters of the image's node while they archive a period, so nothing reveals the image.
func TestKnownBugRecoveryLeavesGapInColdRangeWithQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "after a wrong `node trust-disks`, a cold range has a majority but lacks a period, and a range recovery does not repair it", `the archived request is unavailable`, func(t *testing.T) {
		c := startIdleLossTest(t, ClusterOptions{NodeCount: 6, Archive: frequentPasses}, 1)
		c.postTransfer("first", 1)
		c.World.RunFor(5 * time.Second)
		c.separateRanges(keyspace.GetArchiveStartKey())
		c.moveSystemRangesOffVictims()
		lagging, imaged, dead := c.survivor, c.victims[0], c.victims[1]
		c.killNode(lagging, true)
		route := c.World.Route
		c.World.Route = func(from, to string, frame []byte) []time.Duration {
			if from == imaged.Process.GetName() && to != dead.Address && len(frame) > 0 && frame[0] != protocol.FrameResponse {
				return nil
			}
			return route(from, to, frame)
		}
		c.World.RunFor(time.Second)
		image, purgeCount := c.injector.CopyDisk(imaged.Name), c.countPurges()
		c.postTransfer("archived", 1)
		require.True(t, c.World.RunUntil(20*time.Second, func() bool { return c.countPurges() > purgeCount }))
		c.World.RunFor(3 * time.Second)
		c.killNode(dead, true)
		c.killNode(imaged, true)
		c.injector.RestoreDisk(imaged.Name, image, faults.CopyOfMachine)
		require.NoError(t, imaged.eraseMemory())
		c.World.Route = route
		c.startNode(lagging)
		c.startNode(imaged)
		c.World.RunFor(5 * time.Second)
		require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
			require.Contains(t, fmt.Sprint(recovery.TrustDisks(g.Core, admin.Task)), recovery.DiskConfirmed)
			return nil
		}))
		c.World.RunFor(5 * time.Second)

		c.victims = []*Node{dead}
		c.requireRecovery(false)
		err := c.waitForCallback("read the request", func(done func(error)) {
			startFixtureCall(c.Gateways[0], &kaldenv1.GetRequestRequest{RequestKey: "archived"}, func(_ proto.Message, err error) { done(err) })
		})
		require.NoError(t, err, "the archived request is unavailable")
	})
}
