package history

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// historyJournalID is the journal whose head is the Progress. It has no items.
const historyJournalID = 8

// ErrNoSnapshotRestore reports a call about the history of a cluster that never lacked any.
var ErrNoSnapshotRestore = errors.New("the cluster was not restored from a snapshot, so it has all its history")

// Progress describes the records that a restore from a snapshot has omitted. It only tells background work when to
// start, and operators how far the attachment is: each range decides by itself whether it can answer a read.
type Progress struct {
	// Timestamp and TreeSize are those of the snapshot.
	Timestamp uint64 `json:"timestamp"`
	TreeSize  uint64 `json:"tree_size"`
	// Origin is that of kaldenv1.GetHistoryResponse, and BackupBase that of kaldenv1.PrepareBackupResponse.
	Origin     json.RawMessage `json:"origin"`
	BackupBase json.RawMessage `json:"backup_base"`
	// PublicKey verifies the pages of AttachHistory. It is empty if an earlier release has restored the cluster.
	PublicKey ed25519.PublicKey `json:"public_key,omitempty"`
	// Attached is ascending, and no two of its elements overlap or touch.
	Attached []indexSpan `json:"attached"`

	version uint64
}

// indexSpan is the records in [Start, End).
type indexSpan struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

func (h *Progress) countAttached() (count uint64) {
	for _, span := range h.Attached {
		count += span.End - span.Start
	}
	return count
}

// IsAttached reports whether the cluster has all its records.
func (h *Progress) IsAttached() bool { return h.countAttached() == h.TreeSize }

func (h *Progress) addSpan(added indexSpan) {
	spans := append(slices.Clone(h.Attached), added)
	slices.SortFunc(spans, func(first, second indexSpan) int { return cmp.Compare(first.Start, second.Start) })
	h.Attached = spans[:1]
	for _, span := range spans[1:] {
		if last := &h.Attached[len(h.Attached)-1]; span.Start <= last.End {
			last.End = max(last.End, span.End)
		} else {
			h.Attached = append(h.Attached, span)
		}
	}
}

// GetStatus returns nil for a cluster that was not restored from a snapshot.
func (h *Progress) GetStatus() *kaldenv1.HistoryStatus {
	if h.Timestamp == 0 {
		return nil
	}
	return &kaldenv1.HistoryStatus{SnapshotTimestamp: h.Timestamp, RecordCount: h.TreeSize, AttachedRecordCount: h.countAttached()}
}

// NewAppend returns the write that replaces the version of h that was read, or creates the first.
func (h *Progress) NewAppend() txn.JournalAppend {
	return txn.JournalAppend{JournalID: historyJournalID, ExpectedVersion: h.version, HeadValue: protocol.EncodeJSON(h)}
}

// ReadHistory returns the zero value for a cluster that was not restored from a snapshot. In any other
// it reads the journal each time, because a range recovery can set the progress back.
func (s *Service) ReadHistory(task *eventloop.Task, deadline time.Duration) (Progress, error) {
	if s.log.GetLastHead().SignedCheckpoint == nil {
		if _, err := s.log.WaitForHead(task, 0, deadline); err != nil {
			return Progress{}, err
		}
	}
	if s.log.GetLastHead().Snapshot.Timestamp == 0 {
		return Progress{}, nil
	}
	stored, err := eventloop.Await(task, func(done func(txn.JournalHead, error)) {
		s.transactions.ReadJournalHead(historyJournalID, deadline, done)
	})
	current := Progress{version: stored.Version}
	if err == nil {
		err = json.Unmarshal(stored.Value, &current)
	}
	if err != nil {
		return Progress{}, fmt.Errorf("read the progress of the history: %w", err)
	}
	return current, nil
}

// CheckHistory fails with txn.ErrMissingHistory until all history is attached. Work that reads the whole ledger calls it first.
func (s *Service) CheckHistory(task *eventloop.Task, deadline time.Duration) error {
	current, err := s.ReadHistory(task, deadline)
	if err == nil && !current.IsAttached() {
		return txn.MissingHistoryError{Bound: current.Timestamp}
	}
	return err
}
