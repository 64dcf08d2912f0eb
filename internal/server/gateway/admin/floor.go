package admin

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/probe"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxProbeCount probes of the floor run at once. Each makes up to 36 round trips with six voters.
const maxProbeCount = 64

// floorProber is the state of ProbeFloor.
type floorProber struct {
	client    *probe.Client
	slots     *semaphore.Weighted
	durations prometheus.Histogram
}

// SetProbeClient must precede the first call of ProbeFloor and GetCallProfile.
func (s *Service) SetProbeClient(client *probe.Client, registry prometheus.Registerer) {
	s.floor = floorProber{client: client, slots: semaphore.NewWeighted(maxProbeCount), durations: promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
		Name: "kalden_gateway_floor_seconds", Help: "Five bare round trips with the fan-out and quorums of a transfer, for each call of ProbeFloor.",
		Buckets: prometheus.ExponentialBuckets(0.000256, 2, 14),
	})}
}

// ProbeFloor times the round trips of one transfer between random keys, over the routes that this gateway uses.
func (s *Service) ProbeFloor(ctx context.Context, _ *kaldenv1.ProbeFloorRequest) (*kaldenv1.ProbeFloorResponse, error) {
	if !s.floor.slots.TryAcquire(1) {
		return nil, status.Errorf(codes.ResourceExhausted, "the gateway is running its limit of %d probes", maxProbeCount)
	}
	defer s.floor.slots.Release(1)
	routes, err := runAdminTask(ctx, s, s.drawTransferRoutes)
	if err != nil {
		return nil, err
	}
	duration, answer, err := s.floor.client.ProbeTransfer(planTransferProbe(routes))
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if !answer.HasDialed {
		s.floor.durations.Observe(duration.Seconds())
	}
	return &kaldenv1.ProbeFloorResponse{DurationMs: getFractionalMilliseconds(duration), HasDialed: answer.HasDialed}, nil
}

// drawTransferRoutes returns the routes of the oracle, a request, two accounts and a tail. Each has a leader.
func (s *Service) drawTransferRoutes(client placement.Client) (routes []protocol.Route, err error) {
	drawKey := func(table keyspace.Table) []byte { return codec.AppendUint64(table.GetStartKey(), rand.Uint64()) }
	tailIndex := byte(rand.IntN(s.core.Transactions.GetTailSchedule().GetLatestCount()))
	for _, key := range [][]byte{
		keyspace.TableOracle.GetStartKey(), drawKey(keyspace.TableRequest), drawKey(keyspace.TableAccount), drawKey(keyspace.TableAccount),
		keyspace.AppendEvidenceKey(nil, tailIndex, s.core.Oracle.EstimateClock().PredictTimestamp(0)),
	} {
		// With routing hints, a gateway's own calls may never use the range.
		route, isCached := s.core.Router.GetRoute(key)
		if !isCached || route.Leader == 0 {
			described, err := client.DescribeRange(key)
			if err != nil {
				return nil, err
			}
			route = described.Route
		}
		routes = append(routes, route)
	}
	return routes, nil
}

// planTransferProbe takes the result of drawTransferRoutes.
func planTransferProbe(routes []protocol.Route) (transfer probe.Transfer) {
	transfer.Oracle = findQuorum(routes[0].Descriptor, 0)
	for _, route := range routes[1:] {
		leader, _ := route.Descriptor.FindReplica(route.Leader)
		transfer.Locks = append(transfer.Locks, probe.Round{Leader: leader.Address, Followers: findQuorum(route.Descriptor, leader.ID)})
	}
	transfer.Commit = transfer.Locks[0]
	return transfer
}

// findQuorum returns the voters other than leaderID, which may be zero, and how many of them complete a quorum.
func findQuorum(descriptor *protocol.Descriptor, leaderID protocol.ReplicaID) (quorum probe.Quorum) {
	for _, replica := range descriptor.Replicas {
		if replica.ID != leaderID && replica.Role.CanVote() {
			quorum.Addresses = append(quorum.Addresses, replica.Address)
		}
	}
	for quorum.Count < len(quorum.Addresses) && !descriptor.HasQuorum(func(replica protocol.Replica) bool {
		return replica.ID == leaderID || slices.Contains(quorum.Addresses[:quorum.Count], replica.Address)
	}) {
		quorum.Count++
	}
	return quorum
}
