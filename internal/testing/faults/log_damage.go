package faults

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// The layout of a log segment, from docs/internals/storage.md.
const (
	sectorSize         = 512
	pageSize           = 4096
	segmentHeaderBytes = 2 * pageSize
	stampOffset        = sectorSize - 20
)

// candidateSegmentCount bounds the newest segments that damageLogPage reads.
const candidateSegmentCount = 8

// logSector is a sector of a batch that holds more than padding.
type logSector struct {
	path      string
	offset    int
	firstPage uint32
}

func listLogSectors(path string, number int, content []byte) (sectors []logSector) {
	for offset := segmentHeaderBytes; offset+sectorSize <= len(content); offset += sectorSize {
		stamp := content[offset+stampOffset:]
		if binary.BigEndian.Uint32(stamp) == uint32(number) && slices.Max(content[offset:offset+stampOffset]) > 0 {
			sectors = append(sectors, logSector{path, offset, binary.BigEndian.Uint32(stamp[4:])})
		}
	}
	return sectors
}

func isSegmentIntact(content []byte) bool {
	for offset := segmentHeaderBytes; offset+sectorSize <= len(content); offset += sectorSize {
		checksum := crc32.Update(uint32(offset/sectorSize), crc32.MakeTable(crc32.Castagnoli), content[offset:offset+sectorSize-4])
		if max(1, checksum) != binary.BigEndian.Uint32(content[offset+sectorSize-4:]) {
			return false
		}
	}
	return len(content) >= segmentHeaderBytes && len(content)%pageSize == 0 && slices.Equal(content[:pageSize], content[pageSize:segmentHeaderBytes])
}

// damageLogPage destroys up to one page of the log, usually in its last batch.
// It spares a segment that is already damaged, which could lose both manifests of a batch.
func (d Disk) damageLogPage(random *rand.Rand) (string, error) {
	var sectors []logSector
	paths, err := d.listFiles("log", ".log")
	for _, path := range paths[max(0, len(paths)-candidateSegmentCount):] {
		if number, parseErr := strconv.Atoi(strings.TrimSuffix(d.FS.PathBase(path), ".log")); parseErr == nil {
			content, readErr := ReadFile(d.FS, path)
			sectors, err = append(sectors, listLogSectors(path, number, content)...), errors.Join(err, readErr)
		}
	}
	if err != nil || len(sectors) == 0 {
		return "", err
	}
	if last := sectors[len(sectors)-1]; random.IntN(2) == 0 {
		sectors = slices.DeleteFunc(sectors, func(sector logSector) bool { return sector.path != last.path || sector.firstPage != last.firstPage })
	} else if random.IntN(2) == 0 {
		sectors = sectors[max(0, len(sectors)-100):]
	}
	sector := DrawElement(random, sectors...)
	content, err := ReadFile(d.FS, sector.path)
	if err != nil || !isSegmentIntact(content) {
		return "", err
	}
	if random.IntN(8) == 0 {
		sector.offset = random.IntN(len(content)/sectorSize) * sectorSize // Also headers, padding and filler.
	}
	switch random.IntN(3) {
	case 0:
		content[sector.offset+random.IntN(sectorSize)] ^= 1 << random.IntN(8)
	case 1:
		clear(content[sector.offset:][:sectorSize])
	default:
		clear(content[sector.offset&^(pageSize-1):][:pageSize])
	}
	return sector.path, WriteFile(d.FS, sector.path, content)
}
