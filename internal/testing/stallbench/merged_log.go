package stallbench

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/operations/slowrequests"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	// timelineStep is the period, in milliseconds, of one line of the client's timeline.
	timelineStep = 100
	// logTimeLayout is that of slog's text handler. Lines that start with it sort by time.
	logTimeLayout = "time=2006-01-02T15:04:05.000Z07:00"
)

// writeLog merges the logs of all processes with the trials, the slow requests and the client's timeline, by time.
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
	options, err := client.LoadOptions(s.cluster.GetClusterFile())
	if err != nil {
		return err
	}
	events, err := slowrequests.FetchEvents(s.ctx, options, &kaldenv1.ListSlowRequestsRequest{})
	if err != nil {
		return err
	}
	for _, event := range events {
		lines = append(lines, fmt.Appendf(nil, "time=%s msg=slow_%s process=%s duration_ms=%.1f count=%d detail=%q\n",
			event.StartTime, event.Kind, event.Gateway, event.DurationMs, event.MergedCount, slowrequests.DescribeEvent(event)))
	}
	slices.SortFunc(lines, bytes.Compare)
	if err := os.MkdirAll(filepath.Dir(path), config.DirectoryMode); err != nil {
		return err
	}
	return os.WriteFile(path, bytes.Join(lines, nil), config.PublicMode)
}
