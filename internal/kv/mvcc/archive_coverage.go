package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// coverage maps each key of a cold range to the number of periods whose rows the range has. Hot ranges count
// their periods independently, so it is a step function, in key order, with at most two steps per hot range.
// The count is zero before the first step.
type coverage []coverageStep

type coverageStep struct {
	startKey    []byte
	periodCount uint64
}

func (c coverage) getCount(key []byte) (periodCount uint64) {
	for _, step := range c {
		if bytes.Compare(step.startKey, key) <= 0 {
			periodCount = step.periodCount
		}
	}
	return periodCount
}

func (c coverage) getLowestCount(startKey, endKey []byte) uint64 {
	lowest := c.getCount(startKey)
	for _, step := range c {
		if bytes.Compare(startKey, step.startKey) < 0 && bytes.Compare(step.startKey, endKey) < 0 {
			lowest = min(lowest, step.periodCount)
		}
	}
	return lowest
}

func (c coverage) insertStep(key []byte) coverage {
	index, exists := slices.BinarySearchFunc(c, key, func(step coverageStep, key []byte) int { return bytes.Compare(step.startKey, key) })
	if exists {
		return c
	}
	return slices.Insert(c, index, coverageStep{bytes.Clone(key), c.getCount(key)})
}

// raiseCount makes the count at least periodCount in [startKey, endKey).
func (c coverage) raiseCount(startKey, endKey []byte, periodCount uint64) coverage {
	c = c.insertStep(startKey).insertStep(endKey)
	for index, step := range c {
		if bytes.Compare(startKey, step.startKey) <= 0 && bytes.Compare(step.startKey, endKey) < 0 {
			c[index].periodCount = max(step.periodCount, periodCount)
		}
	}
	return c
}

// clipTo returns the shortest form of the function within span, which is the same on all replicas.
func (c coverage) clipTo(span *protocol.Descriptor) (clipped coverage) {
	previousCount := uint64(0)
	for _, step := range c.insertStep(span.StartKey) {
		if span.ContainsKey(step.startKey) && step.periodCount != previousCount {
			clipped, previousCount = append(clipped, step), step.periodCount
		}
	}
	return clipped
}

func (c coverage) appendTo(buffer []byte) []byte {
	for _, step := range c {
		buffer = codec.AppendUvarint(codec.AppendBytes(buffer, step.startKey), step.periodCount)
	}
	return buffer
}

func readCoverage(reader *codec.Reader, span *protocol.Descriptor) (c coverage) {
	for reader.Len() > 0 {
		c = append(c, coverageStep{bytes.Clone(reader.ReadBytes()), reader.ReadUvarint()})
	}
	return c.clipTo(span)
}
