package keyindex

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/network/protocol"
)

// DirectoryName is that of Options.Directory within the directory of a store.
const DirectoryName = "keys"

// Prefill describes the index of a store that has never run, and whose cold ranges cannot supply one.
type Prefill struct {
	FS        vfs.FS
	Directory string
	StoreID   protocol.StoreID
	// History is that of every request range, which has purged all its periods.
	History History
	// VisitPrefixes yields the prefixes in [start, end) of all those periods, in ascending order.
	VisitPrefixes func(start, end uint64, visit func(prefixes []uint64) error) error
}

// WriteRange durably stores the partitions of one request range.
func (p *Prefill) WriteRange(descriptor *protocol.Descriptor) error {
	return p.writePartitions(newSpan(descriptor.StartKey, descriptor.EndKey), maxPartitionBytes/blockSize/2)
}

func (p *Prefill) writePartitions(remaining span, maxBlockCount int) error {
	if remaining.isEmpty() {
		return nil
	}
	var writer *runWriter
	beginRun := func() error {
		writer = directory{p.FS, p.Directory, uint64(p.StoreID)}.newRunWriter(remaining.start^uint64(p.StoreID), false)
		return writer.createFile()
	}
	finishRun := func(end uint64) error {
		_, err := writer.finishFile(coverage{span{remaining.start, end}, 0, p.History.periodCount}, p.History.GetNewestID())
		writer.file.closeHandle()
		remaining.start = end
		return err
	}
	err, lastPrefix := beginRun(), uint64(0)
	if err == nil {
		err = p.VisitPrefixes(remaining.start, remaining.end, func(prefixes []uint64) error {
			if len(prefixes) == 0 {
				return nil
			}
			if writer.blockCount >= maxBlockCount && prefixes[0] > lastPrefix {
				if err := errors.Join(finishRun(prefixes[0]), beginRun()); err != nil {
					return err
				}
			}
			lastPrefix = prefixes[len(prefixes)-1]
			return writer.writePrefixes(prefixes)
		})
	}
	if err != nil {
		return errors.Join(err, writer.discardFile())
	}
	return finishRun(remaining.end)
}
