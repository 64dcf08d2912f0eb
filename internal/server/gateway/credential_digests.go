package gateway

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/server/config"
)

const (
	// unknownDigest matches no entry, so its name is recorded again whatever it then is.
	unknownDigest = "unknown"
	// staleMarkerSuffix names an empty file that exists while only the names in the file of recordedDigests are reliable.
	staleMarkerSuffix = ".stale"
	// digestWriteTimeout lets two hung writes, and the record that follows them, end within the wait for an admission.
	digestWriteTimeout = 300 * time.Millisecond
)

var errWritePending = errors.New("the write has not finished yet")

// recordedAccess is the file with the concatenated SHA256 of the entries of each name, as of the last record.
type recordedAccess struct {
	Version int               `json:"version"`
	Digests map[string]string `json:"digests"`
}

// digestWrite is a replacement of the file that runs in the background.
type digestWrite struct {
	digests map[string]string
	result  <-chan error
}

// loadDigests returns nil at a gateway's first start.
func loadDigests(path string) map[string]string {
	var recorded recordedAccess
	readErr := config.ReadJSON(path, &recorded)
	_, markerErr := os.Stat(path + staleMarkerSuffix)
	if errors.Is(markerErr, fs.ErrNotExist) && (readErr == nil || errors.Is(readErr, fs.ErrNotExist)) {
		return recorded.Digests
	}
	slog.Warn("recording all credentials again, because their file is stale or unreadable", "path", path, "error", readErr)
	digests := map[string]string{}
	for name := range recorded.Digests {
		digests[name] = unknownDigest
	}
	return digests
}

func startWrite(write func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- write() }()
	return result
}

// waitForWrite returns errWritePending after writeTimeout.
func (l *credentialLog) waitForWrite(result <-chan error) error {
	var timeout <-chan time.Time
	if l.writeTimeout > 0 {
		timeout = time.After(l.writeTimeout)
	}
	select {
	case err := <-result:
		return err
	case <-timeout:
		return errWritePending
	}
}

// saveDigests logs the first of consecutive failures. Each later attempt to record repeats it.
func (l *credentialLog) saveDigests() {
	err := l.writeDigests()
	if err == nil {
		// No write is running, so the file stays current. A marker that remains only repeats records.
		_ = os.Remove(l.path + staleMarkerSuffix)
		l.isInvalidated = false
	} else if !l.hasSaveFailed {
		slog.Warn("cannot save the recorded credentials", "error", err)
	}
	l.isSaved, l.hasSaveFailed = err == nil, err != nil
}

// writeDigests returns nil once the file has recordedDigests. At most one write runs, so none replaces the file of a later one.
func (l *credentialLog) writeDigests() error {
	for {
		if l.runningWrite == nil {
			digests := maps.Clone(l.recordedDigests)
			l.runningWrite = &digestWrite{digests, startWrite(func() error {
				return config.WriteJSON(l.path, recordedAccess{config.FormatVersion, digests}, config.SecretMode)
			})}
		} else if l.writeTimeout > 0 && len(l.runningWrite.result) == 0 {
			return errWritePending // Its timeout has passed already.
		}
		write := l.runningWrite
		err := l.waitForWrite(write.result)
		if errors.Is(err, errWritePending) {
			return err
		}
		if l.runningWrite = nil; maps.Equal(write.digests, l.recordedDigests) {
			return err
		}
	}
}

// invalidateFile marks a file that could not be replaced in time, which writes no data. The next process then records all entries, instead of
// admitting one whose removal has committed since.
func (l *credentialLog) invalidateFile() {
	if l.isInvalidated {
		return
	}
	err := l.waitForWrite(startWrite(func() error {
		if err := os.WriteFile(l.path+staleMarkerSuffix, nil, config.SecretMode); err != nil {
			return err
		}
		return durable.SyncDirectory(filepath.Dir(l.path))
	}))
	l.isInvalidated = err == nil || errors.Is(err, errWritePending)
	if err != nil {
		slog.Warn("cannot invalidate the recorded credentials", "error", err)
	}
}
