package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"time"
)

const (
	backupPollInterval = 25 * time.Millisecond
	// minBackupFaultInterval lets rounds complete between two faults.
	minBackupFaultInterval = 750 * time.Millisecond
)

// Backup is the state of the operator who keeps a backup attached.
type Backup struct {
	// Owner is the latest command that locks the location.
	Owner Command
	// IsSupervised restarts the writer, also after EndFaults.
	IsSupervised bool

	// location is nil until StartBackup.
	location   Location
	copyWriter Command
	// isLost is set from the loss of a location until lostDetach, which is `detach --lost`, has succeeded.
	isLost     bool
	lostDetach Command
}

// StartBackup starts a supervised writer on an empty location.
func (i *Injector) StartBackup() {
	i.Backup = Backup{IsSupervised: true, location: i.cluster.ReplaceLocation()}
	i.Backup.Owner = i.cluster.StartWriter()
	i.superviseBackup()
}

func (i *Injector) superviseBackup() {
	i.options.Loop.After(backupPollInterval, i.superviseBackup)
	switch b := &i.Backup; {
	case !b.IsSupervised || b.Owner.IsRunning():
	case b.isLost && (b.lostDetach == nil || !b.lostDetach.HasSucceeded()):
		b.lostDetach = i.cluster.StartDetach(true)
		b.Owner = b.lostDetach
	case !i.isInjecting || i.drawChance(0.15):
		b.Owner, b.isLost = i.cluster.StartWriter(), false
	}
}

// runBackup starts the backup, which from then on has faults of its own.
func (i *Injector) runBackup(string) bool {
	if i.Backup.location != nil {
		return false
	}
	i.StartBackup()
	i.scheduleBackupFault()
	return true
}

func (i *Injector) scheduleBackupFault() {
	i.scheduleStep(i.drawDuration(0, 2*max(i.meanInterval, minBackupFaultInterval)), func() {
		DrawElement(i.options.Random, i.killWriter, i.detachBackup, i.detachBackup, i.loseLocation, i.copyLocation, i.loseBackupFile, i.loseBackupFile)()
		i.scheduleBackupFault()
	})
}

func (i *Injector) killWriter() {
	i.recordStep("kill_writer", "backup")
	i.Backup.Owner.Kill()
}

func (i *Injector) detachBackup() {
	i.killWriter()
	i.recordStep("detach", "backup")
	i.Backup.Owner = i.cluster.StartDetach(false)
}

func (i *Injector) loseLocation() {
	i.killWriter()
	i.recordStep("lose_location", "backup")
	i.Backup.location, i.Backup.isLost, i.Backup.lostDetach = i.cluster.ReplaceLocation(), true, nil
}

func (i *Injector) copyLocation() {
	if i.killWriter(); i.Backup.copyWriter != nil {
		i.Backup.copyWriter.Kill()
	}
	i.recordStep("copy_location", "backup")
	i.Backup.copyWriter = i.cluster.StartCopyWriter()
}

// loseBackupFile removes or damages any file but the manifest, which a writer that is killed could not repair.
func (i *Injector) loseBackupFile() {
	location := i.Backup.location
	paths := filterNames(location.ListFiles(), func(path string) bool { return path != "manifest" })
	if _, err := location.ReadFile("manifest"); err != nil || len(paths) == 0 {
		return
	}
	path := DrawElement(i.options.Random, paths...)
	content, err := location.ReadFile(path)
	if i.recordStep("lose_backup_file", "%s", path); len(content) > 0 && i.drawChance(0.5) {
		content = bytes.Clone(content)
		flipBit(content, i.options.Random)
		err = location.WriteFile(path, content)
	} else if err == nil {
		err = location.RemoveAll(path)
	}
	if !errors.Is(err, fs.ErrNotExist) { // The writer removes files too.
		i.reportFailure(err)
	}
}
