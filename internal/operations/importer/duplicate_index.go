package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
)

const (
	// inputBytesPerPartition bounds the distinct keys of one partition, which findDuplicates holds in memory.
	inputBytesPerPartition = 8 << 20
	// The partitions share indexBufferBytes, unless that leaves each less than minBlockBytes.
	indexBufferBytes = 16 << 20
	minBlockBytes    = 4 << 10

	// An entry is a rowKey, a line and a group. A block starts with the end offset of its partition's previous block, or 0.
	rowKeyBytes      = 16
	indexEntryBytes  = rowKeyBytes + 8 + 8
	blockHeaderBytes = 8
)

// rowKey is a hash whose first 8 bytes are uniform.
type rowKey [rowKeyBytes]byte

// duplicate is a line that has the key of firstLine, in another group.
type duplicate struct {
	key             rowKey
	line, firstLine int
}

// duplicateIndex finds equal keys in bounded memory. It partitions them by hash, and writes full blocks to a temporary file.
type duplicateIndex struct {
	partitions []indexPartition
	blockBytes int
	// file is nil until the first block is full.
	file      *os.File
	fileBytes int64
}

// indexPartition is the newest block of a partition, whose header links it to those in the file.
type indexPartition []byte

func newDuplicateIndex(inputBytes int64) *duplicateIndex {
	index := &duplicateIndex{partitions: make([]indexPartition, inputBytes/inputBytesPerPartition+1)}
	index.blockBytes = blockHeaderBytes + max(indexBufferBytes/len(index.partitions), minBlockBytes)/indexEntryBytes*indexEntryBytes
	for partitionIndex := range index.partitions {
		index.partitions[partitionIndex] = make(indexPartition, blockHeaderBytes)
	}
	return index
}

// addKey must get lines in ascending order. Equal keys of one group are not duplicates.
func (d *duplicateIndex) addKey(key rowKey, line, group int) error {
	partition := &d.partitions[binary.LittleEndian.Uint64(key[:])%uint64(len(d.partitions))]
	*partition = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(*partition, key[:]...), uint64(line)), uint64(group))
	if len(*partition) < d.blockBytes {
		return nil
	}
	if err := d.writeBlock(*partition); err != nil {
		return fmt.Errorf("write the hashes of the rows to TMPDIR=%s: %w", os.TempDir(), err)
	}
	*partition = binary.LittleEndian.AppendUint64((*partition)[:0], uint64(d.fileBytes))
	return nil
}

func (d *duplicateIndex) writeBlock(block []byte) (err error) {
	if d.file == nil {
		if d.file, err = os.CreateTemp("", "kalden-import-"); err != nil {
			return err
		}
		// An unlinked file is freed even if the process is killed.
		if err := os.Remove(d.file.Name()); err != nil {
			return err
		}
	}
	d.fileBytes += int64(len(block))
	_, err = d.file.Write(block)
	return err
}

// readEntries calls visit for the entries of each block of partition, oldest first. It holds one block at a time, because one key may fill any number.
func (d *duplicateIndex) readEntries(partition indexPartition, visit func(entries []byte)) error {
	var offsets []int64
	var header [blockHeaderBytes]byte
	for endOffset := binary.LittleEndian.Uint64(partition); endOffset != 0; endOffset = binary.LittleEndian.Uint64(header[:]) {
		offset := int64(endOffset) - int64(d.blockBytes)
		if _, err := d.file.ReadAt(header[:], offset); err != nil {
			return err
		}
		offsets = append(offsets, offset)
	}
	var block []byte
	for _, offset := range slices.Backward(offsets) {
		block = slices.Grow(block[:0], d.blockBytes)[:d.blockBytes]
		if _, err := d.file.ReadAt(block, offset); err != nil {
			return err
		}
		visit(block[blockHeaderBytes:])
	}
	visit(partition[blockHeaderBytes:])
	return nil
}

// findDuplicates calls visit in no particular order of lines.
func (d *duplicateIndex) findDuplicates(ctx context.Context, visit func(duplicate)) error {
	type occurrence struct{ line, group int }
	firstOccurrences := map[rowKey]occurrence{}
	visitEntries := func(entries []byte) {
		for entry := range slices.Chunk(entries, indexEntryBytes) {
			key := rowKey(entry)
			current := occurrence{int(binary.LittleEndian.Uint64(entry[rowKeyBytes:])), int(binary.LittleEndian.Uint64(entry[rowKeyBytes+8:]))}
			if first, isKnown := firstOccurrences[key]; !isKnown {
				firstOccurrences[key] = current
			} else if first.group != current.group {
				visit(duplicate{key, current.line, first.line})
			}
		}
	}
	for _, partition := range d.partitions {
		clear(firstOccurrences)
		if err := cmp.Or(d.readEntries(partition, visitEntries), ctx.Err()); err != nil {
			return fmt.Errorf("read the hashes of the rows: %w", err)
		}
	}
	return nil
}

func (d *duplicateIndex) closeFile() {
	if d.file != nil {
		d.file.Close()
	}
}
