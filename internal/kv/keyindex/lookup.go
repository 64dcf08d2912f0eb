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

// RunLookups searches all periods that the index has. It reads one block for a lookup, or those that share its fence, all at once.
func (x *Index) RunLookups(lookups []Lookup) { x.searchPartitions(lookups, x.getPartitions(), false) }

func (x *Index) searchPartitions(lookups []Lookup, partitions partitionList, includesSuspended bool) {
	var reads []blockRead
	for index := range lookups {
		if runs := partitions.findPartition(lookups[index].prefix); runs != nil && (x.isUsable(runs) || includesSuspended && !x.isOutdated(runs)) {
			reads = searchMemory(&lookups[index], runs, reads)
		}
	}
	if len(reads) == 0 {
		return
	}
	for _, read := range reads[1:] {
		read.file.prefetchBlocks(read.blockIndex, 1)
	}
	x.readCount.Add(uint64(len(reads)))
	buffer := new(block)
	for _, read := range reads {
		if err := read.file.readBlock(read.blockIndex, buffer); err != nil {
			read.lookup.periodID = 0
			x.options.Loop.Post(x.scheduleWork)
		} else if !read.lookup.isMatch {
			read.lookup.isMatch = buffer.containsPrefix(read.lookup.prefix)
		}
	}
}

// searchMemory appends the reads that remain to reads.
func searchMemory(l *Lookup, runs partition, reads []blockRead) []blockRead {
	l.periodID = runs.getPeriodID()
	earlierCount := len(reads)
	for _, member := range runs {
		for index, end := member.findBlocks(l.prefix); index < end; index++ {
			if !member.isResident() {
				reads = append(reads, blockRead{l, member.file, index})
			} else if member.blocks[index].containsPrefix(l.prefix) {
				l.isMatch = true
				return reads[:earlierCount]
			}
		}
	}
	return reads
}

// ProveAbsence reports whether lookup has shown that the periods of r up to purgedID lack its key. Otherwise
// the cold range must be asked.
func (r *Replica) ProveAbsence(lookup Lookup, purgedID uint64) bool {
	switch x := r.index; {
	case lookup.isMatch:
		x.matchCount.Add(1)
	case !r.isCovered(lookup, purgedID):
		x.uncoveredCount.Add(1)
	default:
		x.absentCount.Add(1)
		return true
	}
	return false
}

// isCovered reports whether lookup has searched the periods of r up to purgedID.
func (r *Replica) isCovered(lookup Lookup, purgedID uint64) bool {
	return lookup.periodID >= purgedID && r.history.Load().containsID(lookup.periodID) && !r.isDiscarding.Load()
}
