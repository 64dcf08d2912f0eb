# An old copy of a backup passed for the original

**Found by.** The independent backup test, a model. The archive test found the case of format 1.

**How it showed.** A backup was deleted and an older `cp -a` copied back. It was restored without `--moved`, and a transfer with a receipt was
`NOT_FOUND`. Any copy of format 1 was accepted.

**Cause.** The location was only an inode number, which ext4 reuses. Format 1 names no location, and that counted as a match.

**Fix.** The location has the birth time too, or the change time where the file system reports none. A manifest of format 2 has only the number; its
location must then be older than its last round. Format 1 needs `--checkpoint` or `--moved`.

**Test.** `TestRecreatedDirectoryWithTheSameInodeIsAnotherLocation`, `TestLocationIDsWithMissingFields`, `TestBackupOfFormat1NeedsACheckpointOrMoved`.

**Cost.** Manifest format 3, which earlier binaries refuse. Without birth times, a `chown` or `chmod` of `location/` makes the original count as a
copy.

**Rejected, and what remains.** A random token in a file is copied with it. The original of format 1 cannot be told from a copy, so its restore is
only as safe as the checkpoint that the operator gives.
