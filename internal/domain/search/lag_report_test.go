package search

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/sealer"
)

type stoppedLoop struct {
	eventloop.Loop
	now time.Duration
}

func (l stoppedLoop) Now() time.Duration { return l.now }

func TestIndexerSaysWhyOnlyWhileItIsBehind(t *testing.T) {
	var report lagReport
	runStep := func(now, lag time.Duration, recordCount uint64) string {
		var output bytes.Buffer
		release := sealer.Release{TreeSize: 1_000_000, Timestamp: uint64(time.Hour)}
		batch := derivation{storedTotals: storedTotals{RecordCount: recordCount}, lastTimestamp: uint64(time.Hour - lag)}
		report.readDuration, report.writeDuration = report.readDuration+4*time.Second, report.writeDuration+time.Second
		report.logIfBehind(Options{Loop: stoppedLoop{now: now}, Logger: slog.New(slog.NewTextHandler(&output, nil))}, &batch, release, sealer.Paced)
		return output.String()
	}
	require.Empty(t, runStep(5*time.Second, time.Minute, 1000))
	require.Empty(t, runStep(10*time.Second, time.Minute, 2000))
	require.Contains(t, runStep(15*time.Second, time.Minute, 3000),
		"lag=1m0s record_count=3000 released_count=1000000 records_per_second=200 yields_to_transfers=true reading_percent=80 deriving_percent=0 writing_percent=20")
	require.Empty(t, runStep(20*time.Second, time.Minute, 4000))
	require.Empty(t, runStep(30*time.Second, maxSilentLag, 5000))
	require.Empty(t, runStep(50*time.Second, time.Minute, 1_000_000), "an idle ledger's last record may be old")
}
