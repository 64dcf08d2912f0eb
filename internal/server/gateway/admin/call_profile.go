package admin

import (
	"cmp"
	"context"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// GetCallProfile returns the histograms of this gateway. Without includes_nodes it needs no node.
func (s *Service) GetCallProfile(ctx context.Context, request *kaldenv1.GetCallProfileRequest) (*kaldenv1.CallProfile, error) {
	var nodes []placement.NodeStatus
	namesByAddress, err := runAdminTask(ctx, s, func(client placement.Client) (_ map[string]string, err error) {
		if request.IncludesNodes {
			nodes, err = s.loadNodes(client)
		} else {
			_, _ = s.loadNodes(client.WithTimeout(core.OptionalCallTimeout)) // Addresses stand in for names.
		}
		return s.mapNodeNames(), err
	})
	if err != nil {
		return nil, err
	}
	profile := convertHistograms(s.api.CopyCallProfile(), func(id slowtrace.NodeID) string {
		address := s.core.Router.GetTrace().GetAddress(id)
		return cmp.Or(namesByAddress[address], address)
	})
	profile.Gateway, profile.StartTime, profile.Nodes = s.settings.Name, s.startTime, s.fetchNodeCounters(nodes)
	return profile, nil
}

// mapNodeNames returns the known names by address. It runs on the loop.
func (s *Service) mapNodeNames() map[string]string {
	namesByAddress := map[string]string{}
	for _, node := range s.nodesByStore {
		namesByAddress[node.Address] = node.Name
	}
	return namesByAddress
}

func convertHistograms(histograms *slowtrace.Histograms, getNodeName func(slowtrace.NodeID) string) *kaldenv1.CallProfile {
	profile := &kaldenv1.CallProfile{}
	for bucket := range slowtrace.BucketCount {
		profile.BucketBoundsMs = append(profile.BucketBoundsMs, getFractionalMilliseconds(slowtrace.GetBucketBound(bucket)))
	}
	for kind := range slowtrace.CallKindCount {
		for bucket, row := range histograms.Rows[kind] {
			if row == nil {
				continue
			}
			for _, phase := range kind.ListPhases() {
				counts := row[phase].Counts[:]
				for counts[len(counts)-1] == 0 { // A row has at least one call.
					counts = counts[:len(counts)-1]
				}
				profile.Phases = append(profile.Phases, &kaldenv1.PhaseHistogram{Call: kind.String(), LatencyBucket: uint32(bucket), Phase: phase.String(), Counts: counts})
			}
		}
	}
	for longest, count := range histograms.LongestCounts {
		profile.LongestPhases = append(profile.LongestPhases, &kaldenv1.LongestPhaseCount{
			Call: longest.Call.String(), LatencyBucket: uint32(longest.Bucket), Phase: longest.Phase.String(), Node: getNodeName(longest.Node), Count: count,
		})
	}
	return profile
}

// fetchNodeCounters runs outside the loop.
func (s *Service) fetchNodeCounters(nodes []placement.NodeStatus) (all []*kaldenv1.NodeCounters) {
	var goroutines sync.WaitGroup
	for _, node := range nodes {
		if node.State == placement.StateDecommissioning && node.ReplicaCount == 0 {
			continue
		}
		counters := &kaldenv1.NodeCounters{Name: node.Name}
		if all = append(all, counters); !node.IsLive {
			counters.Problem = "the node is down"
			continue
		}
		goroutines.Go(func() {
			statistics, err := s.floor.client.FetchStatistics(node.Address)
			if err != nil {
				counters.Problem = err.Error()
				return
			}
			counters.ProcessId, counters.PageFileReadCount, counters.ArchivedPeriodCounts = statistics.ProcessID, statistics.PageFileReadCount, statistics.PeriodCounts
		})
	}
	goroutines.Wait()
	return all
}
