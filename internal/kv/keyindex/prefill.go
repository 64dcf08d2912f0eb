package keyindex

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/internal/base/keyspace"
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
	// Sources together have the prefixes of all those periods. They are called concurrently.
	Sources []PrefixSource
	// TemporaryDirectory receives up to twice the size of the index, if there are over maxMergedSourceCount sources.
	TemporaryDirectory string
}

// WriteRanges durably stores the partitions of the request ranges among descriptors.
func (p *Prefill) WriteRanges(descriptors []*protocol.Descriptor, workerCount int) error {
	descriptors = slices.DeleteFunc(slices.Clone(descriptors), func(other *protocol.Descriptor) bool {
		return keyspace.GetTable(other.StartKey) != keyspace.TableRequest
	})
	var group errgroup.Group
	group.SetLimit(workerCount)
	for _, descriptor := range descriptors {
		whole, partCount := newSpan(descriptor.StartKey, descriptor.EndKey), uint64(max(1, workerCount/len(descriptors)))
		for index := uint64(0); index < partCount && !whole.isEmpty(); index++ {
			part := span{whole.start + (whole.end-whole.start)*index/partCount, whole.start + (whole.end-whole.start)*(index+1)/partCount}
			group.Go(func() error { return p.writePartitions(part, maxPartitionBytes/blockSize/2) })
		}
	}
	return group.Wait()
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
		err = mergeSources(p.Sources, remaining, p.TemporaryDirectory, func(prefixes []uint64) error {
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
