package multiraft

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/liveness"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/provenance"
	"github.com/kalden/kalden/internal/replication/raftlog"
	"github.com/kalden/kalden/internal/replication/storage"
)

// errInconsistent marks files that are each readable but cannot all be the store's latest.
var errInconsistent = errors.New("store is inconsistent")

// isDamage reports whether err proves the store lost. storage.ErrUnreadable does not, because read errors can end.
func isDamage(err error) bool {
	return errors.Is(err, errInconsistent) || errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, storage.ErrCorrupt) && !errors.Is(err, storage.ErrUnreadable)
}

// Open recovers the store in options.Directory. An empty directory gets a new store, and so does
// one whose store is damaged, old or retired; the old files are kept beside it. The replicas are opened
// by Start.
func Open(options Options) (*Store, error) {
	directory := dataDirectory{options.FS, options.Directory}
	if err := directory.checkFormat(); err != nil {
		return nil, err
	}
	anchor, err := provenance.Open(options.FS, options.Directory, directory.hasStore(), options.Provenance)
	if err != nil {
		return nil, err
	}
	if directory.isRetired() {
		if err := directory.moveStoreAside(options.Loop.GetRandom().Uint32()); err != nil {
			return nil, err
		}
	}
	if probe, err := openProbe(options, anchor); probe != nil || err != nil {
		return probe, err
	}
	s, err := recoverStore(options, anchor)
	if isDamage(err) || errors.Is(err, provenance.ErrOldCopy) {
		options.Logger.Error("retiring damaged or old store", "error", err)
		if err = directory.moveStoreAside(options.Loop.GetRandom().Uint32()); err == nil {
			s, err = recoverStore(options, anchor)
		}
	}
	return s, err
}

// RetireStore makes the next Open of directory move its store aside, and create a new one.
func RetireStore(fs vfs.FS, directory string, cause error) error {
	if located := (dataDirectory{fs, directory}); located.hasStore() {
		return located.markRetired(cause)
	}
	return nil
}

func recoverStore(options Options, anchor *provenance.Anchor) (_ *Store, err error) {
	s := newStore(options)
	s.handshake.anchor, s.handshake.volatileAnchor = anchor, provenance.NewVolatileAnchor(options.Provenance)
	directory := dataDirectory{options.FS, options.Directory}
	if err := errors.Join(options.FS.RemoveAll(directory.getPath(storeName, backlogName)), directory.createDirectory()); err != nil {
		return nil, err
	}
	s.engine, err = storage.Open(storage.Options{
		FS: s.GetFS(), Directory: directory.getPath(storeName, rowsName), CacheBytes: options.CacheBytes,
		Logger: options.Logger, IsDeterministic: options.IsDeterministic, RetainsFiles: true,
		Fail: func(err error) { s.checkIO("access rows", err) },
	})
	if err != nil {
		return nil, fmt.Errorf("open rows: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	s.repairer = s.newRepairer()
	stored, err := s.loadMetadata()
	if err == nil && stored.id == 0 && len(s.engine.ListTables()) > 0 {
		// The ID is lost with the end of a damaged MANIFEST.
		err = fmt.Errorf("%w: the rows have no store ID", errInconsistent)
	} else if err == nil && stored.id == 0 {
		stored, err = s.initializeRows(directory)
	}
	if err != nil {
		return nil, err
	}
	s.id, s.flusher.sequence = stored.id, stored.flushSequence
	if err := s.handshake.checkAddress(); err != nil {
		return nil, err
	}
	if err := directory.removeManifest(); err != nil {
		return nil, err
	}
	if err := s.logWriter.replayLog(directory, stored); err != nil {
		return nil, err
	}
	return s, s.handshake.checkStore()
}

// loadMetadata fills s.recovered, s.tombstones and s.conflicts. The result has no ID if the rows are empty.
func (s *Store) loadMetadata() (stored storeMetadata, err error) {
	err = s.engine.ScanMetadata(func(key, value []byte) error {
		keyReader, reader := codec.NewReader(key[1:]), codec.NewReader(value)
		switch key[0] {
		case metadataStore:
			if version := reader.ReadUvarint(); version < 1 || version > FormatVersion {
				return fmt.Errorf("data directory %s has storage format %d, but this binary supports format %d",
					s.options.Directory, version, FormatVersion)
			}
			stored = readStoreMetadata(&reader)
		case metadataReplica:
			s.recovered = append(s.recovered, readReplicaMetadata(&reader))
		case metadataTombstone:
			s.tombstones[protocol.RangeID(keyReader.ReadUint64())] = protocol.ReplicaID(reader.ReadUvarint())
		case metadataConflict:
			s.loadConflict(&keyReader, &reader)
		case metadataRemoval:
			s.peerRouter.loadRemoval(&keyReader)
		}
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("%w: metadata key %x: %w", errInconsistent, key, err)
		}
		return nil
	})
	return stored, err
}

// initializeRows creates the store from the manifest, or with a random ID if there is none.
func (s *Store) initializeRows(directory dataDirectory) (storeMetadata, error) {
	manifest, err := directory.readManifest()
	if err != nil {
		return storeMetadata{}, err
	}
	stored := storeMetadata{id: manifest.Store}
	if stored.id == 0 {
		stored.id = protocol.StoreID(s.options.Loop.GetRandom().Uint64() | 1)
		s.handshake.isNew = true
	}
	writes := []storage.MetadataWrite{stored.newWrite()}
	for _, descriptor := range manifest.Descriptors {
		metadata := replicaMetadata{descriptor: descriptor, applied: initialPosition, state: manifest.States[descriptor.ID]}
		s.recovered, writes = append(s.recovered, metadata), append(writes, metadata.newWrite())
	}
	flush := s.engine.BeginFlush(nil, writes)
	if err := flush.Write(); err != nil {
		return storeMetadata{}, fmt.Errorf("initialize rows: %w", err)
	}
	flush.Finish()
	return stored, nil
}

// Start opens the recovered replicas and their state machines, and begins the restart handshake.
func (s *Store) Start() {
	s.monitor = liveness.NewMonitor(liveness.Options{
		Logger: s.options.Logger,
		Loop:   s.options.Loop, Timing: s.options.Timing, Store: s.id, Counter: s.logWriter.counter, ObservedCounters: s.logWriter.observedCounters,
		SendHeartbeat: s.frameSender.sendHeartbeat,
		OnChange:      s.handlePeerChange,
		OnSuspicion:   s.handleSuspicion,
		OnAbandon:     s.handleAbandonedStore,
		MayBeForeign:  s.handshake.mayBeForeign(),
		OnRollback:    s.retireStore,
	})
	for _, metadata := range s.recovered {
		r := s.openReplica(metadata, s.engine.OpenRange(metadata.descriptor.StartKey, metadata.descriptor.EndKey))
		r.beginRejoin()
		r.restoreConflict()
	}
	s.recovered = nil
	s.handshake.startHandshake()
	s.engine.ReleaseFiles()
	s.scrubber.StartPasses(s.options.Loop, s.engine, s.verificationJobs)
	s.ticker.markActive()
	s.ticker.scheduleTick()
	s.scheduler.triggerStep()
}

// Close releases the files without flushing. The loop and its jobs must have stopped.
func (s *Store) Close() error {
	err := errors.Join(s.engine.Close(), s.handshake.anchor.Close(), s.handshake.volatileAnchor.Close())
	if s.logWriter.log != nil {
		err = errors.Join(err, s.logWriter.log.Close())
	}
	return err
}

// checkIO stops the process if err is not nil. After a failed write or sync the state of the file
// is unknown, so nothing more may be acknowledged. It is safe on any goroutine.
func (s *Store) checkIO(operation string, err error) {
	switch {
	case isDamage(err):
		s.retireStore(fmt.Errorf("%s: %w", operation, err))
	case err != nil:
		s.options.Fail(fmt.Errorf("%s: %w", operation, err))
	}
}

// checkRead is checkIO for a read of rows, except that it returns false for damage, which the repairer handles.
func (s *Store) checkRead(operation string, err error) bool {
	if !errors.Is(err, storage.ErrCorrupt) {
		s.checkIO(operation, err)
	}
	return err == nil
}

// retireStore stops the process so that it restarts as a new store. It is safe on any goroutine.
func (s *Store) retireStore(cause error) {
	if err := (dataDirectory{s.options.FS, s.options.Directory}).markRetired(cause); err != nil {
		s.options.Fail(errors.Join(cause, err))
	}
	s.options.Fail(fmt.Errorf("%w: %w", ErrStoreRetired, cause))
}
