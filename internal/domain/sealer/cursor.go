package sealer

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
)

const cursorVersion = 1

// maxUnpacedAge is the age of the oldest records whose reader counts as following the log.
const maxUnpacedAge = uint64(10 * time.Second)

// ErrLostHistory reports a cursor that follows records which the log does not have.
var ErrLostHistory = errors.New("the cursor belongs to another ledger, or to a history that a restore has lost")

// Cursor is a position in the log. It commits to every record before it, so it is valid in exactly
// the logs that start with those records, whichever cluster serves them.
type Cursor struct {
	TreeSize uint64
	RootHash tlog.Hash
}

// NewCursor returns the position after the leaves of tree and then leaves.
func NewCursor(tree evidence.Tree, leaves [][]byte) Cursor {
	return Cursor{TreeSize: tree.Size + uint64(len(leaves)), RootHash: tree.ComputeRoot(evidence.HashLeaves(leaves))}
}

// String returns the form that clients store. Its checksum tells a damaged cursor from a lost history.
func (c Cursor) String() string {
	encoded := append(codec.AppendUint64([]byte{cursorVersion}, c.TreeSize), c.RootHash[:]...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseCursor decodes the result of Cursor.String.
func ParseCursor(text string) (*Cursor, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	reader := codec.NewReader(encoded)
	reader.ReadUint8()
	cursor := &Cursor{TreeSize: reader.ReadUint64()}
	copy(cursor.RootHash[:], reader.ReadFixed(tlog.HashSize))
	if err != nil || cursor.String() != text {
		return nil, fmt.Errorf("%w: cursor=%.80q is not a next_cursor, or was altered", ErrInvalidArgument, text)
	}
	return cursor, nil
}

// ReleasedPage is a run of consecutive leaves that may be given to a client.
type ReleasedPage struct {
	// Prefix is the tree of all leaves before Leaves.
	Prefix evidence.Tree
	Leaves [][]byte
	// Release covers Leaves.
	Release Release
}

// ReadReleasedLeaves is ReadLeaves up to the newest released checkpoint. A restore from the attached
// backup keeps those leaves at their indexes, but may give any later index to another record.
func (s *Sealer) ReadReleasedLeaves(task *eventloop.Task, startIndex uint64, count int, deadline time.Duration) (page ReleasedPage, err error) {
	reader, release, err := s.newReleaseReader(task, "start_index", startIndex, deadline)
	if err != nil {
		return page, err
	}
	page.Release = release
	endIndex := min(startIndex+uint64(count), release.TreeSize)
	if err := reader.loadPage(startIndex, endIndex); err != nil {
		return page, err
	}
	if first := reader.bundles[startIndex/evidence.BundleSize]; first.lastCommitTimestamp != 0 && first.lastCommitTimestamp+maxUnpacedAge < release.Timestamp {
		reader.pacing = Paced
	}
	page.Prefix, page.Leaves, err = reader.readPage(startIndex, endIndex, maxPageBytes)
	return page, err
}

// ReadAfterCursor is ReadReleasedLeaves from cursor on. It fails with ErrLostHistory unless the log
// starts with the records that cursor commits to.
func (s *Sealer) ReadAfterCursor(task *eventloop.Task, cursor Cursor, count int, deadline time.Duration) (ReleasedPage, error) {
	page, err := s.ReadReleasedLeaves(task, cursor.TreeSize, count, deadline)
	// Releases only grow, so this log cannot have issued a cursor beyond its newest one.
	if errors.Is(err, ErrInvalidArgument) || err == nil && NewCursor(page.Prefix, nil) != cursor {
		return ReleasedPage{}, fmt.Errorf("%w: the log does not start with the %d records before cursor=%q", ErrLostHistory, cursor.TreeSize, cursor)
	}
	return page, err
}

// ReadEndCursor returns the position after the newest released leaf.
func (s *Sealer) ReadEndCursor(task *eventloop.Task, deadline time.Duration) (Cursor, error) {
	release, err := s.WaitForRelease(task, 0, deadline)
	if err != nil {
		return Cursor{}, err
	}
	page, err := s.ReadReleasedLeaves(task, release.TreeSize, 0, deadline)
	if err != nil {
		return Cursor{}, err
	}
	return NewCursor(page.Prefix, nil), nil
}

// newReleaseReader returns a release that is no older than any returned before the call, and a reader of its tree.
// It fails with ErrInvalidArgument naming field if that release has fewer than treeSize leaves.
func (s *Sealer) newReleaseReader(task *eventloop.Task, field string, treeSize uint64, deadline time.Duration) (*logReader, Release, error) {
	observed, err := s.readRelease(task, deadline)
	if err != nil {
		return nil, Release{}, err
	}
	if treeSize > observed.TreeSize {
		return nil, Release{}, fmt.Errorf("%w: %s=%d exceeds tree_size=%d of the newest released checkpoint", ErrInvalidArgument, field, treeSize, observed.TreeSize)
	}
	reader, err := s.newLogReader(task, observed.TreeSize, deadline)
	return reader, observed.Release, err
}

// loadPage reads, in one round trip, the bundles that readPage needs.
func (r *logReader) loadPage(startIndex, endIndex uint64) error {
	bundleIndexes := listBundleIndexes(startIndex, endIndex)
	for _, storedIndex := range evidence.ListSubtreeIndexes(startIndex) {
		height, index := tlog.SplitStoredHashIndex(storedIndex)
		bundleIndexes = append(bundleIndexes, getLastBundleIndex(height, uint64(index)))
	}
	return r.loadBundles(bundleIndexes...)
}

// readPage is readTree and readRun at the same time.
func (r *logReader) readPage(startIndex, endIndex uint64, maxBytes int) (prefix evidence.Tree, leaves [][]byte, _ error) {
	var errs [2]error
	r.sealer.runConcurrently(r.task, len(errs), func(task *eventloop.Task, index int) {
		reader := *r
		if reader.task = task; index == 0 {
			prefix, errs[0] = reader.readTree(startIndex)
		} else {
			leaves, errs[1] = reader.readRun(startIndex, endIndex, maxBytes)
		}
	})
	return prefix, leaves, cmp.Or(errs[0], errs[1])
}

// readTree returns the tree of the first size leaves.
func (r *logReader) readTree(size uint64) (evidence.Tree, error) {
	subtrees, err := r.ReadHashes(evidence.ListSubtreeIndexes(size))
	if err != nil {
		return evidence.Tree{}, err
	}
	return evidence.Tree{Size: size, Subtrees: subtrees}, nil
}
