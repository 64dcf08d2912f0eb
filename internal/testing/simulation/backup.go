package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/operations/backup"
)

const (
	backupInterval      = 150 * time.Millisecond
	releasePollInterval = 25 * time.Millisecond
)

// backupState is the operator of a backup, and what clients have seen that a restore must respect.
type backupState struct {
	// primary is the location that the operator keeps attached and would restore. It is nil until the first fault "backup".
	primary *location
	// owner holds the lock of primary. copyWriter extends a copy of it.
	owner, copyWriter *command
	// needsDetach is set from the loss of a location until `detach --lost` has succeeded.
	needsDetach bool
	// isSupervised restarts the writer of primary.
	isSupervised                bool
	commandCount, scanPassCount int

	releasedTimestamp uint64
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
func (b *backupState) getStatus() backup.Status {
	status, _ := backup.ReadStatus(b.primary)
	return status
}

func (r *run) newLocation(files map[string][]byte) *location {
	return &location{name: fmt.Sprint("location-", r.World.GetEventCount()), files: files}
}

// startBackup starts a backup, which from then on has faults of its own.
func (r *run) startBackup(*Node) bool {
	b := &r.backup
	if b.primary != nil {
		return false
	}
	b.primary, b.isSupervised = r.newLocation(map[string][]byte{}), true
	r.superviseBackup()
	r.injectBackupFaults()
	return true
}

func (r *run) superviseBackup() {
	r.World.After(releasePollInterval, r.superviseBackup)
	r.checkRelease()
	switch b := &r.backup; {
	case !b.isSupervised || b.owner.isRunning():
	case b.needsDetach:
		b.owner = r.startCommand(nil, func(c *command) {
			b.needsDetach = backup.DetachLost(context.Background(), kaldenv1.NewBackupClient(c)) != nil
		})
	case !r.isInjecting || r.drawChance(0.15):
		b.owner = r.startWriter(b.primary, false)
	}
}

// checkRelease requires that checkpoints never go back, and that a backup which claims to be attached covers them.
func (r *run) checkRelease() {
	b := &r.backup
	if status := b.getStatus(); status.IsAttached && status.SealedTimestamp < b.releasedTimestamp {
		r.reportFailure(fmt.Errorf("a checkpoint with timestamp=%d was released, but the attached backup has %+v", b.releasedTimestamp, status))
	}
	earlierTimestamp := b.releasedTimestamp
	r.runOperator(backupCallTimeout, func(g *Gateway, admin placement.Client) {
		release, err := g.Sealer.WaitForRelease(admin.Task, 0, admin.Deadline)
		if err == nil && release.Timestamp < earlierTimestamp {
			r.reportFailure(fmt.Errorf("a checkpoint with timestamp=%d was released after one with %d", release.Timestamp, earlierTimestamp))
		}
		b.releasedTimestamp = max(b.releasedTimestamp, release.Timestamp)
	})
}

// startWriter does what backup.Writer.Run does, on the simulated clock. Only the writer of primary attaches.
func (r *run) startWriter(target *location, neverAttaches bool) *command {
	isPrimary := target == r.backup.primary
	return r.startCommand(target, func(c *command) {
		writer := &backup.Writer{
			Store: c, Service: kaldenv1.NewBackupClient(c), RootKey: evidence.GetPublicKey(r.RootKey), NeverAttaches: neverAttaches, WorkerCount: 1,
			Logger: r.logger.With("process", c.process.GetName()), GetWallTime: c.process.GetWallTime, DrawRandom: r.random.Uint64,
		}
		for ; ; c.task.Sleep(backupInterval) {
			status, err := writer.RunRound(context.Background(), backup.RoundOptions{ShouldAttach: isPrimary})
			if writer.Logger.Info("backup round", "location", target.name, "status", status, "error", err); err == nil {
				r.counts["backup_round"]++
			} else if errors.Is(err, backup.ErrRestored) || errors.Is(err, backup.ErrCopied) {
				return
			}
			if step, _ := writer.RunScanStep(context.Background()); step.IsPassComplete && isPrimary {
				r.backup.scanPassCount++
			}
		}
	})
}

func (r *run) injectBackupFaults() {
	r.World.After(r.World.DrawDuration(0, 1500*time.Millisecond), func() {
		if r.isInjecting {
			drawElement(r.random, r.backup.owner.killProcess, r.detachBackup, r.detachBackup, r.loseLocation, r.copyLocation, r.loseFile, r.loseFile)()
			r.injectBackupFaults()
		}
	})
}

func (r *run) detachBackup() {
	r.backup.owner.killProcess()
	r.backup.owner = r.startCommand(r.backup.primary, func(c *command) {
		if backup.Detach(context.Background(), c, kaldenv1.NewBackupClient(c)) == nil {
			r.counts["backup_detach"]++
		}
	})
}

func (r *run) loseLocation() {
	r.backup.owner.killProcess()
	r.backup.primary, r.backup.needsDetach = r.newLocation(map[string][]byte{}), true
}

// copyLocation starts a writer on a copy of the files, and stops that of the original.
func (r *run) copyLocation() {
	r.backup.owner.killProcess()
	r.backup.copyWriter.killProcess()
	r.backup.copyWriter = r.startWriter(r.newLocation(maps.Clone(r.backup.primary.files)), r.drawChance(0.5))
}

// loseFile removes or damages any file but the manifest, which a writer that is killed could not repair.
func (r *run) loseFile() {
	files := r.backup.primary.files
	if files["manifest"] == nil {
		return
	}
	path := drawElement(r.random, slices.Sorted(maps.Keys(files))...)
	if path == "manifest" {
		return
	}
	r.counts["backup_file_lost"]++
	r.logger.Info("losing a file of the backup", "path", path)
	damaged := bytes.Clone(files[path])
	if delete(files, path); r.drawChance(0.5) {
		damaged[r.random.IntN(len(damaged))] ^= 1
		files[path] = damaged
	}
}
