package sealer

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	restoreNoticeDomain = "kalden restore notice v1\n"
	// restoreNoticeSize is that of a timestamp and a signature.
	restoreNoticeSize      = 8 + ed25519.SignatureSize
	supersededPollInterval = time.Second
)

// ErrSuperseded reports a cluster whose ledger another one continues.
var ErrSuperseded = errors.New("another cluster has been restored from this one's backup, so this one posts nothing; to undo that, destroy the other and run `kalden backup detach --lost`")

func encodeRestoreStatement(backupID, timestamp uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(restoreNoticeDomain), backupID), timestamp)
}

// SignRestoreNotice states that a restore of backupID covers the checkpoints up to timestamp. The statement needs
// the root key, so neither the role "backup" nor write access to a backup can stop a cluster's transfers.
func SignRestoreNotice(rootKey ed25519.PrivateKey, backupID, timestamp uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, timestamp), ed25519.Sign(rootKey, encodeRestoreStatement(backupID, timestamp))...)
}

// ApplyRestoreNotice ignores a notice that is older than the released checkpoint, so an undone one cannot be replayed.
func (s *Sealer) ApplyRestoreNotice(task *eventloop.Task, backupID uint64, notice []byte, deadline time.Duration) error {
	if len(notice) != restoreNoticeSize || !ed25519.Verify(s.head.RootKey, encodeRestoreStatement(backupID, binary.BigEndian.Uint64(notice)), notice[8:]) {
		return fmt.Errorf("%w: restore_notice is not signed by the root key for backup_id=%d", ErrInvalidArgument, backupID)
	}
	return s.UpdateAttachment(task, deadline, func(current *Attachment) bool {
		isNew := !current.IsSuperseded
		current.IsSuperseded = true
		return isNew && current.BackupID == backupID && current.Release.Timestamp <= binary.BigEndian.Uint64(notice)
	})
}

// CheckNotSuperseded fails with txn.ErrUnavailable if Attachment.IsSuperseded was set when the gateway last read it.
func (s *Sealer) CheckNotSuperseded() error {
	if s.isSuperseded {
		return fmt.Errorf("%w: %w", txn.ErrUnavailable, ErrSuperseded)
	}
	return nil
}

// refreshSuperseded keeps the previous state after an error, because transfers must not depend on the journal.
func (s *Sealer) refreshSuperseded(task *eventloop.Task) {
	current, err := s.ReadStoredAttachment(task, s.getDeadline())
	if err != nil || s.isSuperseded == current.IsSuperseded {
		return
	}
	if s.isSuperseded = current.IsSuperseded; s.isSuperseded {
		s.options.Logger.Error(ErrSuperseded.Error())
	}
}

// startSupersededPolls returns after the first poll, so that a restarted gateway signs nothing before it.
func (s *Sealer) startSupersededPolls(task *eventloop.Task) {
	s.refreshSuperseded(task)
	eventloop.Spawn(s.options.Loop, func(task *eventloop.Task) {
		for {
			s.sleepUntilNextPoll(task, supersededPollInterval)
			s.refreshSuperseded(task)
		}
	})
}
