package sealer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/witness"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// cosigningJournalID is the journal whose head is the Cosigning. It has no items.
	cosigningJournalID = 2
	// cosigningPollInterval is how often the callers of WaitForCosigned, together, read that head.
	cosigningPollInterval = 200 * time.Millisecond
	// maxCosignedCheckpointBytes fits an ML-DSA-44 cosignature of each witness.
	maxCosignedCheckpointBytes = 128 << 10
	// MaxWitnessErrorBytes limits kaldenv1.WitnessStatus.Error.
	MaxWitnessErrorBytes = 1024
)

// Errors of WaitForCosigned.
var (
	ErrNoWitnesses     = errors.New("no witness cosigns this log; start `kalden witness run`")
	ErrWitnessesBehind = errors.New("no quorum of witnesses has cosigned a checkpoint that is new enough")
)

// Cosigning is what `kalden witness run` has last reported. Sealing and releases never read it. The cluster
// checks no cosignature: a verifier does, against its own policy.
type Cosigning struct {
	Format int `json:"format"`
	// Witnesses is empty before the first report, and after a detach.
	Witnesses []WitnessState `json:"witnesses"`
	// Release is the newest checkpoint with a quorum of cosignatures, or zero.
	Release Release `json:"release"`
	// PolicyDigest is that of the report that has stored Release. It is empty if an earlier release has sent or stored that report.
	PolicyDigest []byte `json:"policy_digest,omitempty"`
	// FirstTimestamp is that of the log's head at the first report.
	FirstTimestamp uint64 `json:"first_timestamp"`

	version uint64
}

// WitnessState is a kaldenv1.WitnessStatus.
type WitnessState struct {
	Name      string `json:"name"`
	TreeSize  uint64 `json:"tree_size"`
	Timestamp uint64 `json:"timestamp"`
	Error     string `json:"error"`
	// FirstTimestamp is that of the log's head at the first report that named the witness.
	FirstTimestamp uint64 `json:"first_timestamp"`
}

// ReadCosigning returns the stored state. Its slices must not be changed.
func (s *Sealer) ReadCosigning(task *eventloop.Task, deadline time.Duration) (Cosigning, error) {
	readNumber := s.cosigningReadCount + 1
	s.cosigningReadCount = readNumber
	stored, err := eventloop.Await(task, func(done func(txn.JournalHead, error)) {
		s.options.Transactions.ReadJournalHead(cosigningJournalID, deadline, done)
	})
	current := Cosigning{Format: journalFormat, version: stored.Version}
	if err == nil && stored.Version > 0 {
		err = json.Unmarshal(stored.Value, &current)
	}
	if err == nil && current.Format != journalFormat {
		err = fmt.Errorf("it has format=%d, but this binary supports %d", current.Format, journalFormat)
	}
	if err != nil {
		return Cosigning{}, fmt.Errorf("read the state of the witnesses: %w", err)
	}
	if readNumber > s.cosignedReadNumber {
		s.cosignedRelease, s.cosignedReadNumber = current.Release, readNumber
		s.cosigningPoller.setTimestamp(current.Release.Timestamp)
	}
	return current, nil
}

func (s *Sealer) updateCosigning(task *eventloop.Task, deadline time.Duration, change func(*Cosigning)) error {
	for {
		current, err := s.ReadCosigning(task, deadline)
		if err != nil {
			return err
		}
		change(&current)
		write := txn.JournalAppend{JournalID: cosigningJournalID, ExpectedVersion: current.version, HeadValue: protocol.EncodeJSON(current)}
		_, err = eventloop.Await(task, func(done func(txn.JournalHead, error)) { s.options.Transactions.AppendJournal(write, deadline, done) })
		if !errors.Is(err, txn.ErrJournalConflict) {
			return err
		}
	}
}

// WaitForCosigned returns a cosigned checkpoint whose tree holds every record that committed by timestamp.
func (s *Sealer) WaitForCosigned(task *eventloop.Task, timestamp uint64, deadline time.Duration) (Release, error) {
	if err := s.readCosignedRelease(task, deadline); err != nil {
		return Release{}, err
	}
	return eventloop.Await(task, func(done func(Release, error)) { s.watchCosigned(timestamp, deadline, done) })
}

func (s *Sealer) readCosignedRelease(task *eventloop.Task, deadline time.Duration) error {
	current, err := s.ReadCosigning(task, deadline)
	if err == nil && len(current.Witnesses) == 0 {
		return ErrNoWitnesses
	}
	return err
}

// watchCosigned continues WaitForCosigned after readCosignedRelease.
func (s *Sealer) watchCosigned(timestamp uint64, deadline time.Duration, done func(Release, error)) {
	s.cosigningPoller.addWaiter(releaseWaiter{max(timestamp, 1), deadline, func(err error) {
		if err == nil && s.cosignedRelease.Timestamp >= max(timestamp, 1) {
			done(s.cosignedRelease, nil)
			return
		}
		done(Release{}, cmp.Or(err, fmt.Errorf("%w: it has timestamp %d, not yet %d, and `kalden status` shows why: %w",
			ErrWitnessesBehind, s.cosignedRelease.Timestamp, timestamp, protocol.ErrDeadlineExceeded)))
	}})
}

// WaitForCosignedRecord is WaitForRecord with a cosigned checkpoint.
func (s *Sealer) WaitForCosignedRecord(task *eventloop.Task, transferID uint64, deadline time.Duration) (ReleasedRecord, error) {
	return s.waitForRecord(task, transferID, true, deadline)
}

func validateReport(request *kaldenv1.ReportCosigningRequest, head *Head) error {
	if count := len(request.Witnesses); count < 1 || count > witness.MaxWitnessCount {
		return fmt.Errorf("witnesses has length=%d, expected 1 to %d", count, witness.MaxWitnessCount)
	}
	for index, reported := range request.Witnesses {
		isRepeated := slices.ContainsFunc(request.Witnesses[:index], func(other *kaldenv1.WitnessStatus) bool { return other.Name == reported.Name })
		switch {
		case reported.Name == "" || len(reported.Name) > witness.MaxNameLength || isRepeated:
			return fmt.Errorf("witnesses[%d].name=%.80q is empty, repeated or longer than %d bytes", index, reported.Name, witness.MaxNameLength)
		case len(reported.Error) > MaxWitnessErrorBytes:
			return fmt.Errorf("witnesses[%d].error has %d bytes, more than %d", index, len(reported.Error), MaxWitnessErrorBytes)
		case reported.Timestamp > head.Timestamp:
			return fmt.Errorf("witnesses[%d].timestamp=%d is ahead of the log", index, reported.Timestamp)
		}
	}
	if len(request.PolicyDigest) > sha256.Size {
		return fmt.Errorf("policy_digest has %d bytes, more than %d", len(request.PolicyDigest), sha256.Size)
	}
	if len(request.Checkpoint) > maxCosignedCheckpointBytes {
		return fmt.Errorf("checkpoint has %d bytes, more than %d", len(request.Checkpoint), maxCosignedCheckpointBytes)
	}
	return nil
}

// openCosigned returns a reported checkpoint, which must be one of this log that has been released.
func (s *Sealer) openCosigned(task *eventloop.Task, signed []byte, head *Head, deadline time.Duration) (Release, error) {
	checkpoint, err := evidence.OpenCheckpoint(signed, head.RootKey)
	if err != nil {
		return Release{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	newest, err := s.GetRelease(task, head, deadline)
	if err == nil && (checkpoint.TreeSize > newest.TreeSize || checkpoint.Timestamp > newest.Timestamp) {
		err = fmt.Errorf("%w: checkpoint with tree_size=%d timestamp=%d has not been released", ErrInvalidArgument, checkpoint.TreeSize, checkpoint.Timestamp)
	}
	if err == nil {
		err = s.CheckOwnCheckpoint(task, checkpoint, deadline)
	}
	return Release{SignedCheckpoint: signed, TreeSize: checkpoint.TreeSize, Timestamp: checkpoint.Timestamp}, err
}

// ReportCosigning implements the call of that name.
func (s *Sealer) ReportCosigning(task *eventloop.Task, request *kaldenv1.ReportCosigningRequest, deadline time.Duration) (*kaldenv1.ReportCosigningResponse, error) {
	head, err := s.WaitForHead(task, 1, deadline)
	if err != nil {
		return nil, err
	}
	if err := validateReport(request, head); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	var release Release
	if request.Checkpoint != "" {
		if release, err = s.openCosigned(task, []byte(request.Checkpoint), head, deadline); err != nil {
			return nil, err
		}
	}
	return &kaldenv1.ReportCosigningResponse{}, s.updateCosigning(task, deadline, func(current *Cosigning) {
		if len(current.Witnesses) == 0 {
			current.FirstTimestamp = head.Timestamp
		}
		isSamePolicy := len(current.Witnesses) == len(request.Witnesses) && !slices.ContainsFunc(current.Witnesses, func(stored WitnessState) bool {
			return !slices.ContainsFunc(request.Witnesses, func(reported *kaldenv1.WitnessStatus) bool { return reported.Name == stored.Name })
		})
		isSamePolicy = isSamePolicy && (len(request.PolicyDigest) == 0 || bytes.Equal(request.PolicyDigest, current.PolicyDigest))
		if release.Timestamp > current.Release.Timestamp || !isSamePolicy {
			current.Release, current.PolicyDigest = release, request.PolicyDigest
		}
		current.Witnesses = mergeWitnesses(current.Witnesses, request.Witnesses, head.Timestamp)
	})
}

// mergeWitnesses keeps what a restarted reporter has forgotten, so that a restart does not reset a lag.
func mergeWitnesses(stored []WitnessState, reports []*kaldenv1.WitnessStatus, headTimestamp uint64) (merged []WitnessState) {
	for _, report := range reports {
		state := WitnessState{Name: report.Name, FirstTimestamp: headTimestamp}
		if index := slices.IndexFunc(stored, func(other WitnessState) bool { return other.Name == report.Name }); index >= 0 {
			state = stored[index]
		}
		if state.Error = report.Error; report.Timestamp > state.Timestamp {
			state.TreeSize, state.Timestamp = report.TreeSize, report.Timestamp
		}
		merged = append(merged, state)
	}
	return merged
}

// DetachWitnesses implements the call of that name.
func (s *Sealer) DetachWitnesses(task *eventloop.Task, _ *kaldenv1.DetachWitnessesRequest, deadline time.Duration) (*kaldenv1.DetachWitnessesResponse, error) {
	return &kaldenv1.DetachWitnessesResponse{}, s.updateCosigning(task, deadline, func(current *Cosigning) {
		*current = Cosigning{Format: journalFormat, version: current.version}
	})
}
