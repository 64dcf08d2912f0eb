package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"time"
)

const profileDuration = 10 * time.Second

// writeProfilesOnSignal writes cpu.prof and heap.prof to directory after each SIGUSR1. A node has
// no client credentials with which to guard a profiling endpoint.
func writeProfilesOnSignal(ctx context.Context, directory string) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
			slog.Info("wrote profiles", "directory", directory, "error", writeProfiles(directory))
		}
	}
}

func writeProfiles(directory string) error {
	var cpu, heap bytes.Buffer
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	time.Sleep(profileDuration)
	pprof.StopCPUProfile()
	return errors.Join(
		pprof.WriteHeapProfile(&heap),
		os.WriteFile(filepath.Join(directory, "cpu.prof"), cpu.Bytes(), 0o600),
		os.WriteFile(filepath.Join(directory, "heap.prof"), heap.Bytes(), 0o600),
	)
}
