package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

var errUnreadable = errors.New("the store answers reads of other files, but not of this one")

// IsLost tells the loss of a file from a failure to reach the store.
func IsLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errUnreadable) || errors.Is(err, syscall.EIO)
}

// RepeatRead follows a read of path that failed with firstErr. The file counts as lost if that recurs after an answered read of another file.
func RepeatRead(readFile func(path string) ([]byte, error), path string, firstErr error) ([]byte, error) {
	isReachable := func() bool {
		_, err := readFile(ProbePath)
		return err == nil || IsLost(err)
	}
	if !isReachable() {
		return nil, firstErr
	}
	content, err := readFile(path)
	if err != nil && isReachable() {
		err = fmt.Errorf("%w: %w", errUnreadable, err)
	}
	return content, err
}
