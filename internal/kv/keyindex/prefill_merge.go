package keyindex

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"math/bits"
	"os"
	"slices"
)

const (
	// maxMergedSourceCount bounds the batches that a merge holds in memory. Further sources pass through temporary files.
	maxMergedSourceCount = 64
	spilledBatchSize     = 1 << 16
)

var errMergeStopped = errors.New("the merge has stopped")

// PrefixSource yields its prefixes in [start, end) in ascending batches, which visit may keep.
type PrefixSource func(start, end uint64, visit func(prefixes []uint64) error) error

// mergeSources yields the prefixes of all sources in selected, in ascending batches that visit must not keep.
func mergeSources(sources []PrefixSource, selected span, temporaryDirectory string, visit func(prefixes []uint64) error) (err error) {
	for len(sources) > maxMergedSourceCount {
		file, createErr := os.CreateTemp(temporaryDirectory, "prefixes-")
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
		count := min(maxMergedSourceCount, len(sources)-maxMergedSourceCount+1)
		if err := spillSources(sources[:count], selected, file); err != nil {
			return err
		}
		sources = append(slices.Clip(sources[count:]), func(_, _ uint64, visit func([]uint64) error) error { return readSpilled(file, visit) })
	}
	return mergeInMemory(sources, selected, visit)
}

// spillSources writes the differences of the merged prefixes as uvarints.
func spillSources(sources []PrefixSource, selected span, file *os.File) error {
	var encoded []byte
	var previous uint64
	return mergeInMemory(sources, selected, func(prefixes []uint64) error {
		encoded = encoded[:0]
		for _, prefix := range prefixes {
			encoded, previous = binary.AppendUvarint(encoded, prefix-previous), prefix
		}
		_, err := file.Write(encoded)
		return err
	})
}

func readSpilled(file *os.File, visit func(prefixes []uint64) error) error {
	_, err := file.Seek(0, io.SeekStart)
	for reader, prefix := bufio.NewReaderSize(file, spilledBatchSize), uint64(0); err == nil; {
		prefixes := make([]uint64, 0, spilledBatchSize)
		for len(prefixes) < spilledBatchSize {
			difference, err := binary.ReadUvarint(reader)
			if errors.Is(err, io.EOF) {
				return visit(prefixes)
			} else if err != nil {
				return err
			}
			prefix += difference
			prefixes = append(prefixes, prefix)
		}
		err = visit(prefixes)
	}
	return err
}

// sourceCursor has the rest of the current batch of a source.
type sourceCursor struct {
	prefixes  []uint64
	readBatch func() ([]uint64, bool)
}

func mergeInMemory(sources []PrefixSource, selected span, visit func(prefixes []uint64) error) error {
	var sourceErr error
	var cursors []*sourceCursor
	for _, source := range sources {
		readBatch, stop := iter.Pull(func(yield func([]uint64) bool) {
			err := source(selected.start, selected.end, func(prefixes []uint64) error {
				if len(prefixes) > 0 && !yield(prefixes) {
					return errMergeStopped
				}
				return nil
			})
			sourceErr = cmp.Or(sourceErr, err)
		})
		defer stop()
		cursors = append(cursors, &sourceCursor{readBatch: readBatch})
	}
	for sorter := new(prefixSorter); ; {
		cursors = slices.DeleteFunc(cursors, func(cursor *sourceCursor) bool {
			if len(cursor.prefixes) == 0 {
				cursor.prefixes, _ = cursor.readBatch()
			}
			return len(cursor.prefixes) == 0
		})
		if sourceErr != nil || len(cursors) == 0 {
			return sourceErr
		}
		if err := visit(sorter.takeLowest(cursors)); err != nil {
			return err
		}
	}
}

// prefixSorter sorts by distribution, which suits uniform prefixes. A comparison sort or a heap takes several times as long.
type prefixSorter struct {
	gathered, sorted []uint64
	offsets          []uint32
}

// sortedBatchSize keeps the buffers of a prefixSorter in the processor's cache.
const sortedBatchSize = 1 << 13

// takeLowest removes the lowest prefixes from cursors, none of which is empty. Its result is valid until the next call.
func (s *prefixSorter) takeLowest(cursors []*sourceCursor) []uint64 {
	lowest, highest := uint64(prefixLimit), uint64(prefixLimit)
	for _, cursor := range cursors {
		lowest, highest = min(lowest, cursor.prefixes[0]), min(highest, cursor.prefixes[min(len(cursor.prefixes)-1, sortedBatchSize/len(cursors))])
	}
	s.gathered = s.gathered[:0]
	for _, cursor := range cursors {
		count, _ := slices.BinarySearch(cursor.prefixes, highest+1)
		s.gathered, cursor.prefixes = append(s.gathered, cursor.prefixes[:count]...), cursor.prefixes[count:]
	}
	shift := max(0, bits.Len64(highest-lowest)-bits.Len(uint(len(s.gathered)))-1)
	s.offsets = append(s.offsets[:0], make([]uint32, (highest-lowest)>>shift+2)...)
	for _, prefix := range s.gathered {
		s.offsets[(prefix-lowest)>>shift+1]++
	}
	for index := 1; index < len(s.offsets); index++ {
		s.offsets[index] += s.offsets[index-1]
	}
	sorted := slices.Grow(s.sorted[:0], len(s.gathered))[:len(s.gathered)]
	for _, prefix := range s.gathered {
		offset := &s.offsets[(prefix-lowest)>>shift]
		sorted[*offset] = prefix
		*offset++
	}
	// Only the prefixes of one bucket can still be out of order.
	for index, prefix := range sorted {
		for ; index > 0 && sorted[index-1] > prefix; index-- {
			sorted[index] = sorted[index-1]
		}
		sorted[index] = prefix
	}
	s.sorted = sorted
	return sorted
}
