package multiraft

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/storage"
)

// A directory of storage format 1 has no owner file, and only the observers can tell whether it belongs to
// their cluster. Opening it would convert it. So the store first runs as a probe, which has its ID and
// counters but no files or replicas. Once recognized, the probe writes the owner file and restarts.

// ErrDirectoryAdopted is passed to Options.Fail by a probe. The next Open converts the directory.
var ErrDirectoryAdopted = errors.New("the cluster has recognized the data directory, which the next start converts")

// openProbe returns nil if the store needs no probe, or is too damaged for one.
func openProbe(options Options, anchor *provenance.Anchor) (*Store, error) {
	directory := dataDirectory{options.FS, options.Directory}
	if anchor.HasOwner() || options.CounterObserverKey == nil || !directory.hasStore() {
		return nil, nil
	}
	if manifest, err := directory.readManifest(); err != nil || manifest.Store != 0 {
		return nil, err
	}
	s, err := recoverLinkedStore(options, anchor)
	if isDamage(err) || err == nil && !s.handshake.mayBeForeign() {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, metadata := range s.recovered {
		if metadata.descriptor.ContainsKey(options.CounterObserverKey) {
			s.handshake.probeDescriptor = s.logs[metadata.descriptor.ID].findNewestDescriptor(metadata.descriptor)
		}
	}
	s.options.Directory, s.recovered, s.logWriter.log = options.Directory, nil, nil
	s.engine, err = storage.Open(storage.Options{FS: vfs.NewMem(), Directory: rowsName, IsDeterministic: true})
	s.repairer = s.newRepairer()
	return s, err
}

// findNewestDescriptor returns the descriptor that results from flushed and the membership changes in the log.
// It includes those above the commit index, which is not synced.
func (l *rangeLog) findNewestDescriptor(flushed *protocol.Descriptor) *protocol.Descriptor {
	newest := flushed
	for _, entry := range l.getEntries(l.base.Index+1, l.getLastIndex()+1, math.MaxUint64) {
		if entry.GetType() != raftpb.EntryConfChangeV2 {
			continue
		}
		if _, next, err := decodeMembershipChange(entry.GetData()); err == nil && next.Generation == newest.Generation+1 {
			newest = next
		}
	}
	return newest
}

// recoverLinkedStore returns a closed store. It reads it through temporary hard links, because neither
// Pebble nor the log's migration writes to an existing file.
func recoverLinkedStore(options Options, anchor *provenance.Anchor) (s *Store, err error) {
	files, directory := options.FS, dataDirectory{options.FS, options.Directory}
	options.Directory = directory.getPath(probeName)
	if err := files.RemoveAll(options.Directory); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, files.RemoveAll(options.Directory)) }()
	if _, err := vfs.Clone(files, files, directory.getPath(storeName), directory.getPath(probeName, storeName), vfs.CloneTryLink); err != nil {
		return nil, fmt.Errorf("link the store into directory=%q: %w", options.Directory, err)
	}
	if s, err = recoverStore(options, anchor); err != nil {
		return nil, err
	}
	return s, s.Close()
}

// adoptDirectory ends a probe. It does not return.
func (h *handshake) adoptDirectory() {
	h.store.checkIO("write anchor", h.anchor.Write(h.store.logWriter.counter, h.isTrusted))
	h.store.options.Fail(ErrDirectoryAdopted)
}
