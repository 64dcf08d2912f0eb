package statesnapshot

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// defaultChunkBytes is part of the format, because a verification compares the hashes of recomputed files.
const defaultChunkBytes = 1 << 20

// PathPrefix begins the path of every file of this package.
const PathPrefix = "snapshots/"

// ErrFileLost reports that a file of this package is missing, damaged or unreadable.
var ErrFileLost = errors.New("a file of the state snapshots is lost")

// GetFilePath returns the path of the file with hash.
func GetFilePath(hash string) string { return fmt.Sprintf("%s%.2s/%s", PathPrefix, hash, hash) }

func (b *Backup) readFile(hash string) ([]byte, error) {
	content, err := backupformat.ReadHashedFile(b.Store, GetFilePath(hash), hash)
	if backupformat.IsLost(err) {
		return nil, fmt.Errorf("%w: %w", ErrFileLost, err)
	}
	return content, err
}

func (b *Backup) writeFile(content []byte) (hash string, err error) {
	if len(content) > tiles.MaxFileSize {
		return "", fmt.Errorf("a file of the snapshot has %d bytes, expected at most %d", len(content), tiles.MaxFileSize)
	}
	hash = backupformat.ComputeHash(content)
	return hash, b.Store.WriteFile(GetFilePath(hash), content)
}

// A table is a sequence of rows with ascending keys, divided into chunks. It is named by the hash of the list of
// its chunks, or by the empty string if it has none.
type row struct {
	key   uint64
	value []byte
}

type chunk struct {
	firstKey uint64
	hash     string
	// laterHashes has the further files of a chunk that exceeds tiles.MaxFileSize, as all reversals of one transfer can.
	laterHashes []string
}

func (c chunk) listHashes() []string { return append([]string{c.hash}, c.laterHashes...) }

const (
	// continuationKey marks an element of laterHashes in the list of chunks. No row has it.
	continuationKey = math.MaxUint64
	// Each file of a chunk begins with cutoffBytes. One of a divided chunk then has up to chunkPartBytes of the encoded rows.
	cutoffBytes, chunkPartBytes = 8, 8 << 20
)

// writeChunkFiles stores the result of encodeChunk.
func (b *Backup) writeChunkFiles(firstKey uint64, content []byte) (chunk, error) {
	if len(content) <= tiles.MaxFileSize {
		hash, err := b.writeFile(content)
		return chunk{firstKey: firstKey, hash: hash}, err
	}
	var hashes []string
	for part := range slices.Chunk(content[cutoffBytes:], chunkPartBytes) {
		hash, err := b.writeFile(slices.Concat(content[:cutoffBytes], part))
		if err != nil {
			return chunk{}, err
		}
		hashes = append(hashes, hash)
	}
	return chunk{firstKey, hashes[0], hashes[1:]}, nil
}

// readChunkFiles reverses writeChunkFiles.
func (b *Backup) readChunkFiles(stored chunk) ([]byte, error) {
	content, err := b.readFile(stored.hash)
	for index := 0; index < len(stored.laterHashes) && err == nil; index++ {
		var part []byte
		part, err = b.readFile(stored.laterHashes[index])
		content = append(content, part[min(cutoffBytes, len(part)):]...)
	}
	return content, err
}

func (b *Backup) readChunkList(tableHash string) (chunks []chunk, _ error) {
	if tableHash == "" {
		return nil, nil
	}
	content, err := b.readFile(tableHash)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(content)
	for reader.Len() > 0 {
		if key, hash := reader.ReadUint64(), hex.EncodeToString(reader.ReadFixed(sha256.Size)); key == continuationKey && len(chunks) > 0 {
			last := &chunks[len(chunks)-1]
			last.laterHashes = append(last.laterHashes, hash)
		} else {
			chunks = append(chunks, chunk{firstKey: key, hash: hash})
		}
	}
	return chunks, wrapDecodingError(tableHash, reader.Err())
}

func wrapDecodingError(hash string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("file %s %w: %w", GetFilePath(hash), backupformat.ErrDamaged, err)
}

// findChunk returns the index of the only chunk that can have key, in a table whose keys are distinct. It returns 0 for no chunks.
func findChunk(chunks []chunk, key uint64) int {
	return max(0, sort.Search(len(chunks), func(index int) bool { return chunks[index].firstKey > key })-1)
}

// encodeChunk writes the cutoff of the build, and then the difference of each key to the previous one, shifted by a bit that tells whether a value follows.
func encodeChunk(cutoffTimestamp uint64, rows []row) []byte {
	content, previousKey := codec.AppendUint64(nil, cutoffTimestamp), uint64(0)
	for _, encoded := range rows {
		if difference := (encoded.key - previousKey) << 1; len(encoded.value) == 0 {
			content = codec.AppendUvarint(content, difference)
		} else {
			content = codec.AppendBytes(codec.AppendUvarint(content, difference|1), encoded.value)
		}
		previousKey = encoded.key
	}
	return content
}

func (b *Backup) readRows(stored chunk) (rows []row, _ error) {
	content, err := b.readChunkFiles(stored)
	if err != nil {
		return nil, err
	}
	err = decodeRows(content, func(decoded row) { rows = append(rows, decoded) })
	return rows, wrapDecodingError(stored.hash, err)
}

// readKeys returns those in [startKey, endKey). It allocates no rows, which took most of the time of a restore's key index.
func (b *Backup) readKeys(stored chunk, startKey, endKey uint64) ([]uint64, error) {
	content, err := b.readChunkFiles(stored)
	if err != nil {
		return nil, err
	}
	keys := make([]uint64, 0, len(content)/estimatedKeyBytes)
	err = decodeRows(content, func(decoded row) {
		if startKey <= decoded.key && decoded.key < endKey {
			keys = append(keys, decoded.key)
		}
	})
	return keys, wrapDecodingError(stored.hash, err)
}

func decodeRows(content []byte, visit func(row)) error {
	reader := codec.NewReader(content)
	reader.ReadUint64()
	for decoded := (row{}); reader.Len() > 0; visit(decoded) {
		header := reader.ReadUvarint()
		if decoded = (row{key: decoded.key + header>>1}); header&1 == 1 {
			decoded.value = reader.ReadBytes()
		}
	}
	return reader.Err()
}

// visitChunks calls decode concurrently for the rows of each chunk, and visit for the results in order.
func visitChunks[T any](ctx context.Context, b *Backup, chunks []chunk, decode func([]row) (T, error), visit func(T) error) error {
	return tiles.RunPipeline(ctx, 0, uint64(len(chunks)), b.getWorkerCount(), func(index uint64) func() (T, error) {
		return func() (decoded T, _ error) {
			rows, err := b.readRows(chunks[index])
			if err != nil {
				return decoded, err
			}
			decoded, err = decode(rows)
			return decoded, wrapDecodingError(chunks[index].hash, err)
		}
	}, visit)
}

// tableWriter cuts a chunk only once it has two, so that a chunk which grows by a few rows leaves no tiny one behind.
type tableWriter struct {
	backup          *Backup
	cutoffTimestamp uint64
	chunks          []chunk
	rows            []row
	// byteCount estimates the size of rows after the first cutCount, which are zero or fill a chunk.
	byteCount, cutCount int
}

func (s *Snapshot) newTableWriter() *tableWriter {
	return &tableWriter{backup: s.backup, cutoffTimestamp: s.stateRoot.CutoffTimestamp}
}

// estimatedKeyBytes is the typical size of an encoded key.
const estimatedKeyBytes = 4

// addRow keeps added.value.
func (w *tableWriter) addRow(added row) error {
	w.rows = append(w.rows, added)
	if w.byteCount += estimatedKeyBytes + len(added.value); w.byteCount < w.backup.getChunkBytes() {
		return nil
	}
	err := w.writeChunk(w.cutCount)
	w.cutCount = len(w.rows)
	return err
}

// writeChunk stores the first rowCount rows.
func (w *tableWriter) writeChunk(rowCount int) error {
	if w.byteCount, w.cutCount = 0, 0; rowCount == 0 {
		return nil
	}
	stored, err := w.backup.writeChunkFiles(w.rows[0].key, encodeChunk(w.cutoffTimestamp, w.rows[:rowCount]))
	w.chunks = append(w.chunks, stored)
	w.rows = slices.Delete(w.rows, 0, rowCount)
	return err
}

// addChunk appends a chunk that is already stored.
func (w *tableWriter) addChunk(stored chunk) error {
	err := w.writeChunk(len(w.rows))
	w.chunks = append(w.chunks, stored)
	return err
}

func (w *tableWriter) finishTable() (tableHash string, err error) {
	if err := w.writeChunk(len(w.rows)); err != nil || len(w.chunks) == 0 {
		return "", err
	}
	var content []byte
	for _, stored := range w.chunks {
		key := stored.firstKey
		for _, hash := range stored.listHashes() {
			if content, err = hex.AppendDecode(codec.AppendUint64(content, key), []byte(hash)); err != nil {
				return "", err
			}
			key = continuationKey
		}
	}
	return w.backup.writeFile(content)
}
