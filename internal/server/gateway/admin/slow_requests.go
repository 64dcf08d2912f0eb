package admin

import (
	"context"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

// ListSlowRequests returns the trace of this gateway. It needs no node.
func (s *Service) ListSlowRequests(ctx context.Context, request *kaldenv1.ListSlowRequestsRequest) (*kaldenv1.ListSlowRequestsResponse, error) {
	var loopStartTime time.Time
	var namesByAddress map[string]string
	events, err := runAdminTask(ctx, s, func(client placement.Client) ([]slowtrace.Event, error) {
		events := s.core.Router.GetTrace().ListEvents(time.Duration(request.MinDurationMs) * time.Millisecond)
		loopStartTime = s.core.Loop.GetWallTime().Add(-s.core.Loop.Now())
		_, _ = s.loadNodes(client.WithTimeout(core.OptionalCallTimeout)) // Addresses stand in for names.
		namesByAddress = s.mapNodeNames()
		return events, nil
	})
	if err != nil {
		return nil, err
	}
	getName := func(address string) string {
		if name := namesByAddress[address]; name != "" {
			return name
		}
		return address
	}
	response := &kaldenv1.ListSlowRequestsResponse{}
	for _, event := range events {
		built := &kaldenv1.SlowEvent{
			Kind: event.Kind.String(), StartTime: loopStartTime.Add(event.StartTime).UTC().Format("2006-01-02T15:04:05.000Z"),
			DurationMs: getFractionalMilliseconds(event.Duration), Node: getName(event.Address), RangeId: event.RangeID,
			Detail: event.Detail, Gateway: s.settings.Name, MergedCount: uint32(event.MergedCount),
		}
		for _, step := range event.Steps {
			built.Steps = append(built.Steps, &kaldenv1.SlowStep{Name: step.Name, DurationMs: getFractionalMilliseconds(step.Duration), Node: getName(step.Address)})
		}
		response.Events = append(response.Events, built)
	}
	return response, nil
}

func getFractionalMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
