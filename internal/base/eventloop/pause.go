package eventloop

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minPauseDuration exceeds the time slice of the Go scheduler.
	minPauseDuration = 20 * time.Millisecond
	// usageSampleInterval is the least time between two samples of the process's resource usage.
	usageSampleInterval = 10 * time.Millisecond
)

// Pause is a period in which a loop had work and started no batch.
type Pause struct {
	StartTime, Duration time.Duration
	// IsInBatch is false if the loop woke up late for a timer.
	IsInBatch bool
	// ProcessUsage covers the pause, and up to usageSampleInterval of work before it. A process that
	// was stopped, or whose virtual machine was, has used almost no CPU time.
	ProcessUsage
}

// ProcessUsage counts the resources that all threads of the process have used.
type ProcessUsage struct {
	UserTime, SystemTime            time.Duration
	PageFaultCount, PreemptionCount int64
}

func (p Pause) String() string {
	cause := "late wake-up"
	if p.IsInBatch {
		cause = "long batch"
	}
	return fmt.Sprintf("%s; the process had user_ms=%d system_ms=%d page_faults=%d preemptions=%d",
		cause, p.UserTime.Milliseconds(), p.SystemTime.Milliseconds(), p.PageFaultCount, p.PreemptionCount)
}

type pauseDetector struct {
	onPause    func(Pause)
	usage      ProcessUsage
	sampleTime time.Duration
}

// ReportPauses makes the loop call onPause after each of its pauses. Call it before Run.
func (r *Runner) ReportPauses(onPause func(Pause)) { r.pauses.onPause = onPause }

// MeasureProcessUsage returns the totals since the process started.
func MeasureProcessUsage() ProcessUsage {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return ProcessUsage{time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano()), usage.Minflt + usage.Majflt, usage.Nivcsw}
}

// checkInterval reports the interval from startTime to now if it is a pause.
func (d *pauseDetector) checkInterval(startTime, now time.Duration, isInBatch bool) {
	isPause := now-startTime >= minPauseDuration
	if d.onPause == nil || !isPause && now-d.sampleTime < usageSampleInterval {
		return
	}
	previous := d.usage
	d.sampleTime, d.usage = now, MeasureProcessUsage()
	if isPause {
		d.onPause(Pause{startTime, now - startTime, isInBatch, ProcessUsage{
			d.usage.UserTime - previous.UserTime, d.usage.SystemTime - previous.SystemTime,
			d.usage.PageFaultCount - previous.PageFaultCount, d.usage.PreemptionCount - previous.PreemptionCount,
		}})
	}
}
