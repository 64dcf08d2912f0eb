package mvcc

// AppendAttachDetails encodes the write that adds details to a numbered entry. It is a prototype: it
// skips an entry that is unnumbered, frozen or archived.
func AppendAttachDetails(buffer, entryKey, details []byte) []byte {
	return append(beginOperation(buffer, codeAttachDetails, entryKey), details...)
}

func (t *accountTable) attachDetails(key, details []byte) Status {
	row, found := t.rows.Get(getPeriodColumn(t.periods.Active), key)
	if !found {
		return StatusNotFound
	}
	entry, tail := decodeStoredEntry(key, row)
	entry.Details = details
	t.valueBuffer = append(entry.appendRow(t.valueBuffer[:0]), tail...)
	t.setPeriodRow(key, t.valueBuffer)
	return StatusOK
}
