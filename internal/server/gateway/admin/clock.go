package admin

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/monitoring"
)

var (
	clockSetDescription  = prometheus.NewDesc("kalden_cluster_clock_set", "1 if the oracle can date transfers.", nil, nil)
	clockSkewDescription = prometheus.NewDesc("kalden_cluster_clock_skew_seconds",
		"How far new timestamps are ahead of the wall clock of a voter of the oracle.", []string{"node"}, nil)
)

// StepClock sets the ledger clock to the wall time that the oracle's voters agree on.
func (s *Service) StepClock(ctx context.Context, request *kaldenv1.StepClockRequest) (*kaldenv1.LedgerClock, error) {
	currentTime, err := time.Parse(time.RFC3339, request.CurrentTime)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "current_time=%.100q must be an RFC 3339 time with a zone, such as 2027-01-15T09:30:00Z", request.CurrentTime)
	}
	clock, err := runAdminTask(ctx, s, func(client placement.Client) (*kaldenv1.LedgerClock, error) {
		_, _ = s.loadNodes(client.WithTimeout(core.OptionalCallTimeout)) // Addresses stand in for names.
		stepped, err := eventloop.Await(client.Task, func(done func(oracle.ClockStatus, error)) {
			s.core.Oracle.StepClock(currentTime, client.Deadline, done)
		})
		return s.buildLedgerClock(&stepped), err
	})
	if errors.Is(err, oracle.ErrStepRefused) {
		err = status.Error(codes.FailedPrecondition, err.Error())
	}
	return clock, err
}

// probeClock returns nil if the oracle does not answer. An answer also refreshes Oracle.EstimateClock.
func (s *Service) probeClock(client placement.Client) *oracle.ClockStatus {
	clock, err := eventloop.Await(client.Task, func(done func(oracle.ClockStatus, error)) { s.core.Oracle.ReadClock(client.Deadline, done) })
	if err != nil {
		return nil
	}
	return &clock
}

func (s *Service) buildLedgerClock(clock *oracle.ClockStatus) *kaldenv1.LedgerClock {
	if clock == nil {
		return nil
	}
	built := &kaldenv1.LedgerClock{
		IsSet: clock.UnsetReason == "", UnsetReason: clock.UnsetReason,
		Time: time.Unix(0, int64(clock.PredictTimestamp(0))).UTC().Format("2006-01-02T15:04:05.000Z"),
	}
	for _, voter := range clock.Voters {
		built.Voters = append(built.Voters, &kaldenv1.VoterClock{Node: s.getNodeName(voter.Location), SkewMs: clock.GetSkew(voter).Milliseconds()})
	}
	return built
}

// collectClockMetrics omits the skew of a clock that is not set, which would measure the outage.
func collectClockMetrics(output chan<- prometheus.Metric, clock *kaldenv1.LedgerClock) {
	if clock == nil {
		return
	}
	output <- prometheus.MustNewConstMetric(clockSetDescription, prometheus.GaugeValue, monitoring.ConvertBool(clock.IsSet))
	if !clock.IsSet {
		return
	}
	skewByNode := map[string]int64{} // A node is two voters while its new store replaces its old one.
	for _, voter := range clock.Voters {
		skewByNode[voter.Node] = voter.SkewMs
	}
	for node, skewMs := range skewByNode {
		output <- prometheus.MustNewConstMetric(clockSkewDescription, prometheus.GaugeValue, float64(skewMs)/1000, node)
	}
}
