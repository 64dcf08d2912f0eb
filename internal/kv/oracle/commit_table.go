package oracle

import (
	"encoding/binary"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/prefetch"
)

const (
	// bucketCount makes a commitTable 16 MiB. A collision delays a read, and never changes its result.
	bucketCount = 1 << 20
	hashSize    = 4
)

// Write names a key that a transaction will change at its commit timestamp.
type Write struct {
	Hash uint32
	// Sequence is the number of the key's prewrite in its leader's queue, or 0 if it had none.
	Sequence uint64
}

// Watch asks which commit timestamps have been issued for a key. The oracle sets all fields but Hash.
type Watch struct {
	Hash uint32
	// LatestCommit is at least each commit timestamp of the key that is below the read's timestamp.
	LatestCommit uint64
	// HighestSequence is at least the Write.Sequence of each of those commits that is above Floor.
	HighestSequence, Floor uint64
}

// commitTable is a leader's record of the commit timestamps that it has issued, by hash of key. It is
// not replicated: earlier leaders have issued nothing above floor, which stands for all their commits.
type commitTable struct {
	floor uint64
	// buckets is nil until the first commit.
	buckets *[bucketCount]bucket
}

type bucket struct{ latestCommit, highestSequence uint64 }

// writeList encodes the Writes of a batch.
type writeList struct {
	hashes []byte
	// details has for each hash the differences of its caller's index and of its sequence from the previous ones.
	details      []byte
	lastIndex    int
	lastSequence uint64
}

func (l *writeList) addWrite(callerIndex int, write Write) {
	l.hashes = binary.LittleEndian.AppendUint32(l.hashes, write.Hash)
	l.details = binary.AppendVarint(codec.AppendUvarint(l.details, callerIndex-l.lastIndex), int64(write.Sequence-l.lastSequence))
	l.lastIndex, l.lastSequence = callerIndex, write.Sequence
}

func readHashes(reader *codec.Reader) []byte {
	hashes := reader.ReadBytes()
	if len(hashes)%hashSize != 0 {
		reader.Fail()
	}
	return hashes
}

// recordWrites records a writeList whose callers got count timestamps from first on. It returns
// false if details is malformed; raising a bucket is always safe, so a prefix may stay recorded.
func (t *commitTable) recordWrites(hashes, details []byte, first, count uint64) bool {
	if t.buckets == nil && len(hashes) > 0 {
		t.buckets = new([bucketCount]bucket)
	}
	t.prefetchBuckets(hashes)
	var index, sequence uint64
	reader := codec.NewReader(details)
	for ; len(hashes) > 0; hashes = hashes[hashSize:] {
		index += reader.ReadUvarint()
		sequence += uint64(reader.ReadVarint())
		if reader.Err() != nil || index >= count {
			return false
		}
		written := t.getBucket(hashes)
		written.latestCommit, written.highestSequence = max(written.latestCommit, first+index), max(written.highestSequence, sequence)
	}
	return reader.Len() == 0
}

func (t *commitTable) prefetchBuckets(hashes []byte) {
	for ; t.buckets != nil && len(hashes) > 0; hashes = hashes[hashSize:] {
		prefetch.ForWrite(t.getBucket(hashes))
	}
}

func (t *commitTable) getBucket(hash []byte) *bucket {
	return &t.buckets[binary.LittleEndian.Uint32(hash)%bucketCount]
}

// appendWatches appends the floor and, for each of hashes, what Watch.readAnswer decodes.
func (t *commitTable) appendWatches(result, hashes []byte, first uint64) []byte {
	if len(hashes) > 0 {
		t.prefetchBuckets(hashes)
		result = slices.Grow(codec.AppendUint64(result, t.floor), len(hashes)/hashSize*2*binary.MaxVarintLen64)
	}
	for ; len(hashes) > 0; hashes = hashes[hashSize:] {
		var watched bucket
		if t.buckets != nil {
			watched = *t.getBucket(hashes)
		}
		latestCommit := max(watched.latestCommit, t.floor)
		result = binary.AppendVarint(result, int64(first-latestCommit))
		result = binary.AppendVarint(result, int64(latestCommit-watched.highestSequence))
	}
	return result
}

func (w *Watch) readAnswer(reader *codec.Reader, first, floor uint64) {
	w.LatestCommit = first - uint64(reader.ReadVarint())
	w.HighestSequence, w.Floor = w.LatestCommit-uint64(reader.ReadVarint()), floor
}
