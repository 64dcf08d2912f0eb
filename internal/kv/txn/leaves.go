package txn

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

const (
	// One operation asks for at most maxLeafChunkSize records or, once their size is known, for leafChunkBytes.
	// Its result shares a connection with transfers.
	maxLeafChunkSize = 512
	leafChunkBytes   = 256 << 10
	// maxLeafPointReadCount bounds a round while versions.BatchedLeafReads is inactive.
	maxLeafPointReadCount = 1024
)

// LeafQuery selects records that are known to have committed.
type LeafQuery struct {
	TransferIDs []uint64
	// MaxBytes, unless it is zero, ends the result with the leaf that reaches it.
	MaxBytes int
	// IsInternal is set if no client sees the records, so that a range recovery need not know of the read.
	IsInternal bool
}

// leafChunk is one operation: positions in LeafQuery.TransferIDs whose records are in one tail.
type leafChunk struct {
	positions []int
	maxBytes  int
}

// leafRead is one call of ReadLeaves.
type leafRead struct {
	LeafQuery
	reader   *Reader
	deadline time.Duration
	// leaves is nil at the positions that are not read yet.
	leaves               [][]byte
	readCount, readBytes int
}

// ReadLeaves returns the log entries of a prefix of query.TransferIDs, which is empty only if they are. It fails like ReadEvidence.
//
// It asks all tails at once for exactly these records, so it takes one round trip however they are spread. A limit in bytes,
// large records or the end of a range add a round each, and at most twice query.MaxBytes are transferred.
func (c *Reader) ReadLeaves(task *eventloop.Task, query LeafQuery, deadline time.Duration) ([][]byte, error) {
	if len(query.TransferIDs) == 0 {
		return nil, nil
	}
	// The tail of a record is known once its timestamp is.
	if _, err := eventloop.Await(task, func(done func([]byte, error)) { c.findEvidenceKey(slices.Max(query.TransferIDs), deadline, done) }); err != nil {
		return nil, err
	}
	read := &leafRead{LeafQuery: query, reader: c, deadline: deadline, leaves: make([][]byte, len(query.TransferIDs))}
	for prefixCount, prefixBytes := 0, 0; ; {
		chunks := read.planChunks(prefixCount, prefixBytes)
		_, err := eventloop.Await(task, func(done func([]struct{}, error)) {
			gatherResults(len(chunks), func(index int, done func(struct{}, error)) {
				read.readChunk(chunks[index], func(err error) { done(struct{}{}, err) })
			}, done)
		})
		if err != nil {
			return nil, err
		}
		for read.leaves[prefixCount] != nil {
			prefixCount, prefixBytes = prefixCount+1, prefixBytes+len(read.leaves[prefixCount])
			if prefixCount == len(read.leaves) || query.MaxBytes > 0 && prefixBytes >= query.MaxBytes {
				read.rememberLeaves(prefixCount)
				return read.leaves[:prefixCount], nil
			}
		}
	}
}

// planChunks covers the missing leaves that are expected to complete the result, from prefixCount on.
func (r *leafRead) planChunks(prefixCount, prefixBytes int) (chunks []leafChunk) {
	endPosition, chunkSize := len(r.leaves), maxLeafChunkSize
	if r.readCount > 0 {
		meanBytes := r.readBytes / r.readCount
		if chunkSize = min(chunkSize, leafChunkBytes/meanBytes+1); r.MaxBytes > 0 {
			endPosition = min(endPosition, prefixCount+(r.MaxBytes-prefixBytes)*17/16/meanBytes+1)
		}
	}
	if !r.isBatched() {
		if endPosition = min(endPosition, prefixCount+maxLeafPointReadCount); r.readCount == 0 {
			endPosition = min(endPosition, evidence.BundleSize)
		}
	}
	// lastChunkNumbers holds the index of each tail's last chunk, plus one.
	var lastChunkNumbers [keyspace.MaxTailCount]int
	for position := prefixCount; position < endPosition; position++ {
		if r.leaves[position] != nil {
			continue
		}
		transferID := r.TransferIDs[position]
		number := &lastChunkNumbers[keyspace.GetTailIndex(transferID, r.reader.CountTails(transferID, transferID))]
		if *number == 0 || len(chunks[*number-1].positions) == chunkSize {
			chunks = append(chunks, leafChunk{maxBytes: 2 * leafChunkBytes})
			*number = len(chunks)
		}
		chunks[*number-1].positions = append(chunks[*number-1].positions, position)
	}
	if r.readCount == 0 && r.MaxBytes > 0 {
		for index := range chunks {
			chunks[index].maxBytes = min(chunks[index].maxBytes, r.MaxBytes*len(chunks[index].positions)/endPosition)
		}
	}
	return chunks
}

func (r *leafRead) isBatched() bool {
	return r.reader.options.Version.IsActive(versions.BatchedLeafReads)
}

// readChunk sets at least the first leaf of chunk, unless it fails.
func (r *leafRead) readChunk(chunk leafChunk, done func(error)) {
	if !r.isBatched() {
		r.readSingleRows(chunk.positions, done)
		return
	}
	transferIDs := r.listTransferIDs(chunk.positions)
	key := r.reader.appendEvidenceKey(nil, transferIDs[0])
	r.reader.sendOperation(protocol.KindRead, r.deadline, key, mvcc.AppendReadLeaves(nil, key, transferIDs, chunk.maxBytes), func(answer reply) {
		if answer.err != nil {
			done(answer.err)
			return
		}
		entries := codec.NewReader(bytes.Clone(answer.payload))
		for index := 0; entries.Len() > 0 && index < len(chunk.positions); index++ {
			if leaf := entries.ReadBytes(); len(leaf) > 0 {
				r.setLeaf(chunk.positions[index], leaf)
			}
		}
		if err := entries.Finish(); err != nil || r.leaves[chunk.positions[0]] != nil {
			done(err)
			return
		}
		r.readSingleRows(chunk.positions[:1], done) // That read waits for a lock, and tells why a row is absent.
	})
}

func (r *leafRead) readSingleRows(positions []int, done func(error)) {
	r.reader.ReadEvidenceBatch(r.listTransferIDs(positions), r.deadline, func(rows []Evidence, err error) {
		for index, row := range rows {
			r.setLeaf(positions[index], evidence.AppendLeaf(make([]byte, 0, 8+len(row.Value)), row.CommitTimestamp, row.Value))
		}
		done(err)
	})
}

func (r *leafRead) listTransferIDs(positions []int) []uint64 {
	transferIDs := make([]uint64, len(positions))
	for index, position := range positions {
		transferIDs[index] = r.TransferIDs[position]
	}
	return transferIDs
}

func (r *leafRead) setLeaf(position int, leaf []byte) {
	r.leaves[position], r.readCount, r.readBytes = slices.Clip(leaf), r.readCount+1, r.readBytes+len(leaf)
}

func (r *leafRead) rememberLeaves(leafCount int) {
	if r.IsInternal {
		return
	}
	var key []byte
	for position, leaf := range r.leaves[:leafCount] {
		key = r.reader.appendEvidenceKey(key[:0], r.TransferIDs[position])
		r.reader.outcomes.rememberRead(key, binary.BigEndian.Uint64(leaf))
	}
}
