package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// The gateways take turns to probe the floor, once for transfersPerProbe transfers, because a probe costs as much CPU time
// as several. The warm-up has minProbeInterval, to open the connections of the probes.
const (
	transfersPerProbe                  = 1000
	minProbeInterval, maxProbeInterval = 20 * time.Millisecond, 200 * time.Millisecond
)

// Observation is what the cluster reports of the measured time. It includes the calls of other clients.
// A field that the cluster could not supply is absent, and Problems says why.
type Observation struct {
	// Phases has the keys "transfer" and "page", if there were such calls.
	Phases map[string]*Phases `json:"phases,omitempty"`
	Floor  *Floor             `json:"floor,omitempty"`
	// DiskReadsPerPage divides the file reads that pages caused on all nodes by the pages of all gateways.
	DiskReadsPerPage *float64 `json:"disk_reads_per_page,omitempty"`
	// ArchivePeriodCount is the fewest periods that an account range has archived.
	ArchivePeriodCount *uint64  `json:"archive_period_count,omitempty"`
	Problems           []string `json:"observation_problems,omitempty"`
}

// Floor is the distribution, in milliseconds, of five bare round trips with the fan-out and quorums of a transfer.
type Floor struct {
	P50         float64 `json:"p50_ms"`
	P99         float64 `json:"p99_ms"`
	SampleCount int     `json:"sample_count"`
	// ErrorCount probes failed, as when a leader was down. They are not in the distribution.
	ErrorCount int `json:"error_count"`
}

// observer collects an Observation. Its goroutines never delay the run.
type observer struct {
	gateways   []kaldenv1.AdminClient
	goroutines sync.WaitGroup
	stop       context.CancelFunc
	// first has the profiles of the start of the measurement, or firstErr tells why not.
	first    []*kaldenv1.CallProfile
	firstErr error

	mutex           sync.Mutex
	floors          []time.Duration
	floorErrorCount int
	floorErr        error
}

// startObserver probes from now on, and measures from measurementStartTime on. rate is that of the transfers.
func startObserver(ctx context.Context, gateways []kaldenv1.AdminClient, measurementStartTime time.Time, rate float64) *observer {
	o := &observer{gateways: gateways}
	if len(gateways) == 0 {
		return o
	}
	running, stop := context.WithCancel(ctx)
	o.stop = stop
	o.goroutines.Go(func() {
		if o.firstErr = sleepUntil(running, measurementStartTime); o.firstErr == nil {
			o.first, o.firstErr = o.fetchProfiles(ctx)
		}
	})
	o.goroutines.Go(func() {
		interval := minProbeInterval
		for index, next := 0, time.Now(); sleepUntil(running, next) == nil; index, next = index+1, next.Add(interval) {
			isMeasured := !next.Before(measurementStartTime)
			if isMeasured {
				interval = max(time.Duration(min(transfersPerProbe/rate*float64(time.Second), float64(maxProbeInterval))), minProbeInterval)
			}
			o.goroutines.Go(func() { o.probeFloor(ctx, gateways[index%len(gateways)], isMeasured) })
		}
	})
	return o
}

func (o *observer) probeFloor(ctx context.Context, gateway kaldenv1.AdminClient, isMeasured bool) {
	response, err := gateway.ProbeFloor(ctx, &kaldenv1.ProbeFloorRequest{})
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch {
	case !isMeasured:
	case err != nil:
		o.floorErrorCount, o.floorErr = o.floorErrorCount+1, cmp.Or(o.floorErr, err)
	case !response.HasDialed:
		o.floors = append(o.floors, time.Duration(response.DurationMs*float64(time.Millisecond)))
	}
}

// fetchProfiles returns one profile for each gateway. The first has the nodes.
func (o *observer) fetchProfiles(ctx context.Context) ([]*kaldenv1.CallProfile, error) {
	profiles := make([]*kaldenv1.CallProfile, len(o.gateways))
	return profiles, forEachIndex(ctx, len(profiles), len(profiles), func(ctx context.Context, index int) (err error) {
		profiles[index], err = o.gateways[index].GetCallProfile(ctx, &kaldenv1.GetCallProfileRequest{IncludesNodes: index == 0})
		return err
	})
}

// finishObservation ends the measurement.
func (o *observer) finishObservation(ctx context.Context) (observed Observation) {
	if len(o.gateways) == 0 {
		return observed
	}
	o.stop()
	last, err := o.fetchProfiles(ctx)
	o.goroutines.Wait()
	if err = cmp.Or(o.firstErr, err); err == nil {
		err = observed.addProfiles(o.first, last)
	}
	observed.addProblem("profile", err)
	if slices.Sort(o.floors); len(o.floors) > 0 {
		observed.Floor = &Floor{P50: getPercentile(o.floors, 50), P99: getPercentile(o.floors, 99), SampleCount: len(o.floors), ErrorCount: o.floorErrorCount}
	}
	observed.addProblem("floor", o.floorErr)
	return observed
}

func (o *Observation) addProblem(subject string, err error) {
	if status.Code(err) == codes.Unimplemented {
		err = errors.New("a gateway's release does not report it")
	}
	if err != nil {
		o.Problems = append(o.Problems, fmt.Sprintf("%s: %v", subject, err))
	}
}

// addProfiles takes the profiles of each gateway from the start and from the end of the measurement.
func (o *Observation) addProfiles(first, last []*kaldenv1.CallProfile) (err error) {
	var periodCounts []uint64
	for _, node := range last[0].Nodes {
		periodCounts = append(periodCounts, node.ArchivedPeriodCounts...)
	}
	if len(periodCounts) > 0 && !slices.ContainsFunc(last[0].Nodes, func(node *kaldenv1.NodeCounters) bool { return node.Problem != "" }) {
		o.ArchivePeriodCount = new(slices.Min(periodCounts))
	}
	if o.Phases, err = summarizePhases(first, last); err != nil || o.Phases["page"] == nil {
		return err
	}
	readCount, err := countPageFileReads(first[0].Nodes, last[0].Nodes)
	if err == nil {
		o.DiskReadsPerPage = new(math.Round(100*float64(readCount)/float64(o.Phases["page"].CallCount)) / 100)
	}
	return err
}

// countPageFileReads fails unless one process of each node has run throughout.
func countPageFileReads(first, last []*kaldenv1.NodeCounters) (readCount uint64, err error) {
	if len(first) != len(last) || len(last) == 0 {
		return 0, fmt.Errorf("the cluster listed %d nodes and then %d", len(first), len(last))
	}
	for _, node := range last {
		index := slices.IndexFunc(first, func(earlier *kaldenv1.NodeCounters) bool {
			return earlier.ProcessId == node.ProcessId && earlier.Problem == ""
		})
		if index < 0 {
			return 0, fmt.Errorf("the disk reads of node=%s are unknown: %s", node.Name, cmp.Or(node.Problem, "it did not report them at the start"))
		}
		readCount += node.PageFileReadCount - first[index].PageFileReadCount
	}
	return readCount, nil
}
