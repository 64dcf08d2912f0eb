package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const anchorFile = provenancetest.AnchorFile

func (n *Node) getProvenance() provenance.Options {
	options := provenancetest.NewOptions(n.Address)
	options.GetFileID = func(string) (provenance.FileID, error) { return provenance.FileID{Inode: n.inode}, nil }
	return options
}

// copyKind is a way in which an old copy replaces a node's files.
type copyKind string

const (
	copyOfDataFiles  copyKind = "data_files"
	copyOfDataDevice copyKind = "data_device"
	// copyOnNewMachine is a copy of the data's device that has no anchor beside it.
	copyOnNewMachine copyKind = "new_machine"
	copyOfNodeFiles  copyKind = "node_files"
	// copyOfMachine has the file identities and the anchor of its time, so only a witness can reveal it.
	copyOfMachine copyKind = "machine"
)

var detectableCopyKinds = []copyKind{copyOfDataFiles, copyOfDataDevice, copyOnNewMachine, copyOfNodeFiles}

// restoreCopy replaces the disk of the stopped node with oldFiles.
func (n *Node) restoreCopy(oldFiles *vfs.MemFS, kind copyKind) error {
	anchor, err := readFile(n.disk.files, anchorFile)
	if n.disk.files = oldFiles; kind == copyOfDataFiles || kind == copyOfNodeFiles {
		n.inode++
	}
	switch kind {
	case copyOfDataFiles, copyOfDataDevice:
		return errors.Join(err, writeFile(oldFiles, anchorFile, anchor))
	case copyOnNewMachine:
		return writeFile(oldFiles, anchorFile, nil)
	default:
		return nil
	}
}

// isolateNodes cuts the links between nodes and all other nodes.
func (r *run) isolateNodes(duration time.Duration, nodes ...*Node) {
	allNodes := r.listProcesses()[:len(r.Nodes)]
	isInside := func(process *simworld.Process) bool {
		return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Process == process })
	}
	r.addCuts(cut{endTime: r.World.Now() + duration}, func(from, to *simworld.Process) bool {
		return slices.Contains(allNodes, from) && slices.Contains(allNodes, to) && isInside(from) != isInside(to)
	})
}

// restartGateways makes the gateways forget the sync counters that they have witnessed.
func (r *run) restartGateways() {
	for _, g := range r.Gateways {
		if g.Process.IsAlive() {
			g.Process.Kill(true)
			r.startGateway(g)
		}
	}
}

// restoreUnwitnessedCopy copies the disk of target while another node is cut off, and restores it when
// that lagging node is the only one that target reaches. No witness that answers knows the copy to be old.
func (r *run) restoreUnwitnessedCopy(target *Node) bool {
	lagging, kind := drawElement(r.random, r.Nodes...), drawElement(r.random, detectableCopyKinds...)
	if lagging == target || !r.canLoseDisk(target) {
		return false
	}
	oldFiles, store, lagDuration := target.disk.cloneSynced(), target.Store, r.World.DrawDuration(0, time.Second)
	if kind == copyOfDataDevice {
		// The anchor trails the log, but it is newer than a copy from before the latest start.
		r.stopNode(target, true, 0, nil)
		lagDuration += time.Second
	}
	r.isolateNodes(lagDuration+time.Millisecond, lagging)
	r.World.After(lagDuration, func() {
		if target.Store != store || !r.canLoseDisk(target) {
			return
		}
		r.logger.Info("restoring a copy", "process", target.Name, "kind", kind, "lagging", lagging.Name)
		r.counts["restored_copy_"+string(kind)]++
		r.lostStores = append(r.lostStores, store)
		r.stopNode(target, r.drawChance(0.5), r.drawFaultDuration()/8, func() { r.reportFailure(target.restoreCopy(oldFiles, kind)) })
		r.isolateNodes(r.World.DrawDuration(time.Second, 3*time.Second), target, lagging)
		r.restartGateways()
	})
	return true
}

// hasUntrustedStore reports whether some store needs all its peers after a restart, so that the loss
// of another would need an operator.
func (r *run) hasUntrustedStore() bool {
	return slices.ContainsFunc(r.Nodes, func(n *Node) bool { return n.opened != nil && !n.opened.Store.IsTrusted() })
}

// startOnForeignDirectory runs target for a while on the data directory of another node or cluster.
func (r *run) startOnForeignDirectory(target *Node) bool {
	if !target.isRunning() || target.opened == nil {
		return false
	}
	mistaken := &Node{Node: target.Node, disk: newDisk()}
	if source := drawElement(r.random, r.Nodes...); source != target && source.opened != nil {
		mistaken.disk.files = source.disk.cloneSynced()
	} else {
		r.reportFailure(writeOtherClusterDirectory(mistaken.disk.files, target))
	}
	expected, err := readAllFiles(mistaken.disk.files)
	r.reportFailure(err)
	duration := r.drawFaultDuration()
	r.scheduleUndo(duration, func() {
		actual, err := readAllFiles(mistaken.disk.files)
		if mistaken.opened != nil || !maps.Equal(expected, actual) {
			err = fmt.Errorf("%s has opened or changed a foreign data directory", target.Name)
		}
		r.reportFailure(errors.Join(err, mistaken.killProcess(true)))
	})
	r.stopNode(target, true, duration, func() {
		r.startNode(mistaken)
		mistaken.Process.OnFail = func(cause error) {
			if r.counts["foreign_directory_refused"]++; !errors.Is(cause, provenance.ErrForeignDirectory) {
				r.reportFailure(fmt.Errorf("%s stopped on a foreign data directory for another cause: %w", target.Name, cause))
			}
		}
	})
	return true
}

// writeOtherClusterDirectory writes a store of an older cluster on the same addresses. Its ranges have
// the IDs of those on n, and descriptors by which every current replica has been removed.
func writeOtherClusterDirectory(files vfs.FS, n *Node) error {
	const offset = 1000
	manifest := multiraft.Manifest{Store: n.Store + offset}
	n.opened.Store.VisitRanges(func(status protocol.RangeStatus) {
		descriptor := *status.Descriptor
		descriptor.Generation, descriptor.NextReplicaID = descriptor.Generation+offset, descriptor.NextReplicaID+offset
		descriptor.Replicas = slices.Clone(descriptor.Replicas)
		for index := range descriptor.Replicas {
			descriptor.Replicas[index].ID += offset
			descriptor.Replicas[index].Store += offset
		}
		manifest.Descriptors = append(manifest.Descriptors, &descriptor)
	})
	owner := provenance.Owner{Cluster: "other", Address: n.Address}
	return errors.Join(multiraft.WriteManifest(files, dataDirectory, manifest), provenance.WriteOwner(files, dataDirectory, owner))
}

// readAllFiles returns the content of each file by path. That of a directory is empty.
func readAllFiles(files vfs.FS) (map[string]string, error) {
	contents := make(map[string]string)
	return contents, walkFiles(files, "/", func(path string, isDirectory bool) (err error) {
		var content []byte
		if !isDirectory {
			content, err = readFile(files, path)
		}
		contents[path] = string(content)
		return err
	})
}
