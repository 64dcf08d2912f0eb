package sealer

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// ReadLeafRun returns exactly count sealed leaves from startIndex on, as background work. Unlike ReadLeaves, it
// reads them all at once and has no limit in bytes, so the caller must bound count.
func (s *Sealer) ReadLeafRun(task *eventloop.Task, startIndex, count uint64, deadline time.Duration) ([][]byte, error) {
	reader, err := s.newLogReader(task, startIndex+count, deadline)
	if err != nil {
		return nil, err
	}
	if treeSize := reader.head.Tree.Size; startIndex+count > treeSize {
		return nil, fmt.Errorf("%w: the sealed log has tree_size=%d, expected at least %d", txn.ErrUnavailable, treeSize, startIndex+count)
	}
	reader.pacing = Paced
	return reader.readRun(startIndex, startIndex+count, 0)
}
