package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

// startHalfLossTest has six nodes, on which every range has six voters. Three random ones are the victims.
func startHalfLossTest(t *testing.T, seed uint64) (c *rangeLossTest, survivors []*Node) {
	return startArchivedHalfLossTest(t, seed, archive.Settings{})
}

func startArchivedHalfLossTest(t *testing.T, seed uint64, settings archive.Settings) (c *rangeLossTest, survivors []*Node) {
	c = startRangeLossTest(t, seed, func(scenario *Scenario) {
		scenario.Cluster = ClusterOptions{
			NodeCount: 6, MemoryBytes: 4 << 20, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}, Archive: settings,
			Placement: placement.Settings{ReplaceAfter: 20 * time.Second, ReplaceRackAfter: 20 * time.Second},
		}
	})
	require.NoError(t, c.waitForRepair())
	nodes := slices.Clone(c.Nodes)
	c.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	c.survivor, c.victims = nodes[0], nodes[3:]
	// The victims can be all seeds. A real process then has the addresses that it has saved.
	c.seeds = append(slices.Clone(c.seeds), c.survivor.Address)
	return c, nodes[:3]
}

func (c *rangeLossTest) countLosslessRanges() (losslessCount, rangeCount int) {
	request := &kaldenv1.RecoverRangesRequest{Step: kaldenv1.RecoverRangesRequest_PLAN}
	for _, victim := range c.victims {
		request.LostNodes = append(request.LostNodes, victim.Name)
	}
	plan, err := c.runStep(request)
	require.NoError(c.t, err)
	for _, planned := range plan.Ranges {
		if planned.IsLossless {
			losslessCount++
		}
	}
	return losslessCount, len(plan.Ranges)
}

// requireLosslessRecovery has neither a backup nor the memory of a gateway.
func (c *rangeLossTest) requireLosslessRecovery() {
	c.restartGateways()
	report, err := c.runCommand()
	require.NoError(c.t, err)
	require.NotEmpty(c.t, report.Ranges)
	for _, recovered := range report.Ranges {
		require.True(c.t, recovered.IsLossless, "range=%v", recovered)
	}
	for _, victim := range c.victims {
		c.replaceDisk(victim)
	}
	c.requireCorrectHistory()
}

// Two survivors lag, so only the third has the latest entries, and it has not learned that the last are committed.
func TestThreeTrustedSurvivorsOfSixLoseNothing(t *testing.T) {
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, survivors := startHalfLossTest(t, seed)
			for _, lagging := range survivors[1:] {
				c.killNode(lagging, true)
			}
			c.runLoad(500*time.Millisecond, callInterval)
			if seed%2 == 1 {
				require.NoError(t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) error {
					_, err := admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: append(keyspace.TableRequest.GetStartKey(), 0x40)})
					return err
				}))
			}
			c.runLoad(200*time.Millisecond, callInterval/4)
			c.killVictims()
			for _, lagging := range survivors[1:] {
				c.startNode(lagging)
			}
			c.requireLosslessRecovery()
		})
	}
}

func TestRebootedSurvivorOfSixIsLosslessOnlyOnceItsDiskIsTrusted(t *testing.T) {
	t.Parallel()
	c, _ := startHalfLossTest(t, 1)
	c.killVictims()
	c.killNode(c.survivor, true)
	require.NoError(t, c.survivor.eraseMemory())
	c.startNode(c.survivor)
	losslessCount, rangeCount := c.countLosslessRanges()
	require.Positive(t, rangeCount)
	require.Zero(t, losslessCount)
	require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		recovery.TrustDisks(g.Core, admin.Task)
		return nil
	}))
	c.requireLosslessRecovery()
}
