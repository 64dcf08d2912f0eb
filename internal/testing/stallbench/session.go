// Package stallbench measures, from the client, how long failures stall a local cluster of real
// processes under the mixed workload. It verifies the ledger after each scenario.
package stallbench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/faults/localcluster"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	sharedMerchantID   = "merchant"
	evidenceSampleSize = 10_000
	// warmupTime fills the caches, and lets the scheduler place the leaders.
	warmupTime   = 5 * time.Second
	maxRunTime   = 24 * time.Hour
	pollInterval = 100 * time.Millisecond
	waitTimeout  = 5 * time.Minute
	// A fault also delays the transfers of the inFlightTime milliseconds before it, so they are not normal.
	inFlightTime = 200
)

// Options configures the run of a scenario.
type Options struct {
	// Binary is the kalden executable.
	Binary string
	devcluster.Resources
	// NodeCount, if set, replaces that of the scenario.
	NodeCount int
	// Rate is the transfers per second.
	Rate float64
	// RoundTrip is devcluster.Options.RoundTrip.
	RoundTrip time.Duration
	// RackRoundTrip, if set, replaces devcluster.Options.RackRoundTrip of the scenario.
	RackRoundTrip time.Duration
	// LoadPercent, if set, replaces Rate by this share of the highest rate that the cluster sustains.
	LoadPercent              int
	AccountCount, TrialCount int
	// PreloadTime is how long the load runs before the warm-up, so that the ledger grows.
	PreloadTime time.Duration
	// SoakTime is the length of the scenarios without a fault, which have one trial.
	SoakTime time.Duration
	// LogDirectory, if set, receives one file per cluster with the logs of all processes and the client's timeline.
	LogDirectory string
}

// session is one cluster under load.
type session struct {
	ctx        context.Context
	options    Options
	cluster    *devcluster.Cluster
	client     *client.Client
	target     *localcluster.Cluster
	recorder   recorder
	merchantID string
	// capacity is the highest sustained rate, if the scenario has searched for it.
	capacity float64
}

// trial is the outcome of one fault.
type trial struct {
	// returned starts when the fault is undone. It can be empty.
	faulted, returned window
	// normal, unless it is empty, has the latencies with which those of faulted are compared, from adaptationTime on.
	normal         window
	adaptationTime int
	metrics        Metrics
}

// Run runs the trials of the scenario on a temporary cluster, whose logs are kept after an error.
func (s *Scenario) Run(ctx context.Context, options Options) (*Report, error) {
	if options.TrialCount < 1 {
		return nil, fmt.Errorf("trials=%d must be positive", options.TrialCount)
	}
	if options.LoadPercent < 0 || options.LoadPercent > 100 {
		return nil, fmt.Errorf("load-percent=%d must be from 0 to 100", options.LoadPercent)
	}
	report := &Report{Scenario: s.Name, NodeCount: cmp.Or(options.NodeCount, s.cluster.NodeCount)}
	clusterCount, trialCount := 1, options.TrialCount
	if s.isSoak {
		trialCount = 1
	} else if s.needsNewCluster {
		clusterCount, trialCount = trialCount, 1
	}
	for range clusterCount {
		directory, err := os.MkdirTemp("", "kalden-")
		if err != nil {
			return nil, err
		}
		if err := s.runOnCluster(ctx, options, directory, trialCount, report); err != nil {
			return nil, fmt.Errorf("scenario=%s in directory=%s: %w", s.Name, directory, err)
		}
		if err := os.RemoveAll(directory); err != nil {
			return nil, err
		}
	}
	report.Summaries = summarizeTrials(report.Trials, s.targets)
	return report, nil
}

func (s *Scenario) runOnCluster(ctx context.Context, options Options, directory string, trialCount int, report *Report) (err error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	current, shape := &session{ctx: ctx, options: options}, s.cluster
	shape.Directory, shape.Binary, shape.Resources = directory, options.Binary, options.Resources
	shape.NodeCount, shape.RoundTrip = report.NodeCount, options.RoundTrip
	shape.RackRoundTrip = cmp.Or(options.RackRoundTrip, shape.RackRoundTrip)
	shape.OnExit = func(_ *devcluster.Process, cause error) { abort(cause) }
	if current.cluster, err = devcluster.Start(ctx, shape); err != nil {
		return err
	}
	defer func() {
		current.cluster.Stop()
		if current.target != nil {
			err = errors.Join(err, current.target.UnmountDisks())
		}
		err = cmp.Or(context.Cause(ctx), err)
	}()
	if current.client, err = client.Open(current.cluster.GetClusterFile()); err != nil {
		return err
	}
	defer current.client.Close()
	current.target = localcluster.Start(ctx, current.cluster, current.client, localcluster.Options{OnStep: func(_, _ string) {}, OnFailure: abort})
	defer current.target.Close()
	benchmark, err := current.prepareBenchmark(s.hasOtherMerchantClient)
	if err == nil && options.LoadPercent > 0 {
		err = chooseShareOfCapacity(current, benchmark)
	}
	if err == nil && s.prepare != nil {
		err = s.prepare(current, benchmark)
	}
	if err != nil {
		return err
	}
	trials, err := current.runTrials(benchmark, s.runTrial, trialCount)
	if err == nil && s.finishTrial != nil {
		err = s.finishTrial(current, benchmark, trials[0])
	}
	if err == nil && options.LogDirectory != "" {
		err = current.writeLog(filepath.Join(options.LogDirectory, fmt.Sprintf("%s-%d.log", s.Name, len(report.Trials)+1)), trials)
	}
	if err != nil {
		return err
	}
	verification, err := benchmark.Verify(ctx)
	if err != nil {
		return err
	}
	report.Rate, report.SettledCount = current.options.Rate, report.SettledCount+verification.SettledCount
	for _, finished := range trials {
		report.Trials = append(report.Trials, current.measureTrial(finished))
	}
	return errors.Join(verification.GetError(), current.recorder.checkTimestampOrder())
}

func (s *session) prepareBenchmark(isMerchantShared bool) (*workload.Benchmark, error) {
	evidenceKey, err := config.ReadEvidenceKey(s.cluster.GetClusterFile())
	if err != nil {
		return nil, err
	}
	options := workload.Options{Workload: "mixed", IsAmountsOnly: true, AccountCount: s.options.AccountCount, Namespace: "stalls", EvidenceSampleSize: evidenceSampleSize, EvidenceKey: evidenceKey}
	if isMerchantShared {
		options.SharedMerchant = sharedMerchantID
	}
	benchmark, err := workload.Prepare(s.ctx, s.client, options)
	if err == nil {
		s.merchantID = benchmark.GetMerchantID()
	}
	return benchmark, err
}

// runTrials keeps the load running through all trials.
func (s *session) runTrials(benchmark *workload.Benchmark, runTrial func(*session) (trial, error), trialCount int) (trials []trial, err error) {
	var isFinished atomic.Bool
	trialErrors := make(chan error, 1)
	runAll := func() (err error) {
		defer isFinished.Store(true)
		for wait.Sleep(s.ctx, s.options.PreloadTime+warmupTime); len(trials) < trialCount && err == nil; {
			// The random part moves the fault relative to the heartbeats.
			wait.Sleep(s.ctx, 500*time.Millisecond+rand.N(200*time.Millisecond))
			var finished trial
			finished, err = runTrial(s)
			trials, err = append(trials, finished), cmp.Or(err, s.ctx.Err())
		}
		return err
	}
	_, err = benchmark.Run(s.ctx, workload.Load{
		Rate: s.options.Rate, Duration: maxRunTime, OnResult: s.recorder.addResult, ShouldStop: isFinished.Load,
		OnStart: func(startTime time.Time) {
			s.recorder.startTime = startTime
			go func() { trialErrors <- runAll() }()
		},
	})
	if !s.recorder.startTime.IsZero() {
		err = errors.Join(<-trialErrors, err)
	}
	return trials, err
}

func (s *session) measureTrial(finished trial) Metrics {
	metrics := s.recorder.measureWindow(finished.faulted)
	maps.Copy(metrics, finished.metrics)
	warmupEnd := int((s.options.PreloadTime + warmupTime).Milliseconds())
	metrics["baseline_late_permille"] = s.recorder.getLatePermille(window{warmupEnd / 2, warmupEnd})
	metrics["late_permille"] = s.recorder.getLatePermille(window{finished.faulted.start + recoveryLimit, finished.faulted.end})
	if finished.normal.end > 0 {
		compared := window{finished.faulted.start + finished.adaptationTime, finished.faulted.end}
		finished.normal.end -= inFlightTime
		for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99} {
			actual, normal := s.recorder.getQuantile(compared, quantile), s.recorder.getQuantile(finished.normal, quantile)
			metrics[name+"_us"], metrics["normal_"+name+"_us"], metrics[name+"_percent_of_normal"] = actual, normal, 100*actual/max(1, normal)
			if finished.returned.end > 0 {
				metrics[returnPrefix+name+"_percent_of_normal"] = 100 * s.recorder.getQuantile(finished.returned, quantile) / max(1, normal)
			}
		}
	}
	if finished.returned.end > 0 {
		returned := s.recorder.measureWindow(finished.returned)
		for _, name := range []string{metricStall, metricMaxLatency, metricErrors, metricRecovery} {
			metrics[returnPrefix+name] = returned[name]
		}
	}
	return metrics
}

// recordWindow returns the window from before action until minDuration has passed and action has returned.
func (s *session) recordWindow(minDuration time.Duration, action func() error) (window, error) {
	start, endTime := s.recorder.getOffset(), time.Now().Add(minDuration)
	err := action()
	wait.Sleep(s.ctx, time.Until(endTime))
	return window{start, s.recorder.getOffset()}, err
}

func (s *session) waitUntil(check func() error) error {
	return wait.PollUntilSuccess(s.ctx, pollInterval, waitTimeout, check)
}

func (s *session) waitForRepair() error {
	return s.waitUntil(func() error {
		_, err := devcluster.GetRepairedStores(s.ctx, s.client)
		return err
	})
}
