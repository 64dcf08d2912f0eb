package verifier

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
)

const (
	partitionBitCount = 7
	partitionCount    = 1 << partitionBitCount
)

// eventHeaderSize covers the two uint32 lengths, of the key and of the value, that begin an event.
const eventHeaderSize = 8

// beginEvent appends the header and key of an event. The caller appends the value, then calls endEvent.
func beginEvent[T string | []byte](buffer []byte, namespace byte, key T) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(1+len(key)))
	return append(append(buffer, 0, 0, 0, 0, namespace), key...)
}

// endEvent writes the value length of the event that starts at offset.
func endEvent(buffer []byte, offset int) []byte {
	keyLength := int(binary.LittleEndian.Uint32(buffer[offset:]))
	binary.LittleEndian.PutUint32(buffer[offset+4:], uint32(len(buffer)-offset-eventHeaderSize-keyLength))
	return buffer
}

// getEventBounds returns the end offsets of the key and of the value of the event at the start of data.
func getEventBounds(data []byte) (keyEnd, valueEnd int) {
	keyEnd = eventHeaderSize + int(binary.LittleEndian.Uint32(data))
	return keyEnd, keyEnd + int(binary.LittleEndian.Uint32(data[4:]))
}

// partitions distributes events over temporary files by a hash of their key. The events of one key
// stay in order, in one file.
type partitions struct {
	// hashKey selects the partition of a key, modulo partitionCount.
	hashKey func(key []byte) uint64
	// createSmaller creates the partitions that divide one of these. It is nil if hashKey allows none.
	createSmaller func(pathPrefix string) (*partitions, error)
	files         []*os.File
	writers       []*bufio.Writer
}

func createPartitions(pathPrefix string) (*partitions, error) {
	seed := maphash.MakeSeed()
	created, err := createPartitionsByHash(pathPrefix, func(key []byte) uint64 { return maphash.Bytes(seed, key) })
	if err == nil {
		created.createSmaller = createPartitions
	}
	return created, err
}

func createPartitionsByHash(pathPrefix string, hashKey func(key []byte) uint64) (*partitions, error) {
	created := &partitions{hashKey: hashKey}
	for index := range partitionCount {
		file, err := os.Create(fmt.Sprintf("%s.%d", pathPrefix, index))
		if err != nil {
			created.closeFiles()
			return nil, fmt.Errorf("create temporary file: %w", err)
		}
		created.files, created.writers = append(created.files, file), append(created.writers, bufio.NewWriterSize(file, 32<<10))
	}
	return created, nil
}

// eventGroups holds a concatenation of events for each partition.
type eventGroups [partitionCount][]byte

// selectPartition returns the partition index and the length of the event at the start of data.
func (p *partitions) selectPartition(data []byte) (index uint64, length int) {
	keyEnd, valueEnd := getEventBounds(data)
	return p.hashKey(data[eventHeaderSize:keyEnd]) % partitionCount, valueEnd
}

// groupEvents distributes a concatenation of events over groups. It is safe for concurrent use.
func (p *partitions) groupEvents(groups *eventGroups, events []byte) {
	for len(events) > 0 {
		index, length := p.selectPartition(events)
		groups[index], events = append(groups[index], events[:length]...), events[length:]
	}
}

// writeGroups appends each group to its partition, and empties it.
func (p *partitions) writeGroups(groups *eventGroups) error {
	for index, events := range groups {
		if _, err := p.writers[index].Write(events); err != nil {
			return fmt.Errorf("write temporary file: %w", err)
		}
		groups[index] = events[:0]
	}
	return nil
}

// writeEvent appends one event to its partition.
func (p *partitions) writeEvent(event []byte) error {
	index, _ := p.selectPartition(event)
	if _, err := p.writers[index].Write(event); err != nil {
		return fmt.Errorf("write temporary file: %w", err)
	}
	return nil
}

// readEvents calls visit for each event of one partition, in order. It may be called again, and
// concurrently for other partitions. event is valid only during the call.
func (p *partitions) readEvents(index int, visit func(event []byte) error) error {
	if err := p.writers[index].Flush(); err != nil {
		return fmt.Errorf("write temporary file: %w", err)
	}
	// The buffer holds the largest event, whose strings come from one leaf.
	reader := bufio.NewReaderSize(io.NewSectionReader(p.files[index], 0, 1<<62), 128<<10)
	for {
		event, err := reader.Peek(eventHeaderSize)
		if len(event) == 0 && errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			_, length := getEventBounds(event)
			event, err = reader.Peek(length)
		}
		if err != nil {
			return fmt.Errorf("read temporary file: %w", err)
		}
		if err := visit(event); err != nil {
			return err
		}
		_, _ = reader.Discard(len(event)) // Cannot fail after Peek.
	}
}

// closeFiles closes and removes the files.
func (p *partitions) closeFiles() {
	for _, file := range p.files {
		_ = file.Close() // The content is no longer needed.
		_ = os.Remove(file.Name())
	}
}
