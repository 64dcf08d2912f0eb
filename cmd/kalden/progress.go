package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
)

// progressLineInterval is the time between the lines of a stage that has not finished.
const progressLineInterval = 15 * time.Second

// stageProgress shows consecutive stages on standard error: a bar for the current one on a
// terminal, and a line for each finished or long one. It is safe for concurrent use.
type stageProgress struct {
	mutex     sync.Mutex
	stage     string
	startTime time.Time
	lineTime  time.Time
	bar       *progressbar.ProgressBar
}

func (p *stageProgress) showProgress(stage string, doneCount, totalCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stage != p.stage {
		p.printStage()
		p.stage, p.startTime, p.bar = stage, time.Now(), newProgressBar(totalCount, stage)
		p.lineTime = p.startTime
	}
	if time.Since(p.lineTime) >= progressLineInterval {
		p.lineTime = time.Now()
		_ = p.bar.Clear()
		fmt.Fprintf(standardError, "%s: %d after %.0f s\n", stage, doneCount, time.Since(p.startTime).Seconds())
	}
	_ = p.bar.Set64(doneCount) // A failed display does not fail the command.
}

func (p *stageProgress) finishStage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.printStage()
}

func (p *stageProgress) printStage() {
	if p.stage != "" {
		_ = p.bar.Finish()
		fmt.Fprintf(standardError, "%s: %.1f s\n", p.stage, time.Since(p.startTime).Seconds())
		p.stage = ""
	}
}
