package sealer

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// attachmentJournalID is the journal whose head is the Attachment. It has no items.
const attachmentJournalID = 1

// Attachment names the backup that must store a checkpoint before its release. A cluster that is
// restored from that backup therefore extends every released checkpoint.
//
// Invariants:
//   - Without an attachment, a head is released only if it was read before a read that found none. The
//     first Release of an attachment is a head that was read after it began, so releases never go back.
//   - BackupID changes only at a request that names the current Epoch, which then increases. A request
//     that is delayed or repeated therefore cannot undo a later one.
type Attachment struct {
	Format int `json:"format"`
	// BackupID is zero if no backup is attached.
	BackupID uint64 `json:"backup_id"`
	Epoch    uint64 `json:"epoch"`
	// Release is the newest checkpoint that the backup has confirmed, or that first head. It is zero until
	// ReadAttachment has run.
	Release Release `json:"release"`
	// FirstTimestamp is that of the request that attached the backup. An earlier release leaves it zero.
	FirstTimestamp uint64 `json:"first_timestamp,omitempty"`
	// ScanTimestamp is the recovery point up to which the backup's last complete scan checked its files.
	ScanTimestamp uint64 `json:"scan_timestamp"`
	// SnapshotTimestamp is the cutoff of the backup's newest state snapshot.
	SnapshotTimestamp uint64 `json:"snapshot_timestamp,omitempty"`
	// MinReleaseTimestamp withholds an earlier Release. The recovery of a journal sets it if a newer one may have been served.
	MinReleaseTimestamp uint64 `json:"min_release_timestamp,omitempty"`
	// ConfirmedTimestamp equals that of Release if the backup has confirmed it.
	ConfirmedTimestamp uint64 `json:"confirmed_timestamp,omitempty"`
	// ChangeTimestamp is that of the kaldenv1.ConfirmBackupRequest that set ConfirmedTimestamp. An earlier release leaves it zero.
	ChangeTimestamp uint64 `json:"change_timestamp,omitempty"`
	// HeadTreeSize and HeadRescanTimestamp are those of the head at the last confirmation: a backup with that many records has every
	// commit that started below that timestamp. An earlier release leaves both zero.
	HeadTreeSize        uint64 `json:"head_tree_size,omitempty"`
	HeadRescanTimestamp uint64 `json:"head_rescan_timestamp,omitempty"`
	// IsSuperseded is set once another cluster has been restored from the backup. Gateways then sign no record.
	IsSuperseded bool `json:"is_superseded,omitempty"`

	version uint64
}

// AddsNothingAfter reports whether the attached backup, at recoveryPoint, already had every outcome up to Release.
func (a *Attachment) AddsNothingAfter(recoveryPoint uint64) bool {
	return a.ConfirmedTimestamp == a.Release.Timestamp && a.ChangeTimestamp != 0 && a.ChangeTimestamp <= recoveryPoint
}

// Detach removes the backup and begins the next epoch.
func (a *Attachment) Detach() {
	*a = Attachment{Format: journalFormat, Epoch: a.Epoch + 1, version: a.version}
}

func (a *Attachment) lacksRelease() bool { return a.BackupID != 0 && a.Release.SignedCheckpoint == nil }

// ReadStoredAttachment is ReadAttachment that writes nothing.
func (s *Sealer) ReadStoredAttachment(task *eventloop.Task, deadline time.Duration) (Attachment, error) {
	stored, err := eventloop.Await(task, func(done func(txn.JournalHead, error)) {
		s.options.Transactions.ReadJournalHead(attachmentJournalID, deadline, done)
	})
	current := Attachment{Format: journalFormat, Epoch: 1, version: stored.Version}
	if err == nil && stored.Version > 0 {
		err = json.Unmarshal(stored.Value, &current)
	}
	if err == nil && current.Format != journalFormat {
		err = fmt.Errorf("it has format=%d, but this binary supports %d", current.Format, journalFormat)
	}
	if err != nil {
		return Attachment{}, fmt.Errorf("read the backup attachment: %w", err)
	}
	if current.version > s.lastAttachment.version {
		s.lastAttachment = current
	}
	return current, nil
}

// writeAttachment fails with txn.ErrJournalConflict if the attachment has changed since changed was read.
func (s *Sealer) writeAttachment(task *eventloop.Task, changed Attachment, deadline time.Duration) error {
	write := txn.JournalAppend{JournalID: attachmentJournalID, ExpectedVersion: changed.version, HeadValue: protocol.EncodeJSON(changed)}
	_, err := eventloop.Await(task, func(done func(txn.JournalHead, error)) { s.options.Transactions.AppendJournal(write, deadline, done) })
	return err
}

// ReadAttachment returns the attachment. Whoever first reads a new one sets its Release, because the
// gateway that began it may have stopped.
func (s *Sealer) ReadAttachment(task *eventloop.Task, deadline time.Duration) (Attachment, error) {
	for {
		current, err := s.ReadStoredAttachment(task, deadline)
		if err != nil || !current.lacksRelease() {
			return current, err
		}
		head, err := s.WaitForHead(task, 0, deadline)
		if err == nil {
			current.Release = newRelease(head)
			err = s.writeAttachment(task, current, deadline)
		}
		if err != nil && !errors.Is(err, txn.ErrJournalConflict) {
			return Attachment{}, err
		}
	}
}

// UpdateAttachment stores the result of change, unless change returns false.
func (s *Sealer) UpdateAttachment(task *eventloop.Task, deadline time.Duration, change func(*Attachment) bool) error {
	for {
		current, err := s.ReadAttachment(task, deadline)
		if err != nil || !change(&current) {
			return err
		}
		if err := s.writeAttachment(task, current, deadline); !errors.Is(err, txn.ErrJournalConflict) {
			return err
		}
	}
}
