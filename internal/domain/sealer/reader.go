package sealer

import (
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// maxPageBytes ends a page of ReadLeaves early.
	maxPageBytes = 1 << 20
	// searchProbeCount bundles are read at once, so a search gains 4 bits per round trip.
	searchProbeCount = 15
	// waitPollInterval is how often the callers of WaitForHead, together, read the head.
	waitPollInterval = 50 * time.Millisecond
)

// WaitForHead returns a head whose tree holds every record that committed by timestamp.
func (s *Sealer) WaitForHead(task *eventloop.Task, timestamp uint64, deadline time.Duration) (*Head, error) {
	_, err := s.ReadHead(task, deadline)
	for err == nil && (s.head.version == 0 || s.head.Timestamp < timestamp) {
		if s.options.Loop.Now()+waitPollInterval >= deadline {
			return nil, newUnsealedError(s.head.Timestamp, timestamp)
		}
		task.Sleep(waitPollInterval)
		if s.options.Loop.Now()-s.headReadTime >= waitPollInterval {
			_, err = s.ReadHead(task, deadline)
		}
	}
	return s.head, err
}

func newUnsealedError(sealedTimestamp, timestamp uint64) error {
	return fmt.Errorf("the log is sealed up to timestamp %d, not yet %d: %w", sealedTimestamp, timestamp, protocol.ErrDeadlineExceeded)
}

// WaitForCurrentHead returns a head whose tree holds every record that committed before the call.
func (s *Sealer) WaitForCurrentHead(task *eventloop.Task, deadline time.Duration) (*Head, error) {
	timestamp, err := s.GetTimestamp(task, deadline)
	if err != nil {
		return nil, err
	}
	return s.WaitForHead(task, timestamp, deadline)
}

// LeafPage is a run of consecutive leaves and a head that covers them.
type LeafPage struct {
	Leaves [][]byte
	Head   *Head
}

// ReadLeaves returns at most count consecutive leaves from startIndex on. The page is empty
// only if startIndex is the size of the newest tree.
func (s *Sealer) ReadLeaves(task *eventloop.Task, pacing Pacing, startIndex uint64, count int, deadline time.Duration) (LeafPage, error) {
	reader, err := s.newLogReader(task, startIndex+uint64(count), deadline)
	if err != nil {
		return LeafPage{}, err
	}
	treeSize := reader.head.Tree.Size
	if startIndex > treeSize {
		return LeafPage{}, fmt.Errorf("%w: start_index=%d exceeds tree_size=%d", ErrInvalidArgument, startIndex, treeSize)
	}
	reader.pacing = pacing
	leaves, err := reader.readRun(startIndex, min(startIndex+uint64(count), treeSize), maxPageBytes)
	return LeafPage{Leaves: leaves, Head: reader.head}, err
}

// ProveConsistency returns the RFC 6962 proof that the tree of newSize leaves extends that of oldSize.
func (s *Sealer) ProveConsistency(task *eventloop.Task, oldSize, newSize uint64, deadline time.Duration) (tlog.TreeProof, error) {
	reader, _, err := s.newReleaseReader(task, "new_tree_size", newSize, deadline)
	switch {
	case err != nil:
		return nil, err
	case oldSize > newSize:
		return nil, fmt.Errorf("%w: old_tree_size=%d exceeds new_tree_size=%d", ErrInvalidArgument, oldSize, newSize)
	case oldSize == 0:
		return nil, nil
	}
	return tlog.ProveTree(int64(newSize), int64(oldSize), reader)
}

func (s *Sealer) readRecord(task *eventloop.Task, transferID uint64, deadline time.Duration) (txn.Evidence, evidence.Record, error) {
	var record evidence.Record
	row, err := eventloop.Await(task, func(done func(txn.Evidence, error)) {
		s.options.Transactions.ReadEvidence(transferID, deadline, done)
	})
	if err == nil {
		_, record, err = evidence.ParseStored(row.Value)
	}
	if err != nil {
		return row, record, fmt.Errorf("transfer_id=%d: %w", transferID, err)
	}
	return row, record, nil
}
