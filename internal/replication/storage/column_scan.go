package storage

// One request of a prefetch has prefetchRequestBytes, because the kernel may ignore the excess. prefetchWindowBytes
// bound the disk's queue in front of the Raft log.
const prefetchRequestBytes, prefetchWindowBytes = 128 << 10, 4 << 20

// ScanColumnsInBackground calls visit for the present rows of each column in turn, on any goroutine, until it returns false.
// Damage ends the scan too. It first brings the runs into the kernel's page cache: beside many random reads, each
// of its own reads would wait for the disk's whole queue, and those reads then find their blocks there too.
func (r *Range) ScanColumnsInBackground(columns []Column, visit func(column Column, key, value []byte) bool) {
	engine, rows := r.engine, r.newSnapshot(columns, r.startKey, r.endKey, (*buffer).newView)
	engine.runInBackground(func() {
		defer rows.Close()
		engine.prefetchSlots <- struct{}{}
		rows.prefetchRuns(columns)
		<-engine.prefetchSlots

		engine.columnScanSlots <- struct{}{}
		var err error
		for index, needsMore := 0, true; index < len(columns) && needsMore && err == nil; index++ {
			err = rows.scanRows(columns[index], rows.startKey, func(key, value []byte) bool {
				needsMore = !engine.isClosing() && visit(columns[index], key, value)
				return needsMore
			})
		}
		<-engine.columnScanSlots
	})
}

// prefetchRuns ignores errors, which the scan reports.
func (s *Snapshot) prefetchRuns(columns []Column) {
	var windowBytes int64
	for _, column := range columns {
		for _, scanned := range s.stored.runs.appendSegments(nil, column, s.startKey, s.endKey) {
			for index := range scanned.runs {
				for _, table := range scanned.runs[index].findTables(scanned.keyInterval) {
					if table.isUnlocated.Load() || s.engine.isClosing() {
						continue
					}
					if reader, err := s.engine.openSharedReader(table.path); err == nil {
						reader.prefetchFile(int64(table.sizeBytes), &windowBytes)
					}
				}
			}
		}
	}
}

// prefetchFile waits for the disk whenever windowBytes, to which it adds its requests, reaches prefetchWindowBytes.
func (s *sharedReader) prefetchFile(sizeBytes int64, windowBytes *int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for offset := int64(0); s.reader != nil && offset < sizeBytes; offset += prefetchRequestBytes {
		byteCount := min(prefetchRequestBytes, sizeBytes-offset)
		_ = s.file.Prefetch(offset, byteCount)
		if *windowBytes += byteCount; *windowBytes >= prefetchWindowBytes {
			_, _ = s.file.ReadAt(make([]byte, 1), offset)
			*windowBytes = 0
		}
	}
}
