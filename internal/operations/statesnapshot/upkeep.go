package statesnapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/operations/backupformat"
)

const (
	// recentSpan is the time before the newest cutoff in which all snapshots are kept.
	recentSpan = uint64(50 * time.Hour)
	// minRecordsPerAccount spaces the older snapshots, so that their accounts take under a tenth of the bytes of the log.
	minRecordsPerAccount = 10
)

// AddEntry returns the catalog that follows c. It moves the snapshots that are no longer kept to Dropped.
func (c Catalog) AddEntry(added Entry) (next Catalog) {
	keptTreeSize := uint64(0)
	for index, entry := range c.Entries {
		if index == len(c.Entries)-1 || added.CutoffTimestamp-entry.CutoffTimestamp <= recentSpan || entry.TreeSize-keptTreeSize >= minRecordsPerAccount*entry.AccountCount {
			next.Entries, keptTreeSize = append(next.Entries, entry), entry.TreeSize
		} else {
			next.Dropped = append(next.Dropped, entry)
		}
	}
	next.Entries = append(next.Entries, added)
	return next
}

// listTableFiles returns the hashes of the chunks of tableHashes, each table followed by its own.
func (b *Backup) listTableFiles(tableHashes ...string) (hashes []string, _ error) {
	for _, tableHash := range tableHashes {
		chunks, err := b.readChunkList(tableHash)
		if err != nil {
			return nil, err
		}
		for _, stored := range chunks {
			hashes = append(hashes, stored.listHashes()...)
		}
		if tableHash != "" {
			hashes = append(hashes, tableHash)
		}
	}
	return hashes, nil
}

func (s *Snapshot) listStateTables() []string {
	return []string{s.AccountsHash, s.HoldsHash, s.ReversalsHash, s.ControlHash}
}

// listOwnFiles returns the files of tableHashes that none of others has.
func (b *Backup) listOwnFiles(tableHashes []string, others ...*Snapshot) ([]string, error) {
	hashes, err := b.listTableFiles(tableHashes...)
	for index := 0; index < len(others) && err == nil; index++ {
		var shared []string
		shared, err = b.listTableFiles(others[index].listStateTables()...)
		slices.Sort(shared)
		hashes = slices.DeleteFunc(hashes, func(hash string) bool {
			_, isShared := slices.BinarySearch(shared, hash)
			return isShared
		})
	}
	return hashes, err
}

// ListAddedFiles returns the hashes of the files that s needs and its kept predecessor does not.
func (s *Snapshot) ListAddedFiles(previous *Snapshot) ([]string, error) {
	tableHashes := s.listStateTables()
	for _, run := range s.KeyRuns[min(len(previous.KeyRuns), len(s.KeyRuns)):] {
		tableHashes = append(tableHashes, run.Hash)
	}
	return s.backup.listOwnFiles(tableHashes, previous)
}

// CheckFile fails with ErrFileLost if the file with hash is missing or damaged.
func (b *Backup) CheckFile(hash string) (byteCount int64, _ error) {
	content, err := b.readFile(hash)
	return int64(len(content)), err
}

// removeFiles removes the files of s, except its key runs and those that the kept snapshots before and after it have. A chunk
// names the cutoff of the build that wrote it, so no other snapshot can have one. A call may follow an interrupted one.
func (s *Snapshot) removeFiles(neighbours ...*Snapshot) error {
	b := s.backup
	for _, tableHash := range s.listStateTables() {
		if _, err := b.readChunkList(tableHash); errors.Is(err, ErrFileLost) {
			continue
		}
		hashes, err := b.listOwnFiles([]string{tableHash}, neighbours...)
		for index := 0; index < len(hashes) && err == nil; index++ {
			err = b.Store.RemoveAll(GetFilePath(hashes[index]))
		}
		if err != nil {
			return err
		}
	}
	return b.Store.RemoveAll(GetFilePath(s.GetEntry().Hash))
}

// RemoveDropped removes the files that only the dropped snapshots of catalog need. The stored manifest must not list those.
func (b *Backup) RemoveDropped(catalog Catalog) error {
	for _, entry := range catalog.Dropped {
		dropped, err := b.readSnapshot(entry)
		if errors.Is(err, ErrFileLost) {
			continue
		}
		var neighbours []*Snapshot
		nextIndex := slices.IndexFunc(catalog.Entries, func(kept Entry) bool { return kept.CutoffTimestamp > entry.CutoffTimestamp })
		for index := max(nextIndex-1, 0); index <= nextIndex && err == nil; index++ {
			var kept *Snapshot
			kept, err = b.readSnapshot(catalog.Entries[index])
			neighbours = append(neighbours, kept)
		}
		if err == nil && nextIndex >= 0 {
			err = dropped.removeFiles(neighbours...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ErrDiffers reports a snapshot that is not the one which the log yields.
var ErrDiffers = fmt.Errorf("%w: it is not the state that the log yields", ErrInvalid)

// RebuildUntil builds the snapshots after s up to target, which writes all files of target.ListAddedFiles(s) again.
func (s *Snapshot) RebuildUntil(ctx context.Context, manifest *backupformat.Manifest, target Entry) (*Snapshot, error) {
	current := s
	for current.CutoffTimestamp < target.CutoffTimestamp {
		next, err := current.BuildNext(ctx, manifest)
		if err == nil && next == nil {
			break
		}
		if err == nil && current != s {
			err = current.removeFiles(s, next)
		}
		if current = next; err != nil {
			return nil, err
		}
	}
	if current.GetEntry() != target {
		return nil, fmt.Errorf("snapshot with cutoff_timestamp=%d: %w", target.CutoffTimestamp, ErrDiffers)
	}
	return current, nil
}
