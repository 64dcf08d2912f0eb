package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
)

const (
	// loadSampleInterval is prime, so that it does not align with the batches of a periodic load.
	loadSampleInterval = 61
	loadSampleCount    = 127
	minLoadSampleCount = 8
)

// loadSampler keeps the keys of a sample of the most recent operations.
type loadSampler struct {
	keys           [][]byte
	operationCount uint64
}

func (s *loadSampler) observeKey(key []byte) {
	if s.operationCount++; s.operationCount%loadSampleInterval != 0 || key == nil {
		return
	}
	if len(s.keys) < loadSampleCount {
		s.keys = append(s.keys, bytes.Clone(key))
		return
	}
	index := s.operationCount / loadSampleInterval % loadSampleCount
	s.keys[index] = append(s.keys[index][:0], key...)
}

// GetLoadMedianKey implements multiraft.StateMachine. It returns nil if no sampled key leaves at
// least a tenth of the operations on each side, as when one account takes nearly all of them.
func (m *Machine) GetLoadMedianKey() []byte {
	keys := slices.SortedFunc(slices.Values(m.load.keys), bytes.Compare)
	if len(keys) < minLoadSampleCount {
		return nil
	}
	middle := len(keys) / 2
	for distance := 0; distance <= len(keys)*2/5; distance++ {
		for _, index := range [...]int{middle - distance, middle + distance} {
			if !bytes.Equal(keys[index-1], keys[index]) {
				return bytes.Clone(keys[index])
			}
		}
	}
	return nil
}

// AlignSplitKey implements multiraft.StateMachine.
func (m *Machine) AlignSplitKey(key []byte) []byte {
	if !m.span.ContainsKey(key) {
		return nil
	}
	key = m.table.alignSplitKey(key)
	if bytes.Compare(key, m.span.StartKey) <= 0 || !m.span.ContainsKey(key) {
		return nil
	}
	return bytes.Clone(key)
}

// alignInSequence aligns a key within the descending positions that follow headKey. The valid
// positions are those in [lowest, getEnd()); getEnd never decreases.
func (m *Machine) alignInSequence(key, headKey []byte, lowest uint64, getEnd func() uint64) []byte {
	if len(key) != len(headKey)+timestampSize {
		return headKey
	}
	position := max(getDescending(key), lowest)
	if m.span.ContainsKey(headKey) {
		end := getEnd()
		if end <= lowest {
			return headKey
		}
		position = min(position, end-1)
	}
	return keyspace.AppendDescending(bytes.Clone(headKey), position)
}
