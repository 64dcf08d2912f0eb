package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	backupInterval      = 150 * time.Millisecond
	releasePollInterval = 25 * time.Millisecond
)

// backupState is the location of a backup, and what clients have seen that a restore must respect.
type backupState struct {
	// primary is the location that the operator keeps attached and would restore. It is nil until the first fault "backup".
	primary                     *location
	commandCount, scanPassCount int

	releasedTimestamp, releasedTreeSize uint64
	// outcomes holds the final results, in the order of their acknowledgement.
	outcomes []reportedOutcome
}

type reportedOutcome struct {
	*kaldenv1.TransferResult
	caller string
	// precedingCount is the number of outcomes that were acknowledged before a new transfer began, or 0.
	precedingCount int
}

func (b *backupState) observeResponse(caller string, response proto.Message) {
	b.addOutcome(caller, response, 0)
}

func (b *backupState) addOutcome(caller string, response proto.Message, precedingCount int) {
	switch result, _ := response.(*kaldenv1.TransferResult); result.GetOutcome() {
	case kaldenv1.Outcome_COMMITTED, kaldenv1.Outcome_REFUSED, kaldenv1.Outcome_CANCELLED:
		b.outcomes = append(b.outcomes, reportedOutcome{result, caller, precedingCount})
	default:
	}
}

// getStatus returns the zero value while there is no manifest.
func (b *backupState) getStatus() backupformat.Status {
	status, _ := backupformat.ReadStatus(b.primary)
	return status
}

func (r *run) newLocation(files map[string][]byte) *location {
	return &location{name: fmt.Sprint("location-", r.World.GetEventCount()), files: files}
}

func (t faultTarget) ReplaceLocation() faults.Location {
	if t.backup.primary == nil {
		t.World.After(0, t.checkRelease)
	}
	t.backup.primary = t.newLocation(map[string][]byte{})
	return t.backup.primary
}

func (t faultTarget) StartWriter() faults.Command { return t.startWriter(t.backup.primary, false) }

func (t faultTarget) StartCopyWriter() faults.Command {
	return t.startWriter(t.newLocation(maps.Clone(t.backup.primary.files)), t.drawChance(0.5))
}

func (t faultTarget) StartDetach(isLost bool) faults.Command {
	return t.startCommand(t.backup.primary, func(c *command) {
		if isLost {
			c.hasSucceeded = backup.DetachLost(context.Background(), kaldenv1.NewBackupClient(c)) == nil
		} else if c.hasSucceeded = backup.Detach(context.Background(), c, kaldenv1.NewBackupClient(c)) == nil; c.hasSucceeded {
			t.counts["backup_detach"]++
		}
	})
}

// isReleaseCovered accepts a released checkpoint after the stored one only under its limit, and only of the same tree.
func (b *backupState) isReleaseCovered(status backupformat.Status) bool {
	return b.releasedTimestamp <= status.SealedTimestamp || b.releasedTimestamp <= status.ReleaseLimit && b.releasedTreeSize <= status.TreeSize
}

// checkRelease requires that checkpoints never go back, and that a backup which claims to be attached covers them.
func (r *run) checkRelease() {
	r.World.After(releasePollInterval, r.checkRelease)
	b := &r.backup
	if status := b.getStatus(); status.IsAttached && !b.isReleaseCovered(status) {
		r.reportFailure(fmt.Errorf("a checkpoint with timestamp=%d was released, but the attached backup has %+v", b.releasedTimestamp, status))
	}
	earlierTimestamp := b.releasedTimestamp
	r.runOperator(backupCallTimeout, func(g *Gateway, admin placement.Client) {
		release, err := g.Sealer.WaitForRelease(admin.Task, 0, admin.Deadline)
		if err == nil && release.Timestamp < earlierTimestamp {
			r.reportFailure(fmt.Errorf("a checkpoint with timestamp=%d was released after one with %d", release.Timestamp, earlierTimestamp))
		}
		b.releasedTimestamp, b.releasedTreeSize = max(b.releasedTimestamp, release.Timestamp), max(b.releasedTreeSize, release.TreeSize)
	})
}

// startWriter does what backup.Writer.Run does, on the simulated clock. Only the writer of primary attaches.
func (r *run) startWriter(target *location, neverAttaches bool) *command {
	isPrimary := target == r.backup.primary
	return r.startCommand(target, func(c *command) {
		writer := backup.NewWriter(backup.Options{
			Store: c, Service: kaldenv1.NewBackupClient(c), RootKey: evidence.GetPublicKey(r.RootKey), NeverAttaches: neverAttaches, WorkerCount: 1,
			Logger: r.logger.With("process", c.process.GetName()), GetWallTime: c.process.GetWallTime, DrawRandom: r.random.Uint64,
			ReadGatewayURLs: func() ([]string, error) { return nil, nil },
		})
		for ; ; c.task.Sleep(backupInterval) {
			status, err := writer.RunRound(context.Background(), backup.RoundOptions{ShouldAttach: isPrimary})
			if writer.Logger.Info("backup round", "location", target.name, "status", status, "error", err); err == nil {
				r.counts["backup_round"]++
			} else if errors.Is(err, backupformat.ErrRestored) || errors.Is(err, backup.ErrCopied) {
				return
			}
			if step, _ := writer.RunScanStep(context.Background()); step.IsPassComplete && isPrimary {
				r.backup.scanPassCount++
			}
		}
	})
}
