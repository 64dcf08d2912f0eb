// Package cosigning gives a cluster's released checkpoints to witnesses, and returns their cosignatures to it.
// It runs outside the cluster, so no witness can delay a transfer or the sealer.
package cosigning

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/witness"
	"github.com/kalden/kalden/internal/domain/sealer"
)

const (
	submissionTimeout = 10 * time.Second
	// maxAttemptCount allows for a witness whose size is unknown, and which another submitter then advances.
	maxAttemptCount = 3
)

// Options configures a Submitter.
type Options struct {
	Service kaldenv1.CosigningClient
	Policy  *witness.Policy
	// RootKey is the bank's public key.
	RootKey ed25519.PublicKey
	// Interval is the time between rounds. A round that has its quorum waits half of it for the other witnesses.
	Interval time.Duration
	Logger   *slog.Logger
	// AllowsFork is that of kaldenv1.GetCheckpointToCosignRequest.
	AllowsFork bool
}

// Submitter has no state that a restart would lose: a witness tells its size.
type Submitter struct {
	Options
	peers []*peer
	// finished receives the submissions, which may outlast their round.
	finished chan submission
}

// peer is a witness and what the rounds know of it.
type peer struct {
	*witness.Witness
	status *kaldenv1.WitnessStatus
	isBusy bool
}

// release is a released checkpoint. Each round has its own.
type release struct {
	evidence.Checkpoint
	signed []byte
}

type submission struct {
	peer          *peer
	release       *release
	signatureLine []byte
	err           error
}

// NewSubmitter fails unless the policy has witnesses, each with a URL.
func NewSubmitter(options Options) (*Submitter, error) {
	if len(options.Policy.Witnesses) == 0 {
		return nil, errors.New("it lists no witness")
	}
	s := &Submitter{Options: options, finished: make(chan submission, len(options.Policy.Witnesses))}
	for _, listed := range options.Policy.Witnesses {
		if listed.URL == nil {
			return nil, fmt.Errorf("witness %q has no URL", listed.Name)
		}
		s.peers = append(s.peers, &peer{Witness: &listed, status: &kaldenv1.WitnessStatus{Name: listed.Name}})
	}
	return s, nil
}

// Run starts a round every interval until ctx ends. It logs a failed round and continues.
func (s *Submitter) Run(ctx context.Context) {
	ticker := time.NewTicker(s.Interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if err := s.RunRound(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Error("cosigning round failed", "error", err)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (s *Submitter) fetchRelease(ctx context.Context) (*release, error) {
	response, err := s.Service.GetCheckpointToCosign(ctx, &kaldenv1.GetCheckpointToCosignRequest{AllowFork: s.AllowsFork})
	if err != nil {
		return nil, fmt.Errorf("get checkpoint: %w", err)
	}
	fetched := &release{signed: []byte(response.Checkpoint)}
	fetched.Checkpoint, err = evidence.OpenCheckpoint(fetched.signed, s.RootKey)
	return fetched, err
}

// RunRound submits the newest released checkpoint, and reports the result. A witness's failure is part of that report.
func (s *Submitter) RunRound(ctx context.Context) error {
	current, err := s.fetchRelease(ctx)
	if err != nil {
		return err
	}
	report := &kaldenv1.ReportCosigningRequest{Checkpoint: string(s.collectCosignatures(ctx, current)), PolicyDigest: s.Policy.ComputeDigest()}
	for _, peer := range s.peers {
		report.Witnesses = append(report.Witnesses, peer.status)
	}
	if _, err := s.Service.ReportCosigning(ctx, report); err != nil {
		return fmt.Errorf("report cosignatures: %w", err)
	}
	return nil
}

// collectCosignatures returns the cosigned checkpoint, or nil without a quorum. It skips a witness that has
// not answered an earlier round.
func (s *Submitter) collectCosignatures(ctx context.Context, current *release) []byte {
	for len(s.finished) > 0 {
		s.recordSubmission(<-s.finished)
	}
	// possibleNames has the witnesses that have not failed. It includes the skipped ones, so that a round waits for
	// its slow witnesses, and the next round can start them all together.
	var signedNames, possibleNames []string
	pendingCount := 0
	for _, peer := range s.peers {
		possibleNames = append(possibleNames, peer.Name)
		if oldSize := peer.status.TreeSize; !peer.isBusy {
			peer.isBusy, pendingCount = true, pendingCount+1
			go func() {
				signatureLine, err := s.submitRelease(ctx, peer.Witness, oldSize, current)
				s.finished <- submission{peer, current, signatureLine, err}
			}()
		}
	}
	cosigned, graceTimer := slices.Clone(current.signed), time.After(s.Interval/2)
	var endTimer <-chan time.Time // It is nil until the quorum is reached or impossible.
	for pendingCount > 0 {
		select {
		case <-endTimer:
			pendingCount = 0
		case finished := <-s.finished:
			if s.recordSubmission(finished); finished.release != current {
				continue
			}
			if pendingCount--; finished.err == nil {
				cosigned, signedNames = append(cosigned, finished.signatureLine...), append(signedNames, finished.peer.Name)
			} else {
				possibleNames = slices.DeleteFunc(possibleNames, func(name string) bool { return name == finished.peer.Name })
			}
			if s.Policy.IsQuorum(signedNames) || !s.Policy.IsQuorum(possibleNames) {
				endTimer = graceTimer
			}
		}
	}
	if !s.Policy.IsQuorum(signedNames) {
		return nil
	}
	return cosigned
}

func (s *Submitter) recordSubmission(finished submission) {
	status, message := finished.peer.status, ""
	if finished.err != nil {
		message = finished.err.Error()
		message = strings.ToValidUTF8(message[:min(len(message), sealer.MaxWitnessErrorBytes)], "")
	}
	switch {
	case message != "" && message != status.Error:
		s.Logger.Error("witness does not cosign", "witness", status.Name, "error", message)
	case message == "" && (status.Error != "" || status.Timestamp == 0):
		s.Logger.Info("witness cosigns", "witness", status.Name, "tree_size", finished.release.TreeSize)
	}
	if finished.peer.isBusy, status.Error = false, message; finished.err == nil {
		status.TreeSize, status.Timestamp = finished.release.TreeSize, finished.release.Timestamp
	}
}

// submitRelease assumes that the witness has last cosigned oldSize, and otherwise learns its size.
func (s *Submitter) submitRelease(ctx context.Context, target *witness.Witness, oldSize uint64, current *release) (signatureLine []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, submissionTimeout)
	defer cancel()
	for range maxAttemptCount {
		if oldSize > current.TreeSize {
			return nil, s.explainLargerSize(ctx, oldSize)
		}
		var proof tlog.TreeProof
		if proof, err = s.fetchProof(ctx, oldSize, current.TreeSize); err != nil {
			return nil, err
		}
		signatureLine, err = target.AddCheckpoint(ctx, current.signed, oldSize, proof)
		sizeErr, hasSize := errors.AsType[witness.SizeError](err)
		if !hasSize {
			break
		}
		oldSize = sizeErr.TreeSize
	}
	if errors.Is(err, witness.ErrUntrustedKey) {
		err = fmt.Errorf("%w; check its URL, and ask its operator to add %s", err, current.Certificate.GetVerifierKey())
	}
	return signatureLine, err
}

// explainLargerSize tells a witness that another submitter has advanced from one that has seen records which the cluster lacks.
func (s *Submitter) explainLargerSize(ctx context.Context, witnessSize uint64) error {
	newest, err := s.fetchRelease(ctx)
	if err == nil && witnessSize > newest.TreeSize {
		return fmt.Errorf("%w: its tree_size=%d exceeds that of the log", witness.ErrInconsistent, witnessSize)
	}
	return errors.Join(errors.New("another process has submitted a newer checkpoint"), err)
}

func (s *Submitter) fetchProof(ctx context.Context, oldSize, newSize uint64) (tlog.TreeProof, error) {
	if oldSize == 0 || oldSize == newSize {
		return nil, nil
	}
	response, err := s.Service.GetProofToCosign(ctx, &kaldenv1.GetConsistencyProofRequest{OldTreeSize: oldSize, NewTreeSize: newSize})
	if err != nil {
		return nil, fmt.Errorf("get consistency proof: %w", err)
	}
	return evidence.DecodeTreeProof(response.Hashes)
}
