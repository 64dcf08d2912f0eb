// Package sealer appends committed evidence records to one Merkle log, signs its checkpoints, and
// serves proofs from it. It also records key changes and decides whether the gateway may sign.
//
// Every gateway runs a Sealer. The one that wrote the journal head writes the next; the others
// take over when the head stops advancing or falls behind. That choice affects only efficiency: each head is
// written by a compare-and-append on its predecessor, and a checkpoint is released only by reading
// it from the head, so two checkpoints can never conflict.
//
// All methods must be called on the loop. docs/guides/evidence.md describes the algorithm.
//
// # Invariants
//
//  1. Records are appended in commit order, and only once every tail is closed and without locks up to the round's bound.
//  2. Each head extends the one that it replaces.
//  3. A checkpoint is released only from a stored head and, while a backup is attached, only after that has stored it.
package sealer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Intervals, before Options.Timing scales them.
const (
	busyInterval = 250 * time.Millisecond
	idleInterval = time.Second
	// boundAge is the minimum age of a bound. An attempt whose prewrite takes longer starts again.
	boundAge = 900 * time.Millisecond
	// A standby takes over once the head is overdue by takeoverDelay and a random part of takeoverJitter.
	takeoverDelay  = 750 * time.Millisecond
	takeoverJitter = 500 * time.Millisecond
	// A head that is written more than normalLag behind shows a slow sealer, which a takeover would only interrupt.
	// Standbys then wait longer by once to twice the excess, which counts up to maxExcessLag.
	normalLag    = 2500 * time.Millisecond
	maxExcessLag = 4 * time.Second
	// operationTimeout limits each operation of the background tasks.
	operationTimeout = 4 * time.Second
)

// maxBoundAge limits the scaled boundAge. Searches and receipts wait for the bound, and their default deadline is not scaled.
const maxBoundAge = 2 * boundAge

// defaultMaxRoundSize keeps a round of a catch-up at about 60 MB, and its append shorter than takeoverDelay.
const defaultMaxRoundSize = 1 << 19

// Options configures a Sealer.
type Options struct {
	Loop         eventloop.Loop
	Timing       protocol.Timing
	Transactions *txn.Client
	// Oracle must be the one that gives Transactions its timestamps.
	Oracle Oracle
	Logger *slog.Logger
	// RecordSigner is the key with which the gateway signs records, once CanSign allows it.
	RecordSigner     *evidence.Signer
	CheckpointSigner *evidence.Signer
	// ClusterID binds the attestations of backups to this cluster.
	ClusterID string
	// CountExclusions, if set, returns the number of stores that the gateway knows to be excluded by range recoveries.
	CountExclusions func() int
	// MaxRoundSize is the number of new records after which a round ends early. Zero selects the default.
	MaxRoundSize int
}

// timestampSample is an oracle timestamp and the loop time at which it arrived.
type timestampSample struct {
	timestamp   uint64
	arrivalTime time.Duration
}

// Sealer is one gateway's part in the sealed log.
type Sealer struct {
	options  Options
	sealerID uint64
	// head is the newest head seen, and headChangeTime the loop time at which it was first seen.
	head           *Head
	headChangeTime time.Duration
	// excessLag is that of head when it replaced an earlier one.
	excessLag time.Duration
	lagTrend  lagTrend
	// headReadTime is the loop time at which the last read of the head started.
	headReadTime time.Duration
	// sharedRelease is the newest release that any caller has read.
	sharedRelease                  observedRelease
	releasePoller, cosigningPoller *releasePoller
	// cosignedRelease is the result of read number cosignedReadNumber, which started last of the completed ones.
	// cosigningReadCount reads have started.
	cosignedRelease                        Release
	cosignedReadNumber, cosigningReadCount uint64
	// lastAttachment is the newest that any caller has read.
	lastAttachment Attachment
	// duplicates is nil unless the journal has more items than the log has bundles.
	duplicates *duplicateScan
	// proofReader has the bundles and hashes that recent receipts needed. It may be nil.
	proofReader *logReader
	// samples is ordered by time, and holds at most one sample that is older than boundAge.
	samples []timestampSample
	// carried holds, if carriedVersion is the head's version, every record that started at or
	// before the head's timestamp and committed after it.
	carried        []txn.Leaf
	carriedVersion uint64
	// sealedIDs is a ring of the newest of the sealedIDCount transfer IDs that this gateway has sealed.
	sealedIDs     []uint64
	sealedIDCount int
	// runningAppend is nil unless an append runs in the background. No other append starts meanwhile.
	runningAppend *backgroundAppend
	// intervalLength is the span of start timestamps to request in one page, or zero while it is unknown.
	intervalLength uint64
	// isCheckpointKeyRevoked is set by a round that reaches the revocation of CheckpointSigner.
	isCheckpointKeyRevoked bool
	// checkedTimestamp is zero, or the highest timestamp by which RecordSigner is known to have no committed revocation.
	checkedTimestamp uint64
	certification    certification
	// announcedFrom is zero, or a valid Head.AnnouncedFrom.
	announcedFrom uint64
	certificates  map[evidence.KeyID]cachedCertificate
	isSuperseded  bool
}

// Start returns a Sealer whose background tasks run until the loop stops. It may be called before
// the loop runs.
func Start(options Options) *Sealer {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxRoundSize = cmp.Or(options.MaxRoundSize, defaultMaxRoundSize)
	s := &Sealer{
		options: options, sealerID: options.Loop.GetRandom().Uint64(), head: &Head{},
		certificates: map[evidence.KeyID]cachedCertificate{},
	}
	s.createPollers()
	options.Loop.Post(func() { eventloop.Spawn(options.Loop, s.runSealing) })
	return s
}

// GetOptions returns the options of Start, with their defaults.
func (s *Sealer) GetOptions() Options { return s.options }

// GetLastHead returns the newest head that the gateway has seen, without reading it again.
func (s *Sealer) GetLastHead() *Head { return s.head }

// GetNewestSample returns the timestamp that the latest round has obtained and the loop time of its arrival, or zeros.
func (s *Sealer) GetNewestSample() (timestamp uint64, arrivalTime time.Duration) {
	if len(s.samples) == 0 {
		return 0, 0
	}
	newest := s.samples[len(s.samples)-1]
	return newest.timestamp, newest.arrivalTime
}

// IsActive reports whether this gateway wrote the newest head that it has seen.
func (s *Sealer) IsActive() bool { return s.head.SealerID == s.sealerID }

func (s *Sealer) getDeadline() time.Duration {
	return s.options.Loop.Now() + s.options.Timing.Apply(operationTimeout)
}

// sleepUntilNextPoll returns at the next multiple of the scaled interval. Polls that start together share their frames and heartbeats.
func (s *Sealer) sleepUntilNextPoll(task *eventloop.Task, interval time.Duration) {
	interval = s.options.Timing.Apply(interval)
	task.Sleep(interval - s.options.Loop.Now()%interval)
}

func (s *Sealer) getInterval() time.Duration {
	if s.head.IsIdle {
		return s.options.Timing.Apply(idleInterval)
	}
	return s.options.Timing.Apply(busyInterval)
}

// getStepInterval is getInterval, except that a scale above 1 does not slow the active sealer.
func (s *Sealer) getStepInterval() time.Duration {
	if s.IsActive() {
		return time.Duration(float64(s.getInterval()) / max(s.options.Timing.Scale, 1))
	}
	return s.getInterval()
}

func (s *Sealer) runSealing(task *eventloop.Task) {
	s.completeStartupStep(task, "open the sealed log", func() error { return s.openLog(task, 1) })
	s.startSupersededPolls(task)
	eventloop.Spawn(s.options.Loop, s.maintainKeys)
	jitter := time.Duration(s.options.Loop.GetRandom().Int64N(int64(takeoverJitter)))
	for {
		startTime := s.options.Loop.Now()
		isBehind, err := s.runStep(task, jitter)
		s.logRoundFailure(err)
		if s.head.IsIdle {
			startTime = startTime.Truncate(s.getStepInterval()) // The step then coincides with those of sleepUntilNextPoll.
		}
		if !isBehind {
			task.Sleep(max(0, startTime+s.getStepInterval()-s.options.Loop.Now()))
		}
	}
}

func (s *Sealer) logRoundFailure(err error) {
	if err != nil && !errors.Is(err, txn.ErrJournalConflict) {
		s.options.Logger.Warn("sealing round failed", "tree_size", s.head.Tree.Size, "error", err)
	}
}

// completeStartupStep returns once operation has succeeded, and logs each failure.
func (s *Sealer) completeStartupStep(task *eventloop.Task, description string, operation func() error) {
	policy := eventloop.RetryPolicy{Delay: s.options.Timing.Apply(busyInterval / 8), MaxDelay: s.options.Timing.Apply(idleInterval)}
	_ = task.RetryCall(policy, func() error { // policy has no limit, so the result is nil.
		err := operation()
		if err != nil {
			s.options.Logger.Warn("gateway cannot sign yet", "operation", description, "error", err)
		}
		return err
	})
}

// openLog creates the log with uncommittedFrom if it does not exist, and checks that the gateway's settings are its own.
func (s *Sealer) openLog(task *eventloop.Task, uncommittedFrom uint64) error {
	rootKey, tailCount := s.options.RecordSigner.GetCertificate().RootKey, s.options.Transactions.GetTailSchedule().InitialCount
	if err := s.options.CheckpointSigner.GetCertificate().CheckIssuer(rootKey); err != nil {
		return err
	}
	head, err := s.ReadHead(task, s.getDeadline())
	if err == nil && head.version == 0 {
		err = s.appendHead(task, 0, &Head{
			Format: journalFormat, RootKey: rootKey, TailCount: tailCount, SealerID: s.sealerID, UncommittedFrom: uncommittedFrom, LacksRevocations: true,
			SignedCheckpoint: s.options.CheckpointSigner.SignCheckpoint(0, evidence.ComputeRoot(nil), 0),
		}, nil)
		if errors.Is(err, txn.ErrJournalConflict) {
			_, err = s.ReadHead(task, s.getDeadline())
		}
	}
	switch {
	case err != nil:
		return err
	case !bytes.Equal(s.head.RootKey, rootKey):
		return fmt.Errorf("the gateway's keys were issued by root key %s, but the log belongs to root key %s",
			evidence.ComputeKeyID(rootKey), evidence.ComputeKeyID(s.head.RootKey))
	}
	return s.checkTailCount(s.head)
}

// runStep seals one round if this gateway is the active sealer or should take over. isBehind
// reports that the round ended early.
func (s *Sealer) runStep(task *eventloop.Task, jitter time.Duration) (isBehind bool, err error) {
	bound, err := s.chooseBound(task)
	if err != nil {
		return false, err
	}
	if s.runningAppend != nil {
		return s.sealOverlappingRound(task, s.runningAppend, bound)
	}
	head, err := s.readHeadToExtend(task)
	if err != nil {
		return false, err
	}
	overdueLimit := s.options.Timing.Apply(takeoverDelay+jitter) + time.Duration(float64(s.excessLag)*(1+float64(jitter)/float64(takeoverJitter)))
	isOverdue := s.options.Loop.Now()-s.headChangeTime > s.getInterval()+overdueLimit || s.lagTrend.detectGrowth(s.options.Timing.Apply(normalLag))
	if s.HasRevokedCheckpointKey() || bound <= head.Timestamp || (!s.IsActive() && !isOverdue) {
		return false, nil
	}
	return s.sealRound(task, head, bound)
}

// chooseBound returns the newest oracle timestamp that arrived at least boundAge ago, or zero.
func (s *Sealer) chooseBound(task *eventloop.Task) (uint64, error) {
	timestamp, err := s.GetTimestamp(task, s.getDeadline())
	if err != nil {
		return 0, err
	}
	if s.announcedFrom == 0 {
		s.announcedFrom = timestamp
	}
	now := s.options.Loop.Now()
	s.samples = append(s.samples, timestampSample{timestamp: timestamp, arrivalTime: now})
	oldCount := slices.IndexFunc(s.samples, func(sample timestampSample) bool {
		return now-sample.arrivalTime < min(s.options.Timing.Apply(boundAge), maxBoundAge)
	})
	if oldCount <= 0 {
		return 0, nil
	}
	s.samples = s.samples[oldCount-1:]
	return s.samples[0].timestamp, nil
}

// GetTimestamp returns a new timestamp of the oracle.
func (s *Sealer) GetTimestamp(task *eventloop.Task, deadline time.Duration) (uint64, error) {
	return eventloop.Await(task, func(done func(uint64, error)) { s.options.Transactions.GetTimestamp(deadline, done) })
}

// ReadHead returns a head that is at least as new as every head returned by any gateway before.
func (s *Sealer) ReadHead(task *eventloop.Task, deadline time.Duration) (*Head, error) {
	if _, err := s.readStoredHead(task, deadline); err != nil {
		return nil, err
	}
	return s.head, nil
}

// readHeadToExtend is ReadHead that fails if the journal has lost a head. An append from that head would store its items at other indexes.
func (s *Sealer) readHeadToExtend(task *eventloop.Task) (*Head, error) {
	known := s.head
	stored, err := s.readStoredHead(task, s.getDeadline())
	if err == nil && known.isNewerThan(stored) {
		err = fmt.Errorf("the journal was set back without a range recovery: its head has timestamp=%d, but this gateway has seen timestamp=%d", stored.Timestamp, known.Timestamp)
	}
	return s.head, err
}

// readStoredHead returns the head that the journal has, which replaces the gateway's if it is newer.
func (s *Sealer) readStoredHead(task *eventloop.Task, deadline time.Duration) (*Head, error) {
	s.headReadTime = s.options.Loop.Now()
	exclusionCount := s.countExclusions()
	stored, err := eventloop.Await(task, func(done func(txn.JournalHead, error)) {
		s.options.Transactions.ReadJournalHead(journalID, deadline, done)
	})
	if err != nil {
		return nil, fmt.Errorf("read head of the sealed log: %w", err)
	}
	switch {
	case stored.Version == 0:
		return &Head{}, nil
	case stored.Version == s.head.version && bytes.Equal(stored.Value, s.head.encoded):
		s.confirmHead(s.head, exclusionCount)
		return s.head, nil
	}
	head, err := decodeHead(stored)
	if err != nil {
		return nil, err
	}
	if s.confirmHead(head, exclusionCount); head.isNewerThan(s.head) {
		s.carriedVersion = 0
		s.observeHead(head)
	}
	return head, nil
}

func (s *Sealer) observeHead(head *Head) {
	if head.isNewerThan(s.head) {
		s.excessLag = 0
		if newest, _ := s.GetNewestSample(); s.head.Timestamp > 0 && !head.IsIdle && newest > head.Timestamp {
			s.excessLag = min(max(time.Duration(newest-head.Timestamp)-s.options.Timing.Apply(normalLag), 0), s.options.Timing.Apply(maxExcessLag))
			s.lagTrend.observeLag(head.SealerID, time.Duration(newest-head.Timestamp))
		} else {
			s.lagTrend.observeLag(head.SealerID, 0)
		}
		s.head, s.headChangeTime = head, s.options.Loop.Now()
	}
}

func (s *Sealer) appendHead(task *eventloop.Task, expectedVersion uint64, head *Head, items [][]byte) error {
	change := txn.JournalAppend{JournalID: journalID, ExpectedVersion: expectedVersion, HeadValue: protocol.EncodeJSON(head), Items: items}
	exclusionCount := s.countExclusions()
	stored, err := eventloop.Await(task, func(done func(txn.JournalHead, error)) {
		s.options.Transactions.AppendJournal(change, s.getDeadline(), done)
	})
	if err != nil {
		return fmt.Errorf("append checkpoint of size %d: %w", head.Tree.Size, err)
	}
	head.version, head.itemCount, head.encoded = stored.Version, stored.ItemCount, change.HeadValue
	s.confirmHead(head, exclusionCount)
	s.observeHead(head)
	return nil
}
