package admin

import (
	"context"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/placement"
)

// StartAnnouncements reports this gateway to placement until the loop stops. checkReadiness runs on
// the loop. Call it before the loop runs.
func (s *Service) StartAnnouncements(checkReadiness func() error) {
	s.checkReadiness, s.startTime = checkReadiness, uint64(s.core.Loop.GetWallTime().UnixNano())
	loop, interval := s.core.Loop, s.core.Timing.Apply(placement.AnnouncementInterval)
	announce := func(gateway placement.Gateway) {
		eventloop.Spawn(loop, func(task *eventloop.Task) {
			client := placement.Client{Loop: loop, Task: task, Sender: s.core.Router, Timing: s.core.Timing, Deadline: loop.Now() + interval}
			// After an error, the next announcement is the retry.
			answer, err := client.AnnounceGateway(gateway)
			if err != nil {
				return
			}
			s.core.Recovery.ObserveRackPreference(answer.StoredRacks)
			s.core.ObserveColocations(s.settings.Name, answer.Colocations)
			if answer.GatewayRank != nil {
				s.gatewayRank.Store(uint32(*answer.GatewayRank))
			}
			// A new placement leader knows nothing of the gateways that have failed with its predecessor.
			s.peerTransferRate = max(answer.PeerTransferRate, s.peerTransferRate/2)
		})
	}
	// No gateway is ready at its start, which is not a problem to report.
	loop.Post(func() {
		announce(placement.Gateway{Name: s.settings.Name, Rack: s.settings.Rack, Node: s.settings.Node})
	})
	eventloop.Repeat(loop, interval, func() { announce(s.describeGateway()) })
}

// GetPeerTransferRate returns the recent transfers per second of the busiest other gateway. Call it on the loop.
func (s *Service) GetPeerTransferRate() int { return s.peerTransferRate }

// SetTransferRates sets the rates of the next announcements. Call it on the loop.
func (s *Service) SetTransferRates(rates placement.TransferRates) { s.transferRates = rates }

func (s *Service) describeGateway() placement.Gateway {
	gateway := placement.Gateway{Name: s.settings.Name, Rack: s.settings.Rack, Node: s.settings.Node, StartTime: s.startTime, Rates: s.transferRates}
	if schedule := s.core.Transactions.GetTailSchedule(); len(schedule.Changes) > 0 {
		gateway.Tails = placement.TailCount{Count: schedule.GetLatestCount(), ChangeCount: len(schedule.Changes)}
	}
	if err := s.checkReadiness(); err != nil {
		gateway.Problem = err.Error()
	}
	return gateway
}

// findGatewayProblem returns why this gateway, or else another, is not ready.
func (s *Service) findGatewayProblem(unready []placement.Gateway) string {
	for index, gateway := range append([]placement.Gateway{s.describeGateway()}, unready...) {
		if gateway.Problem != "" && (index == 0 || gateway.Name != s.settings.Name) {
			return gateway.Name + ": " + gateway.Problem
		}
	}
	return ""
}

// ListGateways returns the gateways that have run and are not removed.
func (s *Service) ListGateways(ctx context.Context, _ *kaldenv1.ListGatewaysRequest) (*kaldenv1.ListGatewaysResponse, error) {
	list, err := runAdminTask(ctx, s, placement.Client.ListGateways)
	if err != nil {
		return nil, err
	}
	return &kaldenv1.ListGatewaysResponse{Gateways: buildGatewayInfos(list.Gateways), IsPartial: !list.IsComplete}, nil
}

func buildGatewayInfos(gateways []placement.Gateway) (infos []*kaldenv1.GatewayInfo) {
	for _, gateway := range gateways {
		infos = append(infos, &kaldenv1.GatewayInfo{
			Name: gateway.Name, Rack: gateway.Rack, Node: gateway.Node, Problem: gateway.Problem, Url: gateway.URL, IsLive: !gateway.IsDown, StartTime: gateway.StartTime,
			CommittedRate: uint32(gateway.Rates.Committed), RetryRate: uint32(gateway.Rates.Retry),
		})
	}
	return infos
}
