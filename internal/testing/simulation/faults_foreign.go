package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/provenance/provenancetest"
	"github.com/kalden/kalden/internal/testing/faults"
)

const anchorFile = provenancetest.AnchorFile

func (n *Node) getProvenance() provenance.Options {
	options := provenancetest.NewOptions(n.Address, n.disk.files)
	options.GetFileID = func(string) (provenance.FileID, error) { return provenance.FileID{Inode: n.inode}, nil }
	return options
}

func (t faultTarget) PrepareForeignDirectory(node string) (start func() (stop func())) {
	target := t.findNode(node)
	if target.opened == nil {
		return nil
	}
	mistaken := &Node{Node: target.Node, disk: newDisk()}
	if source := faults.DrawElement(t.random, t.Nodes...); source != target && source.opened != nil {
		mistaken.disk.files = source.disk.cloneSynced()
	} else {
		t.reportFailure(writeOtherClusterDirectory(mistaken.disk.files, target))
	}
	expected, err := readAllFiles(mistaken.disk.files)
	t.reportFailure(err)
	stop := func() {
		actual, err := readAllFiles(mistaken.disk.files)
		if mistaken.opened != nil || !maps.Equal(expected, actual) {
			err = fmt.Errorf("%s has opened or changed a foreign data directory", node)
		}
		t.reportFailure(errors.Join(err, mistaken.killProcess(true)))
	}
	return func() func() {
		t.startNode(mistaken)
		mistaken.Process.OnFail = func(cause error) {
			if t.counts["foreign_directory_refused"]++; !errors.Is(cause, provenance.ErrForeignDirectory) {
				t.reportFailure(fmt.Errorf("%s stopped on a foreign data directory for another cause: %w", node, cause))
			}
		}
		return stop
	}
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
	return contents, faults.WalkFiles(files, "/", func(path string, isDirectory bool) (err error) {
		var content []byte
		if !isDirectory {
			content, err = faults.ReadFile(files, path)
		}
		contents[path] = string(content)
		return err
	})
}
