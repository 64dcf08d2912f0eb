package faults

import "time"

// ObserverDelay lets every peer observe, and persist, that a copy of a disk is old.
const ObserverDelay = 700 * time.Millisecond

const (
	// anchorWriteCount writes make an anchor newer than a copy. The first may have begun before the copy,
	// and the next two may record the copy's last two batches.
	anchorWriteCount     = 4
	anchorSampleInterval = 120 * time.Millisecond
)

// CopyKind is a way in which an old copy replaces a node's files.
type CopyKind string

const (
	// CopyOfDataFiles has new file identities, beside the current anchor.
	CopyOfDataFiles CopyKind = "data_files"
	// CopyOfDataDevice keeps the file identities, beside the current anchor.
	CopyOfDataDevice CopyKind = "data_device"
	// CopyOnNewMachine keeps the file identities, and has no anchor.
	CopyOnNewMachine CopyKind = "new_machine"
	// CopyOfNodeFiles has new file identities, and the anchor of its time.
	CopyOfNodeFiles CopyKind = "node_files"
	// CopyOfMachine has the file identities and the anchor of its time, so only an observer can reveal it.
	CopyOfMachine CopyKind = "machine"
)

// DiskCopy is the data directory and the anchor of a node at one instant.
type DiskCopy struct {
	image  Image
	anchor []byte
}

func (i *Injector) readAnchor(node string) []byte {
	disk := i.cluster.GetDisk(node)
	anchor, err := ReadFile(disk.FS, disk.AnchorFile)
	i.reportFailure(err)
	return anchor
}

// CopyDisk copies the disk of a node that has joined its cluster.
func (i *Injector) CopyDisk(node string) DiskCopy {
	anchor := i.readAnchor(node) // An anchor must not be newer than its data.
	return DiskCopy{i.cluster.CopyData(node), anchor}
}

// RestoreDisk replaces the files of a stopped node by old.
func (i *Injector) RestoreDisk(node string, old DiskCopy, kind CopyKind) {
	i.recordStep("restore_"+string(kind), "%s", node)
	i.cluster.RecordDamage(node, DamageStore, "")
	switch kind {
	case CopyOfDataFiles, CopyOfDataDevice:
		old.anchor = i.readAnchor(node)
	case CopyOnNewMachine:
		old.anchor = nil
	default:
	}
	old.image.Restore(kind != CopyOfDataFiles && kind != CopyOfNodeFiles)
	disk := i.cluster.GetDisk(node)
	i.reportFailure(WriteFile(disk.FS, disk.AnchorFile, old.anchor))
}

// SaveDisks takes the copies for the fault old_disk. Load must then run for ObserverDelay before BeginFaults.
func (i *Injector) SaveDisks() {
	for _, node := range i.cluster.ListNodes() {
		i.observedCopies[node] = i.CopyDisk(node)
	}
}

func (i *Injector) restoreObservedCopy(target string) bool {
	old, isSaved := i.observedCopies[target]
	return isSaved && i.changeDiskBesideLag(target, func(string) { i.RestoreDisk(target, old, CopyOfMachine) })
}

// restoreUnobservedCopy copies the disk of target as another node begins to lag, and restores it when
// that node is the only one that target reaches. No observer that answers knows the copy to be old.
func (i *Injector) restoreUnobservedCopy(target string) bool {
	lagging, kind := i.drawAnyNode(), DrawElement(i.options.Random, CopyOfDataFiles, CopyOfDataDevice, CopyOnNewMachine, CopyOfNodeFiles)
	if lagging == target {
		return false
	}
	old, lagDuration := i.CopyDisk(target), i.drawDuration(0, i.options.MaxDuration/3)
	anchors := map[string]bool{string(old.anchor): true}
	if kind == CopyOfDataDevice {
		lagDuration = (anchorWriteCount + 1) * anchorSampleInterval
		for index := range time.Duration(anchorWriteCount) {
			i.options.Loop.After((index+1)*anchorSampleInterval, func() {
				if i.canLoseDisk(target) {
					anchors[string(i.readAnchor(target))] = true
				}
			})
		}
	}
	i.causeLag(lagDuration+time.Millisecond, lagging)
	i.options.Loop.After(lagDuration, func() {
		defer old.image.Discard()
		// Without a newer anchor, a copy of the device would be one of the machine.
		if i.canLoseDisk(target) && (kind != CopyOfDataDevice || len(anchors) > anchorWriteCount) {
			// A copy that is wrongly trusted waits for 1 s before it votes.
			i.isolateNodes(i.drawDuration(2*time.Second, 3*time.Second), target, lagging)
			i.ChangeDisk(target, i.DrawFaultDuration()/8, func(string) { i.RestoreDisk(target, old, kind) })
			i.KillProcesses(0, i.cluster.ListGateways()...) // They forget the sync counters that they have observed.
		}
	})
	return true
}
