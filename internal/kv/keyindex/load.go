package keyindex

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"github.com/kalden/kalden/internal/base/eventloop"
)

// loadFiles builds the partitions from the files, and deletes the files that belong to none. There is no
// manifest: the coverage of a valid file is true by itself, and a merge deletes its inputs last.
func (x *Index) loadFiles(task *eventloop.Task) {
	var runs []*run
	var errs []error
	task.RunBlocking(func() { runs, errs = x.directory.openRuns() })
	// Of overlapping spans the widest comes first, because a crash may have interrupted its division.
	slices.SortStableFunc(runs, func(first, second *run) int {
		return cmp.Or(cmp.Compare(first.start, second.start), cmp.Compare(second.end, first.end),
			cmp.Compare(first.firstPeriod, second.firstPeriod), cmp.Compare(second.periodCount, first.periodCount))
	})
	if slices.ContainsFunc(runs, func(loaded *run) bool { return loaded.isRebuilt }) {
		x.RequireRebuild()
	}
	var unused []*run
	for _, loaded := range runs {
		extended := x.getPartitions().extendPartition(loaded)
		if isBase := len(extended) == 1; extended != nil && (!isBase || x.hasSpareMemory(len(loaded.fences))) {
			task.RunBlocking(func() {
				if err := loaded.loadBlocks(); err != nil {
					extended, errs = nil, append(errs, err)
				} else if !isBase {
					loaded.file.closeHandle()
				}
			})
		}
		if extended == nil {
			unused = append(unused, loaded)
		} else {
			x.setPartitions(x.getPartitions().replaceSpan(loaded.span, extended))
		}
	}
	x.statistics.DamagedFileCount += uint64(len(errs))
	if len(unused) > 0 {
		errs = append(errs, x.removeRuns(task, unused...))
	}
	if err := errors.Join(errs...); err != nil {
		x.options.Logger.Warn("discarded incomplete or damaged key index files", "error", err)
	}
	x.isLoaded.Store(true)
	x.scheduleWork()
}

// openRuns opens all files, and deletes each one for which it returns an error.
func (d directory) openRuns() (runs []*run, errs []error) {
	names, err := d.fs.List(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, []error{err}
	}
	slices.Sort(names)
	for _, name := range names {
		path := d.fs.PathJoin(d.path, name)
		if opened, err := d.openRun(path); err == nil {
			runs = append(runs, opened)
		} else {
			errs = append(errs, errors.Join(err, d.fs.Remove(path)))
		}
	}
	return runs, errs
}
