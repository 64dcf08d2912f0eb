package backup

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/evidence/tiles"
)

// pipelinedStore is the store of one export. It overlaps the requests that tiles.Export makes in sequence: it reads the
// previous checkpoint and its partial tiles at once, and writes tiles in the background. With one worker it does neither.
//
// Invariant: the checkpoint is written, and a file is removed, only after all earlier writes have ended. The
// checkpoint also needs their success, and the round's segments.
type pipelinedStore struct {
	*roundExport
	// writeContext ends when a write fails.
	writeContext context.Context
	writes       *errgroup.Group

	mutex sync.Mutex
	// prefetched has the files that this store has not written.
	prefetched map[string]prefetchedFile
}

type prefetchedFile struct {
	content []byte
	err     error
}

func (e *roundExport) newPipelinedStore() *pipelinedStore {
	s := &pipelinedStore{roundExport: e, prefetched: map[string]prefetchedFile{}}
	s.resetWrites()
	return s
}

func (s *pipelinedStore) resetWrites() {
	s.writes, s.writeContext = errgroup.WithContext(context.Background())
	s.writes.SetLimit(s.writer.getBundleWorkerCount())
}

// waitForWrites must not run beside WriteFile.
func (s *pipelinedStore) waitForWrites() error {
	defer s.resetWrites()
	return s.writes.Wait()
}

func (s *pipelinedStore) runExport(ctx context.Context, options tiles.ExportOptions) (tiles.ExportResult, error) {
	result, err := tiles.Export(ctx, s, options)
	return result, cmp.Or(s.waitForWrites(), err)
}

// prefetchFiles reads what an export of treeSize records has for the next one.
func (s *pipelinedStore) prefetchFiles(treeSize uint64) {
	if s.writer.WorkerCount == 1 {
		return
	}
	paths := []string{tiles.CheckpointPath}
	for _, tile := range tiles.ListPartialTiles(treeSize) {
		paths = append(paths, tile.GetPath())
	}
	var reads sync.WaitGroup
	for _, path := range paths {
		reads.Go(func() {
			content, err := s.writer.Store.ReadFile(path)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.prefetched[path] = prefetchedFile{content, err}
		})
	}
	reads.Wait()
}

func (s *pipelinedStore) String() string { return fmt.Sprint(s.writer.Store) }

func (s *pipelinedStore) ReadFile(path string) ([]byte, error) {
	s.mutex.Lock()
	file, isPrefetched := s.prefetched[path]
	s.mutex.Unlock()
	if isPrefetched {
		return file.content, file.err
	}
	return s.writer.Store.ReadFile(path)
}

func (s *pipelinedStore) dropPrefetchedFile(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.prefetched, path)
}

func (s *pipelinedStore) WriteFile(path string, content []byte) error {
	s.dropPrefetchedFile(path)
	writeFile := func() error {
		defer s.progress.writes.startOperation()()
		return s.writer.Store.WriteFile(path, content)
	}
	switch {
	case s.writer.WorkerCount == 1:
		return writeFile()
	case path != tiles.CheckpointPath:
		s.writes.Go(writeFile)
		return context.Cause(s.writeContext)
	}
	if err := s.waitForWrites(); err != nil {
		return err
	}
	select {
	case <-s.segmentsDone:
		return writeFile()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (s *pipelinedStore) RemoveAll(path string) error {
	return cmp.Or(s.waitForWrites(), s.writer.Store.RemoveAll(path))
}

// SyncPath is that of tiles.Directory.
func (s *pipelinedStore) SyncPath(path string) error {
	if directory, isLocal := s.writer.Store.(interface{ SyncPath(string) error }); isLocal {
		return directory.SyncPath(path)
	}
	return nil
}
