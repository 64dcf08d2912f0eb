package simbench

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simulation"
	"github.com/kalden/kalden/internal/testing/workload"
)

// siteBench has three sites with one gateway each, which are preferred in the reverse of their order in descriptors.
type siteBench struct {
	*Bench
	// roundTrips are between the two sites other than the one at each index.
	roundTrips [3]time.Duration
	// siteIndexes and delays are keyed by peer name. cutPeers reach only each other.
	siteIndexes map[string]int
	delays      map[string]time.Duration
	cutPeers    []string
}

const firstSite, secondSite, thirdSite = 2, 1, 0

func startSites(t *testing.T, seed uint64, nodeCount int, roundTrips [3]time.Duration) *siteBench {
	racks := []string{simulation.GetRackName(firstSite), simulation.GetRackName(secondSite), simulation.GetRackName(thirdSite)}
	b := &siteBench{roundTrips: roundTrips, siteIndexes: map[string]int{}, delays: map[string]time.Duration{}, Bench: startBench(t, Options{
		Hardware: Hardware{RoundTrip: 200 * time.Microsecond, JitterShare: 0.2, SyncTime: time.Millisecond, PacketCost: 2 * time.Microsecond},
		Seed:     seed, NodeCount: nodeCount, GatewayCount: 3, AccountCount: 1000, Placement: placement.Settings{PreferredRacks: racks},
	})}
	for index, node := range b.Nodes {
		b.siteIndexes[node.Address] = index % 3
	}
	for index, gateway := range b.Gateways {
		b.siteIndexes[gateway.Process.GetName()] = index
	}
	b.ImpairLinks(func(from, to string) Impairment {
		if strings.HasSuffix(from, "/client") || strings.HasSuffix(to, "/client") {
			return Impairment{}
		}
		impairment := Impairment{Delay: b.delays[from], IsCut: slices.Contains(b.cutPeers, from) != slices.Contains(b.cutPeers, to)}
		if source, target := b.siteIndexes[from], b.siteIndexes[to]; source != target {
			impairment.Delay += b.roundTrips[3-source-target] / 2
		}
		return impairment
	})
	b.useGateway(firstSite)
	b.World.RunFor(4 * time.Second)
	return b
}

func repeatRoundTrip(roundTrip time.Duration) [3]time.Duration {
	return [3]time.Duration{roundTrip, roundTrip, roundTrip}
}

// useGateway stands for a client that follows gateway_rank.
func (b *siteBench) useGateway(siteIndex int) { b.client.fixedGateway = b.client.gateways[siteIndex] }

func (b *siteBench) listNodes(siteIndex int) []*simulation.Node {
	return slices.DeleteFunc(slices.Clone(b.Nodes), func(node *simulation.Node) bool { return b.siteIndexes[node.Address] != siteIndex })
}

func (b *siteBench) countLeaders(siteIndex int) (count int) {
	for _, node := range b.listNodes(siteIndex) {
		count += countRanges(node, func(status protocol.RangeStatus) bool { return status.IsLeader })
	}
	return count
}

// listDegraded returns the names of the degraded nodes and gateways, and of each node with a degraded link.
func (b *siteBench) listDegraded() (names []string) {
	for _, node := range b.Nodes {
		if node.GetHealth().IsDegraded() {
			names = append(names, node.Address)
		}
		if links := node.ListDegradedLinks(); len(links) > 0 {
			names = append(names, fmt.Sprint(node.Name, links))
		}
	}
	for _, gateway := range b.Gateways {
		if gateway.Health.GetStatus().IsDegraded() || gateway.CheckReadiness() != nil {
			names = append(names, gateway.Process.GetName())
		}
	}
	return names
}

func (b *siteBench) measureMaxLatency(t *testing.T, duration time.Duration) (maxLatency time.Duration) {
	runLoad(t, b.Bench, workload.Load{Rate: *faultRate, Duration: duration, OnResult: func(result workload.Result) {
		maxLatency = max(maxLatency, result.Completed-result.Scheduled)
	}})
	t.Logf("max_latency=%s", maxLatency)
	return maxLatency
}

func TestSiteLatency(t *testing.T) {
	t.Parallel()
	for roundTrip, maxP99 := range map[time.Duration]float64{2 * time.Millisecond: 30, 10 * time.Millisecond: 50} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			b := startSites(t, loadOptions.Seed, 6, repeatRoundTrip(roundTrip))
			report := runLoad(t, b.Bench, workload.Load{Rate: *faultRate, Warmup: 500 * time.Millisecond, Duration: time.Second})
			assert.LessOrEqual(t, report.P99, maxP99)
			assert.Less(t, report.P50, float64(8+3*roundTrip.Milliseconds()), "a transfer must cross between sites only twice")
		})
	}
}

func TestSiteDistanceIsNoDegradationButADelayIs(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 6, 9} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			b := startSites(t, loadOptions.Seed, nodeCount, [3]time.Duration{thirdSite: 2 * time.Millisecond, secondSite: 10 * time.Millisecond, firstSite: 10 * time.Millisecond})
			b.client.fixedGateway = nil
			b.measureMaxLatency(t, 3*time.Second)
			require.Empty(t, b.listDegraded())
			delayed := []string{b.findLeader(keyspace.TableOracle).Address, b.Gateways[thirdSite].Process.GetName()}
			for index, name := range delayed {
				// Up to 12 ms count as the distance of a site that has only one node.
				b.delays[name] = map[bool]time.Duration{false: 8 * time.Millisecond, true: 25 * time.Millisecond}[nodeCount == 3]
				b.measureMaxLatency(t, recoveryTime)
				require.Equal(t, delayed[:index+1], b.listDegraded())
			}
		})
	}
}

var nodeFailures = map[string]func(*siteBench, *simulation.Node){
	"killed":  func(_ *siteBench, node *simulation.Node) { node.Process.Kill(true) },
	"silent":  func(_ *siteBench, node *simulation.Node) { node.Process.SetPaused(true) },
	"cut_off": func(b *siteBench, node *simulation.Node) { b.cutPeers = append(b.cutPeers, node.Address) },
}

func listLedRanges(nodes []*simulation.Node) (rangeIDs []protocol.RangeID) {
	for _, node := range nodes {
		node.GetStore().VisitRanges(func(status protocol.RangeStatus) {
			if status.IsLeader {
				rangeIDs = append(rangeIDs, status.Descriptor.ID)
			}
		})
	}
	return rangeIDs
}

// countLongerLogsOfThirdSite counts those of rangeIDs that only the third site can lead. It has an entry that the other
// remaining nodes lack, and a candidate needs the vote of each remaining voter.
func (b *siteBench) countLongerLogsOfThirdSite(rangeIDs []protocol.RangeID, failedNodes []*simulation.Node) (count uint64) {
	thirdIndexes, otherIndexes := map[protocol.RangeID]uint64{}, map[protocol.RangeID]uint64{}
	for _, node := range b.Nodes {
		lastIndexes := otherIndexes
		if b.siteIndexes[node.Address] == thirdSite {
			lastIndexes = thirdIndexes
		}
		if !slices.Contains(failedNodes, node) {
			node.GetStore().VisitRanges(func(status protocol.RangeStatus) {
				rangeID := status.Descriptor.ID
				lastIndexes[rangeID] = max(lastIndexes[rangeID], node.GetStore().GetLastIndex(rangeID))
			})
		}
	}
	for _, rangeID := range rangeIDs {
		if thirdIndexes[rangeID] > otherIndexes[rangeID] {
			count++
		}
	}
	return count
}

func checkSiteFailover(t *testing.T, seed uint64, listVictims func(*siteBench) []*simulation.Node, failNode func(*siteBench, *simulation.Node)) {
	checkScheduledSiteFailover(t, seed, listVictims, failNode, func(_ *siteBench, failVictims func()) { failVictims() })
}

// checkScheduledSiteFailover calls scheduleFailure under load, which must call failVictims once.
func checkScheduledSiteFailover(t *testing.T, seed uint64, listVictims func(*siteBench) []*simulation.Node, failNode func(*siteBench, *simulation.Node),
	scheduleFailure func(b *siteBench, failVictims func()),
) {
	b := startSites(t, seed, 6, repeatRoundTrip(10*time.Millisecond))
	countElections := func() (count uint64) {
		for _, node := range b.listNodes(thirdSite) {
			count += node.GetStore().GetStatistics().ElectionCount
		}
		return count
	}
	electionCount := countElections()
	b.World.After(b.World.DrawDuration(400*time.Millisecond, 500*time.Millisecond), func() {
		failedNodes := listVictims(b)
		rangeIDs := listLedRanges(failedNodes)
		scheduleFailure(b, func() {
			for _, node := range failedNodes {
				failNode(b, node)
			}
			// The last entries of the failed leaders have arrived after one round trip, and no election has ended.
			b.World.After(10*time.Millisecond, func() { electionCount += b.countLongerLogsOfThirdSite(rangeIDs, failedNodes) })
		})
	})
	assert.LessOrEqual(t, b.measureMaxLatency(t, 1500*time.Millisecond), time.Second)
	assert.Equal(t, electionCount, countElections(), "the least preferred site has won an election without a longer log")
}

func TestSiteOrTwoNodesFail(t *testing.T) {
	t.Parallel()
	victims := map[string]func(*siteBench) []*simulation.Node{
		"first_site":  func(b *siteBench) []*simulation.Node { return b.listNodes(firstSite) },
		"second_site": func(b *siteBench) []*simulation.Node { return b.listNodes(secondSite) },
		"two_nodes": func(b *siteBench) []*simulation.Node {
			return []*simulation.Node{b.findLeader(keyspace.TableOracle), b.listNodes(secondSite)[0]}
		},
	}
	for victimName, listVictims := range victims {
		for failureName, failNode := range nodeFailures {
			t.Run(victimName+"_"+failureName, func(t *testing.T) {
				t.Parallel()
				for trial := range *failoverTrialCount {
					checkSiteFailover(t, loadOptions.Seed+trial, listVictims, failNode)
				}
			})
		}
	}
}

func TestSixVotersKeepTheLatencyOfThree(t *testing.T) {
	t.Parallel()
	measureP99 := func(nodeCount int) float64 {
		options := loadOptions
		options.NodeCount, options.PauseShare = nodeCount, 0 // One pause would decide the p99 of so short a run.
		return runLoad(t, startBench(t, options), offeredLoad).P99
	}
	require.LessOrEqual(t, measureP99(6), maxLatencyFactor*measureP99(3))
}

func TestSiteGatewayIsUnreadyOnlyWhileItsSiteIsCutOff(t *testing.T) {
	t.Parallel()
	b := startSites(t, loadOptions.Seed, 6, repeatRoundTrip(10*time.Millisecond))
	gateway := b.Gateways[firstSite]
	b.World.After(time.Second, func() {
		b.cutPeers = []string{gateway.Process.GetName(), b.listNodes(firstSite)[0].Address, b.listNodes(firstSite)[1].Address}
	})
	b.World.After(1400*time.Millisecond, func() {
		assert.EqualError(t, gateway.CheckReadiness(), "no node of another site answers the gateway")
		b.cutPeers = nil
	})
	b.measureMaxLatency(t, 2*time.Second)
	require.NoError(t, gateway.CheckReadiness())
}

func TestSiteSwitchoverUnderLoad(t *testing.T) {
	t.Parallel()
	b := startSites(t, loadOptions.Seed, 9, repeatRoundTrip(10*time.Millisecond))
	require.Zero(t, b.countLeaders(secondSite)+b.countLeaders(thirdSite))
	gateway := b.Gateways[firstSite]
	gateway.Loop.After(500*time.Millisecond, func() {
		eventloop.Spawn(gateway.Loop, func(task *eventloop.Task) {
			admin := placement.Client{Loop: gateway.Loop, Task: task, Sender: gateway.Router, Deadline: gateway.Loop.Now() + time.Second}
			assert.NoError(t, admin.PreferRacks([]string{simulation.GetRackName(thirdSite)}))
		})
	})
	require.LessOrEqual(t, b.measureMaxLatency(t, 3*time.Second), 250*time.Millisecond)
	require.Zero(t, b.countLeaders(firstSite)+b.countLeaders(secondSite))
}
