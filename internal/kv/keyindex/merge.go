package keyindex

import (
	"errors"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// unusedRetention, before scaling, exceeds the time in which a snapshot replaces a damaged replica.
const unusedRetention = 10 * time.Minute

// findMergeStep returns the most urgent change of a partition. Only these steps remove runs.
func (x *Index) findMergeStep() step {
	partitions := x.getPartitions()
	for _, member := range partitions {
		if member[0].file.isDamaged.Load() || x.hasExpired(member[0]) || x.isExcluded(member) {
			return func(task *eventloop.Task) error { return x.removePartition(task, member) }
		}
	}
	for _, replica := range x.replicas {
		replica.isDiscarding.Store(false)
	}
	for _, member := range partitions {
		if parts := x.divideAtReplicas(member.getSpan()); len(parts) != 1 || parts[0] != member.getSpan() {
			return func(task *eventloop.Task) error {
				return x.dividePartition(task, member, parts, member[0].isResident())
			}
		}
	}
	if _, residentBytes := partitions.measureBytes(); residentBytes > x.baseLimitBytes {
		if found := x.findEvictionStep(residentBytes > x.options.MemoryBytes); found != nil {
			return found
		}
	}
	for _, member := range partitions {
		// A run is merged with all newer ones once they are as large, so their number is logarithmic.
		for index, older := range member[:len(member)-1] {
			if newerCount, _ := member[index+1:].countBlocks(); newerCount >= len(older.fences) {
				return func(task *eventloop.Task) error { return x.mergeRuns(task, member, index, older.isResident()) }
			}
		}
	}
	return nil
}

func (x *Index) isExcluded(member partition) bool {
	return x.isOutdated(member) || slices.ContainsFunc(x.replicas, func(replica *Replica) bool { return replica.excludesPartition(member) })
}

// hasExpired reports whether no replica has needed the partition of base for unusedRetention.
func (x *Index) hasExpired(base *run) bool {
	loop, retention := x.options.Loop, x.options.Timing.Apply(unusedRetention)
	if slices.ContainsFunc(x.replicas, func(replica *Replica) bool { return replica.span.overlapsSpan(base.span) }) {
		base.unusedSince = 0
		return false
	}
	if isAbandoned := x.options.IsAbandoned; isAbandoned != nil && isAbandoned(GetLowestKey(base.start)) {
		return true
	}
	if base.unusedSince == 0 {
		base.unusedSince = loop.Now()
		loop.After(retention, x.scheduleWork)
	}
	return loop.Now()-base.unusedSince >= retention
}

// divideAtReplicas cuts whole at the boundaries of the replicas, because each range numbers its own
// periods. It omits a prefix that lies between two ranges.
func (x *Index) divideAtReplicas(whole span) (parts []span) {
	cuts := []uint64{whole.start, whole.end}
	for _, replica := range x.replicas {
		for _, boundary := range []uint64{replica.span.start, replica.span.end} {
			if whole.containsPrefix(boundary) {
				cuts = append(cuts, boundary)
			}
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for index, end := range cuts[1:] {
		if end-cuts[index] > 1 || len(cuts) == 2 {
			parts = append(parts, span{cuts[index], end})
		}
	}
	return parts
}

// findEvictionStep frees memory. Dropping the blocks of a base writes nothing. Otherwise it may merge the
// partition that frees the most per written block, which makes the partitions take turns.
func (x *Index) findEvictionStep(mayMerge bool) step {
	var chosen partition
	highestShare := 0.0
	for _, member := range x.getPartitions() {
		if len(member[0].blocks) > 0 {
			return func(*eventloop.Task) error {
				base := *member[0]
				base.blocks = nil
				x.setPartitions(x.getPartitions().replaceSpan(base.span, slices.Concat(partition{&base}, member[1:])))
				return nil
			}
		}
		if storedCount, residentCount := member.countBlocks(); float64(residentCount) > highestShare*float64(storedCount) {
			chosen, highestShare = member, float64(residentCount)/float64(storedCount)
		}
	}
	if chosen == nil || !mayMerge {
		return nil
	}
	return func(task *eventloop.Task) error { return x.mergeRuns(task, chosen, 0, false) }
}

func (x *Index) removePartition(task *eventloop.Task, removed partition) error {
	if base := removed[0].file; base.isDamaged.Load() {
		x.statistics.DamagedFileCount++
		x.options.Logger.Warn("discarded a damaged key index file", "path", base.path)
	}
	// No new partition may exist beside the files of another History, which a restart could chain to it.
	if x.isExcluded(removed) {
		if err := x.removeRuns(task, removed...); err != nil {
			return err
		}
	}
	x.setPartitions(x.getPartitions().replaceSpan(removed.getSpan()))
	return x.removeRuns(task, removed...)
}

// mergeRuns replaces the runs of merged from firstIndex on by one. Runs that are added meanwhile remain.
func (x *Index) mergeRuns(task *eventloop.Task, merged partition, firstIndex int, isResident bool) error {
	whole, inputs := merged.getSpan(), merged[firstIndex:]
	if blockCount, _ := merged.countBlocks(); firstIndex == 0 && blockCount > x.maxPartitionBlockCount && whole.end-whole.start > 1 {
		middle := (whole.start + whole.end) / 2
		return x.dividePartition(task, merged, []span{{whole.start, middle}, {middle, whole.end}}, isResident)
	}
	output, err := x.writeRun(task, runRequest{
		coverage: coverage{whole, inputs[0].firstPeriod, merged.getPeriodCount()}, periodID: merged.getPeriodID(),
		source: newRunSource(inputs...), isResident: isResident || firstIndex > 0, isRebuilt: merged[0].isRebuilt,
	})
	if err != nil {
		return err
	}
	added := x.getPartitions().findPartition(whole.start)[len(merged):]
	x.setPartitions(x.getPartitions().replaceSpan(whole, slices.Concat(merged[:firstIndex], partition{output}, added)))
	return x.removeRuns(task, inputs...)
}

// dividePartition replaces divided by a partition of one run for each of parts.
func (x *Index) dividePartition(task *eventloop.Task, divided partition, parts []span, isResident bool) error {
	x.dividedSpan = divided.getSpan()
	defer func() { x.dividedSpan = span{} }()
	var outputs []partition
	for _, part := range parts {
		output, err := x.writeRun(task, runRequest{
			coverage: coverage{part, 0, divided.getPeriodCount()}, periodID: divided.getPeriodID(), source: newRunSource(divided...), isResident: isResident,
			isRebuilt: divided[0].isRebuilt,
		})
		if err != nil {
			return errors.Join(err, x.removeRuns(task, slices.Concat(outputs...)...))
		}
		outputs = append(outputs, partition{output})
	}
	x.setPartitions(x.getPartitions().replaceSpan(divided.getSpan(), outputs...))
	return x.removeRuns(task, divided...)
}
