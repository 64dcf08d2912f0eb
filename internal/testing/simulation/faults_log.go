package simulation

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// The layout of a log segment, from docs/storage.md.
const (
	pageSize           = 4096
	segmentHeaderBytes = 2 * pageSize
	stampOffset        = sectorSize - 20
)

// damageLog destroys up to one page of the log of target, usually in its last batch. The store must
// keep its identity, and its replicas must not help the lagging node to win an election.
func (r *run) damageLog(target *Node) bool {
	damageDisk := func() {
		isDamaged, err := target.disk.damageLogPage(r.random)
		if r.reportFailure(err); isDamaged {
			r.counts["damaged_log"]++
			r.damagedLogNode = target
		}
	}
	if lagging := drawElement(r.random, r.Nodes...); lagging != target && r.drawChance(0.4) {
		return r.interruptRepair(target, lagging, damageDisk)
	}
	return r.changeStoppedDisk(target, damageDisk)
}

// interruptRepair keeps lagging cut off while target restarts with a damaged disk. Once a replica below
// its floor has helped to elect a leader, target restarts again and reaches only lagging.
func (r *run) interruptRepair(target, lagging *Node, damageDisk func()) bool {
	if !r.canLoseDisk(target) {
		return false
	}
	endTime := min(r.World.Now()+3*time.Second, r.faultEndTime)
	isToLagging := func(_, to *simworld.Process) bool { return to == lagging.Process }
	r.addCuts(cut{endTime: endTime}, isToLagging)
	var pollTarget func()
	pollTarget = func() {
		hasLeader := false
		r.visitReplicas(func(n *Node, status protocol.RangeStatus) {
			hasLeader = hasLeader || n == target && status.Leader != 0 && n.opened.Store.IsBelowFloor(status.Descriptor.ID)
		})
		switch {
		case r.World.Now() >= endTime || r.isLogRepaired():
		case !target.isRunning() || !hasLeader:
			r.World.After(r.scenario.Latency, pollTarget)
		default:
			r.counts["interrupted_repair"]++
			r.stopNode(target, true, 0, nil)
			r.addCuts(cut{}, isToLagging)
			r.isolatePair(target, lagging, 2*time.Second)
		}
	}
	r.World.After(r.drawFaultDuration()/8, func() {
		if r.canLoseDisk(target) {
			r.stopNode(target, true, 0, damageDisk)
			pollTarget()
		}
	})
	return true
}

// isLogRepaired reports whether the replicas have regained all that the latest damageLog destroyed.
func (r *run) isLogRepaired() bool {
	n := r.damagedLogNode
	return n == nil || n.isRemoved || n.opened != nil && n.opened.Store.CountReplicasBelowFloor() == 0
}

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

// damageLogPage spares a segment that is already damaged, which could lose both manifests of a batch.
func (d *disk) damageLogPage(random *rand.Rand) (isDamaged bool, err error) {
	var sectors []logSector
	err = walkFiles(d.files, dataDirectory+"/store/log", func(path string, _ bool) (err error) {
		if number, parseErr := strconv.Atoi(strings.TrimSuffix(d.files.PathBase(path), ".log")); parseErr == nil {
			var content []byte
			content, err = readFile(d.files, path)
			sectors = append(sectors, listLogSectors(path, number, content)...)
		}
		return err
	})
	if err != nil || len(sectors) == 0 {
		return false, err
	}
	if last := sectors[len(sectors)-1]; random.IntN(2) == 0 {
		sectors = slices.DeleteFunc(sectors, func(sector logSector) bool { return sector.path != last.path || sector.firstPage != last.firstPage })
	} else if random.IntN(2) == 0 {
		sectors = sectors[max(0, len(sectors)-100):]
	}
	sector := drawElement(random, sectors...)
	content, err := readFile(d.files, sector.path)
	if err != nil || !isSegmentIntact(content) {
		return false, err
	}
	if random.IntN(5) == 0 {
		sector.offset = drawElement(random, 0, random.IntN(len(content)/sectorSize)*sectorSize) // Also headers, padding and filler.
	}
	switch random.IntN(3) {
	case 0:
		content[sector.offset+random.IntN(sectorSize)] ^= 1 << random.IntN(8)
	case 1:
		clear(content[sector.offset:][:sectorSize])
	default:
		clear(content[sector.offset&^(pageSize-1):][:pageSize])
	}
	return true, writeFile(d.files, sector.path, content)
}
