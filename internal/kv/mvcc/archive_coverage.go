package mvcc

import (
	"bytes"
	"slices"

	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/network/protocol"
)

// coverage maps each key of a cold range to the ID of the newest period whose rows the range has. Hot ranges freeze
// their periods independently, so it is a step function, in key order, with at most two steps per hot range.
// The ID is zero before the first step.
type coverage []coverageStep

type coverageStep struct {
	startKey []byte
	periodID uint64
}

// AppendReadCoverage encodes a read of the lowest coverage that a cold range has in [startKey, endKey).
// Any replica answers it, with a payload for DecodeCoverage.
func AppendReadCoverage(buffer, startKey, endKey []byte) []byte {
	return append(beginOperation(buffer, codeReadCoverage, startKey), endKey...)
}

// DecodeCoverage decodes the payload of AppendReadCoverage.
func DecodeCoverage(payload []byte) (coveredID uint64, descriptor *protocol.Descriptor, err error) {
	reader := codec.NewReader(payload)
	coveredID, descriptor = reader.ReadUvarint(), protocol.ReadDescriptor(&reader)
	return coveredID, descriptor, reader.Finish()
}

func (c coverage) getID(key []byte) (periodID uint64) {
	for _, step := range c {
		if bytes.Compare(step.startKey, key) <= 0 {
			periodID = step.periodID
		}
	}
	return periodID
}

func (c coverage) getLowestID(startKey, endKey []byte) uint64 {
	lowest := c.getID(startKey)
	for _, step := range c {
		if bytes.Compare(startKey, step.startKey) < 0 && bytes.Compare(step.startKey, endKey) < 0 {
			lowest = min(lowest, step.periodID)
		}
	}
	return lowest
}

func (c coverage) insertStep(key []byte) coverage {
	index, exists := slices.BinarySearchFunc(c, key, func(step coverageStep, key []byte) int { return bytes.Compare(step.startKey, key) })
	if exists {
		return c
	}
	return slices.Insert(c, index, coverageStep{bytes.Clone(key), c.getID(key)})
}

// raiseID makes the ID at least periodID in [startKey, endKey).
func (c coverage) raiseID(startKey, endKey []byte, periodID uint64) coverage {
	c = c.insertStep(startKey).insertStep(endKey)
	for index, step := range c {
		if bytes.Compare(startKey, step.startKey) <= 0 && bytes.Compare(step.startKey, endKey) < 0 {
			c[index].periodID = max(step.periodID, periodID)
		}
	}
	return c
}

// clipTo returns the shortest form of the function within span, which is the same on all replicas.
func (c coverage) clipTo(span *protocol.Descriptor) (clipped coverage) {
	previousID := uint64(0)
	for _, step := range c.insertStep(span.StartKey) {
		if span.ContainsKey(step.startKey) && step.periodID != previousID {
			clipped, previousID = append(clipped, step), step.periodID
		}
	}
	return clipped
}

func (c coverage) appendTo(buffer []byte) []byte {
	for _, step := range c {
		buffer = codec.AppendUvarint(codec.AppendBytes(buffer, step.startKey), step.periodID)
	}
	return buffer
}

func readCoverage(reader *codec.Reader, span *protocol.Descriptor) (c coverage) {
	for reader.Len() > 0 {
		c = append(c, coverageStep{bytes.Clone(reader.ReadBytes()), reader.ReadUvarint()})
	}
	return c.clipTo(span)
}
