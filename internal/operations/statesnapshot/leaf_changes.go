package statesnapshot

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/codec"
)

// spillChunkCount is the size of the changes that are sorted in memory, in chunks.
const spillChunkCount = 64

// leafChanges sorts the changes of a leaf table by key, and keeps the order of those of one key. A change
// with an empty value deletes its row. Package scratchdb is no option: on a full disk it ends the process, and so the backup.
type leafChanges struct {
	// file holds the sorted spills one after another. It is already unlinked.
	file     *os.File
	fileSize int64
	spills   spillHeap
	// buffered has byteCount bytes, which are spilled at maxByteCount.
	buffered                []row
	byteCount, maxByteCount int
}

func (b *Backup) createLeafChanges() (*leafChanges, error) {
	file, err := os.CreateTemp(b.TemporaryDirectory, "kalden-snapshot-")
	if err != nil {
		return nil, fmt.Errorf("create temporary file: %w", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &leafChanges{file: file, maxByteCount: spillChunkCount * b.getChunkBytes()}, nil
}

func (c *leafChanges) appendLeaf(subjectID uint64, leaf verifier.IndexedLeaf) error {
	return c.addChange(row{subjectID, codec.AppendBytes(codec.AppendUvarint(nil, leaf.Index), leaf.Data)})
}

func (c *leafChanges) deleteSubject(subjectID uint64) error { return c.addChange(row{key: subjectID}) }

// spillHeaderBytes covers the key and the length of the value of a spilled change.
const spillHeaderBytes = 8 + 4

func (c *leafChanges) addChange(change row) error {
	if c.buffered, c.byteCount = append(c.buffered, change), c.byteCount+spillHeaderBytes+len(change.value); c.byteCount < c.maxByteCount {
		return nil
	}
	return c.spillChanges()
}

// spillChanges must also follow the last change.
func (c *leafChanges) spillChanges() error {
	slices.SortStableFunc(c.buffered, func(left, right row) int { return cmp.Compare(left.key, right.key) })
	content := make([]byte, 0, c.byteCount)
	for _, change := range c.buffered {
		content = append(binary.BigEndian.AppendUint32(codec.AppendUint64(content, change.key), uint32(len(change.value))), change.value...)
	}
	if _, err := c.file.Write(content); err != nil {
		return fmt.Errorf("write temporary file: %w", err)
	}
	added := &spill{reader: bufio.NewReaderSize(io.NewSectionReader(c.file, c.fileSize, int64(len(content))), 32<<10), offset: c.fileSize}
	c.buffered, c.byteCount, c.fileSize = nil, 0, c.fileSize+int64(len(content))
	err := added.readChange()
	heap.Push(&c.spills, added)
	return err
}

// getNextKey returns the key of the result of takeChange, or math.MaxUint64 after the last.
func (c *leafChanges) getNextKey() uint64 { return c.spills[0].next.key }

func (c *leafChanges) takeChange() (value []byte, err error) {
	value = c.spills[0].next.value
	err = c.spills[0].readChange()
	heap.Fix(&c.spills, 0)
	return value, err
}

type spill struct {
	reader *bufio.Reader
	offset int64
	next   row
}

func (s *spill) readChange() error {
	var header [spillHeaderBytes]byte
	_, err := io.ReadFull(s.reader, header[:])
	if s.next = (row{key: math.MaxUint64}); errors.Is(err, io.EOF) {
		return nil
	}
	if err == nil {
		s.next = row{binary.BigEndian.Uint64(header[:]), make([]byte, binary.BigEndian.Uint32(header[8:]))}
		_, err = io.ReadFull(s.reader, s.next.value)
	}
	if err != nil {
		return fmt.Errorf("read temporary file: %w", err)
	}
	return nil
}

// spillHeap implements heap.Interface.
type spillHeap []*spill

func (h *spillHeap) Len() int { return len(*h) }
func (h *spillHeap) Less(left, right int) bool {
	return cmp.Or(cmp.Compare((*h)[left].next.key, (*h)[right].next.key), cmp.Compare((*h)[left].offset, (*h)[right].offset)) < 0
}
func (h *spillHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *spillHeap) Push(added any)       { *h = append(*h, added.(*spill)) }
func (h *spillHeap) Pop() (last any) {
	*h, last = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return last
}
