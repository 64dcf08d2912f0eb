package keyindex

// Lookup asks whether the first periods of a request range lack a key.
type Lookup struct {
	// IsAbsent is set once the index has proved that they do. Otherwise the cold range must be asked.
	IsAbsent bool

	prefix uint64
	// base is the run of which the block at blockIndex has yet to be read, or nil.
	base       *run
	blockIndex int
}

// NeedsRead reports whether FinishLookups has work to do for the lookup.
func (l *Lookup) NeedsRead() bool { return l.base != nil }

// BeginLookup looks for a request key in the first periodCount periods, as far as memory allows. It does
// not block, and is safe on any goroutine.
func (x *Index) BeginLookup(key []byte, periodCount uint64) Lookup {
	lookup := Lookup{prefix: getPrefix(key)}
	runs := x.getPartitions().findPartition(lookup.prefix)
	if runs == nil || runs.getPeriodCount() < periodCount {
		x.uncoveredCount.Add(1)
		return Lookup{}
	}
	for _, member := range runs {
		index, isAmbiguous := member.findBlock(lookup.prefix)
		if isAmbiguous || index >= 0 && member.isResident() && member.blocks[index].containsPrefix(lookup.prefix) {
			x.matchCount.Add(1)
			return Lookup{}
		}
		if index >= 0 && !member.isResident() {
			lookup.base, lookup.blockIndex = member, index
		}
	}
	if lookup.IsAbsent = lookup.base == nil; lookup.IsAbsent {
		x.absentCount.Add(1)
	}
	return lookup
}

// FinishLookups reads one block for each lookup that needs it. It blocks, and is safe on any goroutine.
func (x *Index) FinishLookups(lookups []Lookup) {
	for index := 1; index < len(lookups); index++ {
		if lookup := &lookups[index]; lookup.NeedsRead() {
			lookup.base.file.prefetchBlocks(lookup.blockIndex, 1)
		}
	}
	buffer := new(block)
	for index := range lookups {
		lookup := &lookups[index]
		if !lookup.NeedsRead() {
			continue
		}
		x.readCount.Add(1)
		switch err := lookup.base.file.readBlock(lookup.blockIndex, buffer); {
		case err != nil:
			x.uncoveredCount.Add(1)
			x.options.Loop.Post(x.scheduleWork)
		case buffer.containsPrefix(lookup.prefix):
			x.matchCount.Add(1)
		default:
			x.absentCount.Add(1)
			lookup.IsAbsent = true
		}
		lookup.base = nil
	}
}
