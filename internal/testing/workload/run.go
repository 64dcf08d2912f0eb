package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// LatencyTarget is the p99 latency up to which a rate counts as sustained.
	LatencyTarget = 50 * time.Millisecond
	// missLatency is the least latency that a miss counts as, however early it was refused.
	missLatency = 5 * time.Second
	// callsPerScheduler is the calls per second that one scheduler goroutine sends.
	callsPerScheduler = 200_000
	// minThreadCount leaves a thread for results while another sends or collects garbage.
	minThreadCount   = 2
	progressInterval = 100 * time.Millisecond

	maxRate          = 100_000_000
	maxDuration      = 7 * 24 * time.Hour
	maxIntervalCount = 100_000
)

// Kind is the type of a generated call.
type Kind string

// Kinds. The first three are transfers.
const (
	KindTransfer Kind = "transfer"
	// KindRetry repeats a committed transfer.
	KindRetry Kind = "retry"
	// KindRefusal overdraws its account.
	KindRefusal   Kind = "refusal"
	KindBalance   Kind = "balance"
	KindLookup    Kind = "lookup"
	KindStatement Kind = "statement"
	// KindNextPage continues a KindStatement, and is scheduled at its arrival.
	KindNextPage Kind = "next_page"
)

// Result describes one finished call.
type Result struct {
	Kind Kind
	// Scheduled and Completed count from the start of the run, which is the start of the ramp.
	Scheduled, Completed time.Duration
	// IsMiss is set if the call got no final answer: it timed out or was refused for overload.
	IsMiss     bool
	IsMerchant bool
	// Request and Transfer are set for transfers, and Err for reads that failed.
	Request  *kaldenv1.TransferRequest
	Transfer *kaldenv1.TransferResult
	Err      error
	// EntryCount is the size of a statement page.
	EntryCount int
}

// Load is the schedule of a run.
type Load struct {
	// Rate is transfers per second. Reads come on top.
	Rate float64
	// The rate rises linearly from zero during Ramp. Warmup and then the measured Duration follow at the full rate.
	Ramp, Warmup, Duration time.Duration
	// TimelineInterval, if set, is the resolution of Report.Timeline.
	TimelineInterval time.Duration
	// StartTime, if set, is when the run starts, so that several benchmarks measure the same interval. It must not have passed.
	StartTime time.Time
	// OnStart, if set, is called with the time from which Result counts.
	OnStart func(time.Time)
	// OnResult, if set, is called concurrently for every call. It must not block.
	OnResult func(Result)
	// ShouldStop, if set, is polled and ends the run early. The rates of the Report are then too low.
	ShouldStop func() bool
	// ReadCPU, if set, returns the CPU time used so far by each role, for Report.CPUPerTransfer.
	ReadCPU func() (map[string]time.Duration, error)
	// ReadNodeUsage, if set, returns the bytes written to the nodes' disk so far, and the highest resident memory that a node has had.
	ReadNodeUsage func() (writtenBytes, peakResidentBytes uint64, err error)
}

// Validate returns an error that names the first unusable field. Search ignores Rate, so zero is valid.
func (l *Load) Validate() error {
	switch {
	case !(l.Rate >= 0 && l.Rate <= maxRate):
		return fmt.Errorf("rate=%v must be from 0 to %d", l.Rate, maxRate)
	case l.Duration < time.Millisecond || l.Duration > maxDuration:
		return fmt.Errorf("duration=%s must be from 1ms to %s", l.Duration, maxDuration)
	case l.Warmup < 0 || l.Warmup > maxDuration:
		return fmt.Errorf("warmup=%s must be from 0 to %s", l.Warmup, maxDuration)
	case l.Ramp < 0 || l.Ramp > maxDuration:
		return fmt.Errorf("ramp=%s must be from 0 to %s", l.Ramp, maxDuration)
	case !l.StartTime.IsZero() && l.Rate == 0:
		return fmt.Errorf("start time=%s needs a rate", l.StartTime.Format(time.RFC3339))
	case l.TimelineInterval != 0 && l.TimelineInterval < l.getTimelineLength()/maxIntervalCount:
		return fmt.Errorf("timeline=%s must be at least %s", l.TimelineInterval, l.getTimelineLength()/maxIntervalCount)
	}
	return nil
}

func (l *Load) getMeasurementStart() time.Duration { return l.Ramp + l.Warmup }

func (l *Load) getEnd() time.Duration { return l.getMeasurementStart() + l.Duration }

// getScheduledTime returns the time of the run at which the transfer with a zero-based number is due.
func (l *Load) getScheduledTime(number int) time.Duration {
	timeAtFullRate := float64(number) / l.Rate * float64(time.Second)
	if timeAtFullRate < float64(l.Ramp/2) {
		return time.Duration(math.Sqrt(2 * float64(l.Ramp) * timeAtFullRate))
	}
	return time.Duration(timeAtFullRate) + l.Ramp/2
}

// getTimelineLength returns the time that the timeline covers: the measurement, or the whole of a run with a ramp.
func (l *Load) getTimelineLength() time.Duration {
	if l.Ramp > 0 {
		return l.getEnd()
	}
	return l.Duration
}

// getTimelineStart returns the time of the run at which interval 0 starts. The measurement starts with an interval.
func (l *Load) getTimelineStart() time.Duration {
	earlierCount := (l.getTimelineLength() - l.Duration + l.TimelineInterval - 1) / l.TimelineInterval
	return l.getMeasurementStart() - earlierCount*l.TimelineInterval
}

// findInterval returns the index of the interval of the timeline that contains offset, a time of the run.
func (l *Load) findInterval(offset time.Duration) (index int, exists bool) {
	if l.TimelineInterval == 0 || offset < l.getEnd()-l.getTimelineLength() || offset >= l.getEnd() {
		return 0, false
	}
	return int((offset - l.getTimelineStart()) / l.TimelineInterval), true
}

// isMeasured reports whether a time of the run is after the warm-up and before the end.
func (l *Load) isMeasured(offset time.Duration) bool {
	return offset >= l.getMeasurementStart() && offset < l.getEnd()
}

// run is the state that the generators of one run share.
type run struct {
	client    AsyncClient
	mix       mix
	accounts  *accountSet
	history   *history
	load      Load
	startTime time.Time
	// getElapsedTime returns the time since the start of the run.
	getElapsedTime func() time.Duration
	// The measured milliseconds in which any transfer, or one of the merchant, committed.
	anyCommits, merchantCommits activityMap
	isStopped                   atomic.Bool
	// logReaders is nil without Options.LogReader.
	logReaders *logReaders
	// gateways are those of Options.
	gateways []kaldenv1.AdminClient
}

// Run sends load, waits for every result, and settles the unknown outcomes.
func (b *Benchmark) Run(ctx context.Context, load Load) (*Report, error) {
	return b.runLoad(ctx, load, false)
}

// runLoad is Run. With stopOnFailure it stops sending once the rate cannot be sustained any more.
func (b *Benchmark) runLoad(ctx context.Context, load Load, stopOnFailure bool) (*Report, error) {
	if err := load.Validate(); err != nil {
		return nil, err
	}
	if load.Rate == 0 {
		return nil, errors.New("rate=0 must be positive outside a search")
	}
	if b.options.ShouldLimitThreads {
		// Go wakes an idle thread for every goroutine that becomes runnable, which costs more than the calls.
		threadCount := minThreadCount + int(load.Rate*float64(1+b.mix.readsPerTransfer)/callsPerScheduler)
		if b.options.LogReader != nil {
			threadCount += logReaderThreadCount
		}
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(threadCount, runtime.GOMAXPROCS(0))))
	}
	r := &run{client: b.client, mix: b.mix, accounts: b.accounts, history: b.history, load: load, gateways: b.options.Gateways}
	if b.options.LogReader != nil {
		var err error
		if r.logReaders, err = startLogReaders(ctx, b.options.LogReader, b.history); err != nil {
			return nil, fmt.Errorf("start the log readers: %w", err)
		}
		defer r.logReaders.stopReading()
	}
	if err := waitForStartTime(ctx, load.StartTime); err != nil {
		return nil, err
	}
	report, err := r.executeLoad(ctx, stopOnFailure, b.options.OnProgress)
	if err != nil {
		return nil, err
	}
	report.Workload, report.AccountCount = b.options.Workload, b.options.AccountCount
	if b.mix.isApp {
		report.AgedAccountCount = b.accounts.agedCount
	}
	if r.logReaders != nil {
		if err := r.logReaders.reportLags(ctx, report); err != nil {
			report.IsSustained = false
			return report, fmt.Errorf("log readers: %w", err)
		}
	}
	return report, b.settleUnknownOutcomes(ctx)
}

func waitForStartTime(ctx context.Context, startTime time.Time) error {
	if delay := time.Since(startTime); !startTime.IsZero() && delay > 0 {
		return fmt.Errorf("start time=%s passed %s before the end of the preparation", startTime.Format(time.RFC3339), delay.Round(time.Millisecond))
	}
	return sleepUntil(ctx, startTime)
}

func (r *run) executeLoad(ctx context.Context, stopOnFailure bool, onProgress func(string, int64, int64)) (*Report, error) {
	r.anyCommits, r.merchantCommits = newActivityMap(r.load.Duration), newActivityMap(r.load.Duration)
	callRate := r.load.Rate * float64(1+r.mix.readsPerTransfer)
	generators := make([]*generator, min(int(callRate/callsPerScheduler)+1, runtime.GOMAXPROCS(0)))
	for index := range generators {
		generators[index] = newGenerator(r, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	}
	r.startTime, r.getElapsedTime = time.Now(), func() time.Duration { return time.Since(r.startTime) }
	if r.load.OnStart != nil {
		r.load.OnStart(r.startTime)
	}
	var schedulers sync.WaitGroup
	for index, g := range generators {
		schedulers.Go(func() { g.runSchedule(index, len(generators)) })
	}

	observer := startObserver(ctx, r.gateways, r.startTime.Add(r.load.getMeasurementStart()), r.load.Rate)
	stage := fmt.Sprintf("sending %.0f transfers/s", r.load.Rate)
	// waitUntil supervises the run until offset, and then reads the resources used so far.
	waitUntil := func(offset time.Duration) (usage resourceUsage, err error) {
		for elapsed := time.Since(r.startTime); elapsed < offset && !r.isStopped.Load(); elapsed = time.Since(r.startTime) {
			onProgress(stage, int64(elapsed/time.Second), int64((r.load.getEnd()+time.Second-1)/time.Second))
			time.Sleep(min(progressInterval, offset-elapsed))
			r.isStopped.Store(ctx.Err() != nil || (r.load.ShouldStop != nil && r.load.ShouldStop()) || (stopOnFailure && r.hasFailed(generators)))
		}
		if r.load.ReadCPU != nil {
			usage.cpu, err = r.load.ReadCPU()
		}
		if r.load.ReadNodeUsage != nil && err == nil {
			usage.writtenBytes, usage.peakResidentBytes, err = r.load.ReadNodeUsage()
		}
		return usage, err
	}
	startUsage, startErr := waitUntil(r.load.getMeasurementStart())
	endUsage, endErr := waitUntil(r.load.getEnd())
	observed := observer.finishObservation(ctx)
	schedulers.Wait()

	total := newStatistics()
	for _, g := range generators {
		total.mergeStatistics(&g.statistics)
	}
	r.history.committedCount += total.committedCount
	if err := errors.Join(ctx.Err(), startErr, endErr); err != nil {
		return nil, err
	}
	report := r.buildReport(&total, startUsage, endUsage)
	report.Observation = observed
	return report, nil
}

// hasFailed reports whether more than 1% of the transfers that the run measures are late already.
func (r *run) hasFailed(generators []*generator) bool {
	var lateCount int64
	for _, g := range generators {
		g.mutex.Lock()
		lateCount += g.statistics.transfers.lateCount
		g.mutex.Unlock()
	}
	return float64(lateCount) > r.load.Rate*r.load.Duration.Seconds()/100
}

// runSchedule sends transfers number first, first+step and so on at their scheduled times, however
// late the results are, and then waits for the results.
func (g *generator) runSchedule(first, step int) {
	defer g.inFlight.Wait()
	var now time.Duration
	for number := first; !g.isStopped.Load(); number += step {
		scheduled := g.load.getScheduledTime(number)
		if scheduled >= g.load.getEnd() {
			return
		}
		for now < scheduled && !g.isStopped.Load() {
			if now = time.Since(g.startTime); now < scheduled {
				time.Sleep(min(scheduled-now, progressInterval))
			}
		}
		g.sendCalls(scheduled)
	}
}

func (r *run) markAcknowledgement(result *Result) {
	if result.Kind == KindTransfer && !result.IsMiss && r.load.isMeasured(result.Completed) {
		r.anyCommits.markTime(result.Completed - r.load.getMeasurementStart())
		if r.logReaders != nil && result.Transfer.Outcome == kaldenv1.Outcome_COMMITTED {
			r.logReaders.sampleCommit(result.Transfer.CommitTimestamp, r.startTime.Add(result.Completed))
		}
		if result.IsMerchant {
			r.merchantCommits.markTime(result.Completed - r.load.getMeasurementStart())
		}
	}
}
