package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/statesnapshot"
)

// No writer repairs a restored backup, so AttachHistory must do without any file that the records determine.

// historyDamage is what the intervals of the passes have found. It is safe for concurrent use.
type historyDamage struct {
	mutex sync.Mutex
	// lostBoundaries has the numbers of the boundaries whose snapshots cannot be read.
	lostBoundaries map[int]bool
	// logErr is the first failure to read the log with the stored hash tiles.
	logErr          error
	hasRebuiltTiles bool
}

// errNextPass ends an interval that the next pass attaches without a damaged file.
var errNextPass = errors.New("the interval needs another pass")

// historyInterval lies between the boundaries with two numbers, and joins the intervals from startNumber to endNumber-1.
type historyInterval struct{ startNumber, endNumber int }

// omitUnorderedSnapshots keeps the entries that lie between the previous one and End. Only a forged catalog has others.
func (o *historyOrigin) omitUnorderedSnapshots() {
	var ordered []statesnapshot.Entry
	var previous statesnapshot.Entry
	for _, entry := range o.Snapshots {
		if previous.CutoffTimestamp < entry.CutoffTimestamp && entry.CutoffTimestamp < o.End.Timestamp && previous.TreeSize < entry.TreeSize && entry.TreeSize < o.End.TreeSize {
			ordered, previous = append(ordered, entry), entry
		}
	}
	o.Snapshots = ordered
}

// listIntervals returns those of this shard, oldest first. Each shard that owns a part of a joined interval attaches all of it.
func (a *historyAttacher) listIntervals() (intervals []historyInterval) {
	startNumber, isOwned := 0, false
	for number := range len(a.origin.Snapshots) + 1 {
		if isOwned = isOwned || number%a.ShardCount == a.ShardIndex; a.damage.lostBoundaries[number+1] {
			continue
		}
		if isOwned {
			intervals = append(intervals, historyInterval{startNumber, number + 1})
		}
		startNumber, isOwned = number+1, false
	}
	return intervals
}

// recordReadError takes the result of a read of the log and of the snapshot at a boundary. It returns errNextPass if a pass can avoid err.
func (a *historyAttacher) recordReadError(ctx context.Context, boundaryNumber int, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	a.damage.mutex.Lock()
	defer a.damage.mutex.Unlock()
	switch {
	case errors.Is(err, statesnapshot.ErrFileLost), errors.Is(err, statesnapshot.ErrInvalid), errors.Is(err, backupformat.ErrDamaged):
		a.Logger.Warn("a state snapshot is missing, damaged or invalid, so the intervals before and after it are joined", "cutoff_timestamp", a.getBoundary(boundaryNumber).Timestamp, "error", err)
		a.damage.lostBoundaries[boundaryNumber] = true
	case a.damage.hasRebuiltTiles:
		return err
	default:
		a.damage.logErr = cmp.Or(a.damage.logErr, err)
	}
	return errNextPass
}

// rebuildHashTiles replaces the backup's hash tiles by computed ones, if a pass has failed to read the log. It reads all records once.
func (a *historyAttacher) rebuildHashTiles(ctx context.Context) error {
	if a.damage.logErr == nil || a.damage.hasRebuiltTiles {
		return nil
	}
	a.Logger.Warn("a hash tile may be missing or damaged, so all are computed from the records", "error", a.damage.logErr)
	stored := a.backup.export
	rebuilt := rebuiltTileStore{Store: tiles.Directory(filepath.Join(a.workDirectory, "tiles")), bundles: stored}
	_, err := tiles.Export(ctx, rebuilt, tiles.ExportOptions{
		RootKey: a.RootKey, SignedCheckpoint: stored.SignedCheckpoint,
		FetchLeaves: func(_ context.Context, startIndex uint64, _ int) ([][]byte, error) {
			return tiles.ReadLeaves(stored, tiles.GetBundle(startIndex/evidence.BundleSize, stored.Checkpoint.TreeSize))
		},
	})
	if err == nil {
		a.backup.export, err = tiles.OpenSnapshot(rebuilt, a.RootKey)
	}
	if err != nil {
		return fmt.Errorf("%w; the hash tiles cannot be computed from the records either: %w", a.damage.logErr, err)
	}
	a.snapshots.Export, a.damage.hasRebuiltTiles = a.backup.export, true
	return nil
}

const leafTilePrefix = "tile/0/"

// rebuiltTileStore is an export whose entry bundles are those of bundles. It computes each tile of level 0 when that is read,
// so Store holds only the checkpoint and the higher tiles.
type rebuiltTileStore struct {
	tiles.Store
	bundles tiles.Store
}

func (s rebuiltTileStore) String() string { return fmt.Sprint(s.Store) }

func (s rebuiltTileStore) ReadFile(path string) ([]byte, error) {
	if strings.HasPrefix(path, tiles.EntriesPrefix) {
		return s.bundles.ReadFile(path)
	}
	name, isLeafTile := strings.CutPrefix(path, leafTilePrefix)
	if !isLeafTile {
		return s.Store.ReadFile(path)
	}
	content, err := s.bundles.ReadFile(tiles.EntriesPrefix + name)
	if err != nil {
		return nil, err
	}
	leaves, err := tiles.DecodeBundle(content)
	return tiles.EncodeHashes(evidence.HashLeaves(leaves)), err
}

func (s rebuiltTileStore) WriteFile(path string, content []byte) error {
	if strings.HasPrefix(path, tiles.EntriesPrefix) || strings.HasPrefix(path, leafTilePrefix) {
		return nil
	}
	return s.Store.WriteFile(path, content)
}
