// Package chaos runs the checker's traffic against real processes, injects faults into a local
// cluster meanwhile, and checks the recorded history.
package chaos

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/testing/checker"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/faults/localcluster"
	"github.com/kalden/kalden/internal/testing/workload"
)

const (
	// progressDuration is the end of the load, in which every call must get a definite answer.
	progressDuration = 2 * time.Second
	timelineInterval = time.Second
	// contendedRate is the transfers per second between nearly empty accounts, up to maxContendedShare.
	contendedRate     = 250
	maxContendedShare = 0.1
	// searchRate is the searches per second.
	searchRate = 5
	// sampleSize is checker.Options.SampleSize.
	sampleSize = 50_000
	maxRate    = 1_000_000
)

// Options configures a run.
type Options struct {
	// Seed selects the traffic and the faults. The timing of real processes is not reproducible.
	Seed uint64
	// Rate and ReadRate are the new transfers, and the reads, per second.
	Rate, ReadRate float64
	AccountCount   int
	// Faults are injected for Duration. The load continues for RecoveryTime, and then for a period in
	// which every call must get an answer.
	Duration, RecoveryTime time.Duration
	// FaultInterval is the mean time between two faults of one schedule. Each group of faults has a schedule.
	FaultInterval time.Duration
	// Faults, if not empty, names the only faults to inject.
	Faults []string
	// Identity is that of the client's credential.
	Identity string
	// RootKey is the public evidence root key.
	RootKey ed25519.PublicKey
	// OnEvent is called from any goroutine at each fault and stage.
	OnEvent func(Event)
}

// Validate returns an error that names the first unusable option.
func (o *Options) Validate(isInstrumented bool) error {
	switch {
	case !(o.Rate > 0 && o.Rate <= maxRate):
		return fmt.Errorf("rate=%v must be above 0 and at most %d", o.Rate, maxRate)
	case !(o.ReadRate >= 0 && o.ReadRate <= maxRate):
		return fmt.Errorf("read rate=%v must be from 0 to %d", o.ReadRate, maxRate)
	case o.AccountCount < 1:
		return fmt.Errorf("accounts=%d must be positive", o.AccountCount)
	case o.Duration <= 0 || o.RecoveryTime < 0 || o.FaultInterval <= 0:
		return fmt.Errorf("duration=%s and fault interval=%s must be positive, and recovery=%s must not be negative", o.Duration, o.FaultInterval, o.RecoveryTime)
	}
	err := faults.CheckNames(&localcluster.Instrumented{}, o.Faults)
	if err == nil && !isInstrumented && faults.CheckNames(&localcluster.Cluster{}, o.Faults) != nil {
		return fmt.Errorf("faults=%v need --instrument", o.Faults)
	}
	return err
}

// Report is the result of a run.
type Report struct {
	Seed     uint64  `json:"seed"`
	Rate     float64 `json:"rate"`
	IsPassed bool    `json:"passed"`
	checker.Report
	// FaultCounts holds the number of injected faults by kind.
	FaultCounts map[string]int      `json:"fault_counts"`
	Events      []Event             `json:"events"`
	Timeline    []workload.Interval `json:"timeline"`
	// History is nil if the run ended before the ledger was read out.
	History *checker.History `json:"-"`
}

// Run loads a cluster that has never had another client, and checks the history. It injects faults
// into local, or none if local is nil. The report is partial if the error is not a violation, and
// nil if the load did not start.
func Run(ctx context.Context, cluster *client.Client, local *devcluster.Cluster, options Options) (*Report, error) {
	if err := options.Validate(local != nil && local.GetFaultsFile() != ""); err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	events := &eventLog{onEvent: options.OnEvent, faultCounts: map[string]int{}}
	var target *localcluster.Cluster
	if local != nil {
		target = localcluster.Start(ctx, local, cluster, localcluster.Options{Seed: options.Seed, OnFault: events.addEvent, OnStep: events.addStep, OnFailure: abort})
		defer target.Close()
		target.CallInjector((*faults.Injector).SaveDisks)
		target.PollStatus()
		if err := local.WaitUntilHealthy(ctx); err != nil {
			return nil, err
		}
	}
	loop := eventloop.NewRunner()
	go loop.Run(ctx)
	connection := &environment{Loop: loop, ctx: ctx, client: cluster}
	traffic := checker.NewTraffic(connection, checker.Options{
		Seed: options.Seed, AccountCount: options.AccountCount, Callers: []string{options.Identity}, RootKey: options.RootKey,
		ContentionRate: min(contendedRate/options.Rate, maxContendedShare), HasHiddenRetries: true, SampleSize: sampleSize,
		OperationRate: min(contendedRate/options.Rate, maxContendedShare) / 2, SearchRate: min(searchRate/options.ReadRate, 1),
	})
	if err := waitForCallback(ctx, traffic.Prepare); err != nil {
		return nil, fmt.Errorf("prepare accounts: %w", err)
	}

	// The restarts at the end of Duration take some more time.
	measured := &measurement{startTime: time.Now(), timeline: workload.NewTimeline(options.Duration+options.RecoveryTime+time.Hour, timelineInterval)}
	events.startTime = measured.startTime
	connection.measurement.Store(measured)
	err := runLoad(ctx, traffic, options, func(ctx context.Context) error {
		events.addStage("load starts")
		if local == nil {
			wait.Sleep(ctx, options.Duration)
		} else if err := injectFaults(ctx, target, local, options); err != nil {
			return err
		}
		events.addStage("faults have ended")
		wait.Sleep(ctx, options.RecoveryTime)
		events.addStage("every call must be answered")
		traffic.RequireProgress()
		wait.Sleep(ctx, progressDuration)
		return ctx.Err()
	})
	connection.measurement.Store(nil)

	report := &Report{Seed: options.Seed, Rate: options.Rate}
	if err == nil {
		err = report.checkHistory(ctx, traffic, events)
	}
	if err == nil && local != nil {
		events.addStage("waiting for three replicas of every range")
		err = target.WaitForRepair()
	}
	if err == nil && local != nil {
		events.addStage("restoring the backup, if there is one")
		err = target.RestoreBackup()
	}
	if cause := context.Cause(ctx); !errors.Is(err, cause) {
		err = errors.Join(cause, err)
	}
	events.mutex.Lock()
	defer events.mutex.Unlock()
	report.IsPassed, report.Timeline = err == nil, measured.timeline.ListIntervals()
	report.Events, report.FaultCounts = events.events, events.faultCounts
	return report, err
}

// injectFaults returns once options.Duration has passed and the cluster is available again.
func injectFaults(ctx context.Context, target *localcluster.Cluster, local *devcluster.Cluster, options Options) (err error) {
	if len(options.Faults) == 0 {
		options.Faults = faults.ListNames()
	}
	wait.Sleep(ctx, local.GetTimeout(faults.ObserverDelay))
	target.CallInjector(func(injector *faults.Injector) {
		injector.BeginFaults(options.Duration)
		for _, names := range injector.ListGroups(options.Faults) {
			injector.StartSchedule(names, options.FaultInterval)
		}
	})
	wait.Sleep(ctx, options.Duration)
	target.CallInjector(func(injector *faults.Injector) {
		injector.EndFaults()
		err = local.WaitUntilReady(ctx) // On the loop, so that no decommissioned node stops meanwhile.
	})
	return err
}

func (r *Report) checkHistory(ctx context.Context, traffic *checker.Traffic, events *eventLog) error {
	events.addStage("reading the ledger out")
	histories := make(chan *checker.History, 1)
	err := waitForCallback(ctx, func(done func(error)) {
		traffic.Finish(func(history *checker.History, err error) {
			histories <- history
			done(err)
		})
	})
	if err != nil {
		return fmt.Errorf("read the ledger out: %w", err)
	}
	events.addStage("checking the history")
	r.History = <-histories
	r.Report = checker.Check(r.History)
	return r.Err()
}

// runLoad sends open-loop load while body runs.
func runLoad(ctx context.Context, traffic *checker.Traffic, options Options, body func(context.Context) error) error {
	loadContext, stopLoad := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer stopLoad()
	group.Go(func() { repeatAtRate(loadContext, options.Rate, traffic.StartTransfer) })
	group.Go(func() { repeatAtRate(loadContext, options.ReadRate, traffic.StartRead) })
	return body(ctx)
}

// repeatAtRate calls start rate times per second until ctx ends.
func repeatAtRate(ctx context.Context, rate float64, start func()) {
	for startTime, startedCount := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for dueCount := int(time.Since(startTime).Seconds() * rate); startedCount < dueCount && ctx.Err() == nil; startedCount++ {
			start()
		}
	}
}

func waitForCallback(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
