package apiserver

import (
	"context"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/core"
)

const logLagInterval = time.Second

// logLagSampler tells admission control how far the backup and the index are behind.
type logLagSampler struct {
	backup, index admission.ReaderProgress
}

// sampleLogLag runs on the loop, and never returns. It reads nothing while the gateway has no bulk writes.
func (s *Server) sampleLogLag(task *eventloop.Task) {
	var sampler logLagSampler
	for {
		task.Sleep(s.core.Timing.Apply(logLagInterval))
		if s.scheduler.HasBulkWrites() {
			s.scheduler.SetLogLag(sampler.predictLag(task, s.core))
		} else {
			sampler = logLagSampler{}
			s.scheduler.SetLogLag(0)
		}
	}
}

// predictLag omits a reader whose position cannot be read. Its range is then unavailable, so the reader has stopped.
func (l *logLagSampler) predictLag(task *eventloop.Task, c *core.Core) (lag time.Duration) {
	deadline := c.Loop.Now() + core.DefaultTimeout
	head, err := c.Sealer.ReadHead(task, deadline)
	if err != nil {
		return 0
	}
	sealed := admission.LogPosition{RecordCount: head.Tree.Size, Timestamp: head.Timestamp}
	if attachment, err := c.Sealer.ReadStoredAttachment(task, deadline); err == nil && attachment.BackupID != 0 {
		lag = l.backup.PredictLag(c.Loop.Now(), admission.LogPosition{RecordCount: attachment.Release.TreeSize, Timestamp: attachment.Release.Timestamp}, sealed)
	}
	// A generation is the timestamp at which its build began.
	if index, err := c.Search.WaitForHead(context.Background(), task, 0, true, deadline); err == nil && index.Timestamp >= index.Generation {
		lag = max(lag, l.index.PredictLag(c.Loop.Now(), admission.LogPosition{RecordCount: index.RecordCount, Timestamp: index.Timestamp}, sealed))
	}
	return lag
}
