package evidence

import (
	"crypto/ed25519"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// batchDomain precedes the size and the root hash of a batch in the signed message.
const batchDomain = "kalden record batch v1\n"

const (
	// MaxBatchSize is the largest number of records under one signature.
	MaxBatchSize = 64
	// minBatchedCount records are needed for a batch. Fewer get a signature each.
	minBatchedCount = 4
	// A batch proof is the batch's size, the record's index in it, and its RFC 6962 inclusion path.
	proofHeaderSize = 2
)

// measureBatchProof returns the length of the batch proof at the start of data.
func measureBatchProof(data []byte) (int, error) {
	if len(data) < proofHeaderSize {
		return 0, fmt.Errorf("batch proof of %d bytes is truncated", len(data))
	}
	size, index := int(data[0]), int(data[1])
	if size < 2 || size > MaxBatchSize || index >= size {
		return 0, fmt.Errorf("batch_size=%d must be from 2 to %d and exceed batch_index=%d", size, MaxBatchSize, index)
	}
	return MeasureBatchProof(size, index), nil
}

// MeasureBatchProof returns the length of the proof of the record at index in a batch of size records.
func MeasureBatchProof(size, index int) int {
	length := proofHeaderSize
	for ; size > 1; size, index = (size+1)/2, index/2 {
		if index^1 < size {
			length += tlog.HashSize
		}
	}
	return length
}

// computeBatchRoot returns the root hash that a well-formed proof gives for record.
func computeBatchRoot(proof, record []byte) tlog.Hash {
	hash, path := hashLeaf(record), proof[proofHeaderSize:]
	for size, index := int(proof[0]), int(proof[1]); size > 1; size, index = (size+1)/2, index/2 {
		switch {
		case index%2 == 1:
			hash, path = tlog.NodeHash(tlog.Hash(path), hash), path[tlog.HashSize:]
		case index+1 < size:
			hash, path = tlog.NodeHash(hash, tlog.Hash(path)), path[tlog.HashSize:]
		}
	}
	return hash
}

func appendBatchMessage(buffer []byte, size byte, root tlog.Hash) []byte {
	return append(append(append(buffer, batchDomain...), size), root[:]...)
}

// SignBatches is SignRecords with one signature for each batch of up to maxBatchSize consecutive
// records. If there are fewer than four records, or maxBatchSize is 1, it equals SignRecords.
func (s *Signer) SignBatches(records [][]byte, maxBatchSize int) [][]byte {
	maxBatchSize = min(maxBatchSize, MaxBatchSize)
	if maxBatchSize <= 1 || len(records) < minBatchedCount {
		return s.SignRecords(records)
	}
	maxProofSize := proofHeaderSize + bits.Len(uint(maxBatchSize-1))*tlog.HashSize
	buffer := make([]byte, 0, measureStored(records)+len(records)*maxProofSize)
	results := make([][]byte, 0, len(records))
	for batchCount := (len(records) + maxBatchSize - 1) / maxBatchSize; batchCount > 0; batchCount-- {
		size := len(records) / batchCount
		if size == 1 {
			results = append(results, s.SignRecords(records[:1])...)
		} else {
			buffer, results = s.appendBatch(buffer, results, records[:size])
		}
		records = records[size:]
	}
	return results
}

// BatchTree is the Merkle tree of the records of a batch.
type BatchTree struct {
	// hashes holds the levels, from the leaves up. A last node without a sibling moves up unchanged.
	hashes []tlog.Hash
	size   int
}

// SetRecords computes the tree of records, of which there are 2 to MaxBatchSize.
func (t *BatchTree) SetRecords(records [][]byte) {
	t.SetHashes(len(records), func(index int) tlog.Hash { return HashRecord(records[index]) })
}

// HashRecord returns the hash of record in the tree of its batch.
func HashRecord(record []byte) tlog.Hash { return hashLeaf(record) }

// SetHashes computes the tree of size records, given the result of HashRecord for each index in ascending order.
func (t *BatchTree) SetHashes(size int, getHash func(index int) tlog.Hash) {
	tree := slices.Grow(t.hashes[:0], 2*size+bits.Len(uint(size)))
	for index := range size {
		tree = append(tree, getHash(index))
	}
	for level := tree; len(level) > 1; level = tree[len(tree)-(len(level)+1)/2:] {
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				tree = append(tree, tlog.NodeHash(pair[0], pair[1]))
			} else {
				tree = append(tree, pair[0])
			}
		}
	}
	t.hashes, t.size = tree, size
}

// AppendProof appends the batch proof of the record at index.
func (t *BatchTree) AppendProof(buffer []byte, index int) []byte {
	buffer = append(buffer, byte(t.size), byte(index))
	for level, size := t.hashes, t.size; size > 1; level, size, index = level[size:], (size+1)/2, index/2 {
		if index^1 < size {
			buffer = append(buffer, level[index^1][:]...)
		}
	}
	return buffer
}

// appendBatch appends the stored form of each record to buffer, and its slice of buffer to results.
func (s *Signer) appendBatch(buffer []byte, results, records [][]byte) (_ []byte, _ [][]byte) {
	var tree BatchTree
	tree.SetRecords(records)
	signature := ed25519.Sign(s.privateKey, appendBatchMessage(make([]byte, 0, 64), byte(len(records)), tree.hashes[len(tree.hashes)-1]))
	for index, record := range records {
		offset := len(buffer)
		buffer = append(tree.AppendProof(append(append(buffer, byte(SchemeBatch)), signature...), index), record...)
		results = append(results, slices.Clip(buffer[offset:]))
	}
	return buffer, results
}
