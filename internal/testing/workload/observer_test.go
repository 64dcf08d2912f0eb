package workload

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// fakeGateway serves 1,000 pages a second. Until the measurement they wait in admission, and then 0.5% wait for node-2.
type fakeGateway struct {
	kaldenv1.AdminClient
	name      string
	startTime time.Time
	// changeProfile changes the profile of the end.
	changeProfile func(*kaldenv1.CallProfile)
	err           error
}

func (g *fakeGateway) GetCallProfile(_ context.Context, request *kaldenv1.GetCallProfileRequest, _ ...grpc.CallOption) (*kaldenv1.CallProfile, error) {
	seconds := uint64(time.Since(g.startTime)/time.Second) - 1
	profile := &kaldenv1.CallProfile{Gateway: g.name, BucketBoundsMs: []float64{0.01, 2, 4, 100, 200}}
	addPages := func(count uint64, bucket uint32, longestPhase, node string) {
		for _, phase := range []string{"admission", "hot_read", totalPhase} {
			counts := []uint64{count}
			if phase == longestPhase || phase == totalPhase {
				counts = append(make([]uint64, bucket), count)
			}
			profile.Phases = append(profile.Phases, &kaldenv1.PhaseHistogram{Call: "page", LatencyBucket: bucket, Phase: phase, Counts: counts})
		}
		profile.LongestPhases = append(profile.LongestPhases, &kaldenv1.LongestPhaseCount{Call: "page", LatencyBucket: bucket, Phase: longestPhase, Node: node, Count: count})
	}
	addPages(1000, 4, "admission", "")
	addPages(995*seconds, 2, "admission", "")
	addPages(5*seconds, 4, "hot_read", "node-2")
	if request.IncludesNodes {
		profile.Nodes = []*kaldenv1.NodeCounters{
			{Name: "node-1", ProcessId: 1, PageFileReadCount: 900 + 1000*seconds, ArchivedPeriodCounts: []uint64{44, 41}},
			{Name: "node-2", ProcessId: 2, PageFileReadCount: 4000 * seconds, ArchivedPeriodCounts: []uint64{43}},
		}
	}
	if seconds > 0 && g.changeProfile != nil {
		g.changeProfile(profile)
	}
	return profile, g.err
}

func (g *fakeGateway) ProbeFloor(context.Context, *kaldenv1.ProbeFloorRequest, ...grpc.CallOption) (*kaldenv1.ProbeFloorResponse, error) {
	if elapsed := time.Since(g.startTime); elapsed <= time.Second+10*maxProbeInterval {
		return &kaldenv1.ProbeFloorResponse{DurationMs: 500, HasDialed: elapsed >= time.Second}, g.err
	}
	return &kaldenv1.ProbeFloorResponse{DurationMs: 5}, g.err
}

func observeGateways(t *testing.T, gateways ...*fakeGateway) (observed Observation) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(&fakeLedger{timestamps: map[string]uint64{}, hook: func(*kaldenv1.TransferResult) time.Duration { return 0 }},
			"uniform", 100, Load{Rate: 10, Warmup: time.Second, Duration: 10 * time.Second})
		for _, gateway := range gateways {
			gateway.startTime, r.gateways = time.Now(), append(r.gateways, gateway)
		}
		report, err := r.executeLoad(t.Context(), false, func(string, int64, int64) {})
		require.NoError(t, err)
		observed = report.Observation
	})
	return observed
}

func TestObservationCoversTheMeasurementOfAllGateways(t *testing.T) {
	observed := observeGateways(t, &fakeGateway{name: "gateway-1"}, &fakeGateway{name: "gateway-2"}, &fakeGateway{name: "gateway-2"})
	require.Empty(t, observed.Problems)
	require.Equal(t, map[string]*Phases{"page": {
		CallCount: 20_000,
		Steps: []Step{
			{"admission", Quantiles{2.99, 3.8, 3.98}, Quantiles{0, 3.6, 3.96}},
			{"hot_read", Quantiles{}, Quantiles{0, 180, 198}},
			{totalPhase, Quantiles{3.01, 3.81, 3.99}, Quantiles{4, 180, 198}},
		},
		SlowestWaits: []Wait{{"node-2", "hot_read", 0.5}, {"gateway-1", "admission", 0.25}, {"gateway-2", "admission", 0.25}},
	}}, observed.Phases)
	require.Equal(t, 2.5, *observed.DiskReadsPerPage)
	require.EqualValues(t, 41, *observed.ArchivePeriodCount)
	require.Equal(t, 5.0, observed.Floor.P99)
	require.InDelta(t, 40, observed.Floor.SampleCount, 1)
}

func TestUnknownObservationsAreAbsent(t *testing.T) {
	for expectedProblem, test := range map[string]struct {
		gateway      fakeGateway
		absentFields []string
	}{
		"release does not report it": {fakeGateway{err: status.Error(codes.Unimplemented, "")}, []string{"phases", "floor", "disk_reads_per_page", "archive_period_count"}},
		"has restarted":              {fakeGateway{changeProfile: func(profile *kaldenv1.CallProfile) { profile.StartTime++ }}, []string{"phases", "disk_reads_per_page"}},
		"node=node-2 are unknown":    {fakeGateway{changeProfile: func(profile *kaldenv1.CallProfile) { profile.Nodes[1].ProcessId++ }}, []string{"disk_reads_per_page"}},
		"the node is down": {
			fakeGateway{changeProfile: func(profile *kaldenv1.CallProfile) {
				profile.Nodes[1] = &kaldenv1.NodeCounters{Problem: "the node is down"}
			}},
			[]string{"disk_reads_per_page", "archive_period_count"},
		},
	} {
		observed := observeGateways(t, &test.gateway)
		require.Contains(t, observed.Problems[0], expectedProblem)
		encoded, err := json.Marshal(observed)
		require.NoError(t, err)
		var fields map[string]any
		require.NoError(t, json.Unmarshal(encoded, &fields))
		require.Len(t, fields, 5-len(test.absentFields), expectedProblem)
		for _, field := range test.absentFields {
			require.NotContains(t, fields, field, expectedProblem)
		}
	}
}
