package stallbench

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/server/config"
)

const (
	// timelineStep is the period, in milliseconds, of one line of the client's timeline.
	timelineStep = 100
	// logTimeLayout is that of slog's text handler. Lines that start with it sort by time.
	logTimeLayout = "time=2006-01-02T15:04:05.000Z07:00"
)

// writeLog merges the logs of all processes with the trials and the client's timeline, by time.
func (s *session) writeLog(path string, trials []trial) error {
	var lines [][]byte
	addLine := func(offset int, format string, arguments ...any) {
		line := s.recorder.startTime.Add(time.Duration(offset)*time.Millisecond).AppendFormat(nil, logTimeLayout)
		lines = append(lines, fmt.Appendf(line, " "+format+"\n", arguments...))
	}
	for index, finished := range trials {
		addLine(finished.faulted.start, "msg=fault trial=%d", index+1)
		addLine(finished.faulted.end, `msg="end of fault" trial=%d`, index+1)
	}
	for start := 0; start+timelineStep < len(s.recorder.slots); start += timelineStep {
		period := window{start, start + timelineStep}
		metrics := s.recorder.measureWindow(period)
		addLine(start, "msg=client late_permille=%d max_latency_ms=%d max_read_latency_ms=%d error_count=%d commits_per_second=%d",
			s.recorder.getLatePermille(period), metrics[metricMaxLatency], metrics[metricMaxReadLatency], metrics[metricErrors], metrics[metricCommitRate])
	}
	for _, process := range s.cluster.ListProcesses() {
		content, err := os.ReadFile(process.LogFile)
		if err != nil {
			return err
		}
		lines = slices.AppendSeq(lines, bytes.Lines(content))
	}
	slices.SortFunc(lines, bytes.Compare)
	if err := os.MkdirAll(filepath.Dir(path), config.DirectoryMode); err != nil {
		return err
	}
	return os.WriteFile(path, bytes.Join(lines, nil), config.PublicMode)
}
