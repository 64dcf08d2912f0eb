package txn

// IsOvertakenRead reports whether a cache of a journal's head must ignore a read that has yielded readVersion, because a concurrent
// call has yielded a later one. The cache had versionAtStart when the read started, and now has cachedVersion.
// A result below versionAtStart is never ignored: a range recovery has then lost the cached head.
func IsOvertakenRead(readVersion, versionAtStart, cachedVersion uint64) bool {
	return versionAtStart <= readVersion && readVersion < cachedVersion
}
