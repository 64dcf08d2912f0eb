package keyindex

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"sort"
)

// A block is the Elias-Fano code of ascending prefixes, relative to the first. The high parts, in unary,
// start at bit 0. The low parts end at bit blockBitCount. The trailer follows.
const (
	blockSize     = 4096
	blockBitCount = 8 * firstPrefixOffset

	firstPrefixOffset = blockSize - 16
	countOffset       = blockSize - 8
	lowWidthOffset    = blockSize - 6
	checksumOffset    = blockSize - 4

	// maxBlockPrefixCount is reached by consecutive prefixes, which take two bits each.
	maxBlockPrefixCount = blockBitCount / 2
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

type block [blockSize]byte

// chooseLowWidth returns the width of the low parts that minimizes the code of prefixes, and its size.
func chooseLowWidth(prefixes []uint64) (lowWidth, bitCount int) {
	count, distance := len(prefixes), prefixes[len(prefixes)-1]-prefixes[0]
	for distance>>lowWidth-distance>>(lowWidth+1) > uint64(count) {
		lowWidth++
	}
	return lowWidth, count*(lowWidth+1) + int(distance>>lowWidth)
}

// encodeBlock encodes as many of the strictly ascending prefixes as fit, at least one, and returns the rest.
func encodeBlock(prefixes []uint64) (encoded *block, rest []uint64) {
	count := sort.Search(min(len(prefixes), maxBlockPrefixCount), func(lastIndex int) bool {
		_, bitCount := chooseLowWidth(prefixes[:lastIndex+1])
		return bitCount > blockBitCount
	})
	lowWidth, _ := chooseLowWidth(prefixes[:count])
	var words [blockBitCount/64 + 2]uint64
	width := uint(lowWidth) % 64
	lowPosition := blockBitCount - uint(count)*width
	for index, prefix := range prefixes[:count] {
		offset := prefix - prefixes[0]
		highPosition, lowPart := uint(offset>>width)+uint(index), offset&(1<<width-1)
		words[highPosition/64] |= 1 << (highPosition % 64)
		words[lowPosition/64] |= lowPart << (lowPosition % 64)
		words[lowPosition/64+1] |= lowPart >> 1 >> (63 - lowPosition%64)
		lowPosition += width
	}
	encoded = new(block)
	for index, word := range words[:blockBitCount/64] {
		binary.LittleEndian.PutUint64(encoded[8*index:], word)
	}
	binary.BigEndian.PutUint64(encoded[firstPrefixOffset:], prefixes[0])
	binary.BigEndian.PutUint16(encoded[countOffset:], uint16(count))
	encoded[lowWidthOffset] = byte(lowWidth)
	return encoded, prefixes[count:]
}

func (b *block) readTrailer() (firstPrefix uint64, count, lowWidth int) {
	return binary.BigEndian.Uint64(b[firstPrefixOffset:]), int(binary.BigEndian.Uint16(b[countOffset:])), int(b[lowWidthOffset])
}

func (b *block) readLowPart(position, lowWidth int) uint64 {
	return binary.LittleEndian.Uint64(b[uint(position)/8:]) >> (position & 7) & (1<<(lowWidth&63) - 1)
}

// computeChecksum depends on seed, so that a block is valid only at its own index of its own file.
func (b *block) computeChecksum(seed uint32) uint32 {
	return crc32.Update(seed, castagnoliTable, b[:checksumOffset])
}

func (b *block) setChecksum(seed uint32) {
	binary.BigEndian.PutUint32(b[checksumOffset:], b.computeChecksum(seed))
}

func (b *block) hasValidChecksum(seed uint32) bool {
	return binary.BigEndian.Uint32(b[checksumOffset:]) == b.computeChecksum(seed)
}

// appendPrefixes appends those prefixes of the block that are in selected.
func (b *block) appendPrefixes(prefixes []uint64, selected span) []uint64 {
	firstPrefix, count, lowWidth := b.readTrailer()
	lowStart := blockBitCount - count*lowWidth
	for index, wordPosition := 0, 0; index < count; wordPosition += 64 {
		for word := binary.LittleEndian.Uint64(b[wordPosition/8:]); word != 0 && index < count; word, index = word&(word-1), index+1 {
			highPart := uint64(wordPosition + bits.TrailingZeros64(word) - index)
			prefix := firstPrefix + (highPart<<(lowWidth&63) | b.readLowPart(lowStart+index*lowWidth, lowWidth))
			if selected.containsPrefix(prefix) {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}

func (b *block) containsPrefix(prefix uint64) bool {
	firstPrefix, count, lowWidth := b.readTrailer()
	lowStart, offset := blockBitCount-count*lowWidth, prefix-firstPrefix
	if prefix < firstPrefix || offset>>lowWidth >= uint64(lowStart) {
		return false
	}
	// The prefixes with this high part are the set bits that follow that many zero bits.
	highPart := int(offset >> lowWidth)
	for position := b.skipZeroBits(highPart, lowStart); position < lowStart && b[position/8]>>(position%8)&1 != 0; position++ {
		if b.readLowPart(lowStart+(position-highPart)*lowWidth, lowWidth) == offset&(1<<lowWidth-1) {
			return true
		}
	}
	return false
}

// skipZeroBits returns the position after the first zeroCount zero bits, or one of at least endPosition.
func (b *block) skipZeroBits(zeroCount, endPosition int) (position int) {
	for ; zeroCount > 0 && position < endPosition; position += 64 {
		zeroBits := ^binary.LittleEndian.Uint64(b[position/8:])
		if count := bits.OnesCount64(zeroBits); count < zeroCount {
			zeroCount -= count
			continue
		}
		for range zeroCount - 1 {
			zeroBits &= zeroBits - 1
		}
		return position + bits.TrailingZeros64(zeroBits) + 1
	}
	return position
}
