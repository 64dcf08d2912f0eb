package keyindex

// Lookup is the search for one request key. The functions of this file are safe on any goroutine.
type Lookup struct {
	prefix uint64
	// periodID is that of the last period that was searched, and zero after a failure.
	periodID uint64
	isMatch  bool
}

// NewLookup returns a Lookup of a request key that has searched no period.
func NewLookup(key []byte) Lookup { return Lookup{prefix: GetPrefix(key)} }

// blockRead is the part of a lookup that needs the disk.
type blockRead struct {
	lookup     *Lookup
	file       *runFile
	blockIndex int
}

// IsResident reports whether lookups currently read nothing from disk.
func (x *Index) IsResident() bool { return !x.hasRunsOnDisk.Load() }

// RunLookups searches all periods that the index has. It reads one block at most for each lookup, all at once.
func (x *Index) RunLookups(lookups []Lookup) {
	var reads []blockRead
	partitions := x.getPartitions()
	for index := range lookups {
		if read := x.searchMemory(&lookups[index], partitions); read.file != nil {
			if reads = append(reads, read); len(reads) > 1 {
				read.file.prefetchBlocks(read.blockIndex, 1)
			}
		}
	}
	if len(reads) == 0 {
		return
	}
	x.readCount.Add(uint64(len(reads)))
	buffer := new(block)
	for _, read := range reads {
		if err := read.file.readBlock(read.blockIndex, buffer); err != nil {
			read.lookup.periodID = 0
			x.options.Loop.Post(x.scheduleWork)
		} else {
			read.lookup.isMatch = buffer.containsPrefix(read.lookup.prefix)
		}
	}
}

// searchMemory returns the read that remains, if any.
func (x *Index) searchMemory(l *Lookup, partitions partitionList) (read blockRead) {
	runs := partitions.findPartition(l.prefix)
	if runs == nil || x.isOutdated(runs) {
		return read
	}
	l.periodID = runs.getPeriodID()
	for _, member := range runs {
		index, isAmbiguous := member.findBlock(l.prefix)
		if isAmbiguous || index >= 0 && member.isResident() && member.blocks[index].containsPrefix(l.prefix) {
			l.isMatch = true
			return blockRead{}
		}
		if index >= 0 && !member.isResident() {
			read = blockRead{l, member.file, index}
		}
	}
	return read
}

// ProveAbsence reports whether lookup has shown that the periods of r up to purgedID lack its key. Otherwise
// the cold range must be asked.
func (r *Replica) ProveAbsence(lookup Lookup, purgedID uint64) bool {
	switch x := r.index; {
	case lookup.isMatch:
		x.matchCount.Add(1)
	case lookup.periodID < purgedID || !r.history.Load().containsID(lookup.periodID):
		x.uncoveredCount.Add(1)
	default:
		x.absentCount.Add(1)
		return true
	}
	return false
}
