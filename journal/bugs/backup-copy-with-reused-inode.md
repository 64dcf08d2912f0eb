# An old copy of a backup passed for the original

**Found by.** The independent backup test, a model. The archive test found the case of format 1.

**How it showed.** A backup was deleted and an older `cp -a` copied back. It was restored without `--moved`, and a transfer with a receipt was
`NOT_FOUND`. Any copy of format 1 was accepted.

**Cause.** The location was only an inode number, which ext4 reuses. Format 1 names no location, and that counted as a match.

**Fix.** The location has the birth time too, or the change time where the file system reports none. An earlier manifest has only the number; its
location must then be older than its last round. Format 1 needs `--checkpoint` or `--moved`.

**Test.** `TestRecreatedDirectoryWithTheSameInodeIsAnotherLocation`, `TestLocationIDsWithMissingFields`, `TestBackupOfFormat1NeedsACheckpointOrMoved`.

**Cost.** Without birth times, a `chown` or `chmod` of `location/` makes the original count as a
copy.

**Rejected, and what remains.** A random token in a file is copied with it. The original of format 1 cannot be told from a copy, so its restore is
only as safe as the checkpoint that the operator gives.

**Wrong guesses.** The first fix raised the manifest's format, so a writer could not return to the previous binary during an upgrade. The times are
now a field that it ignores (`TestPreviousReleaseCanContinueAManifest`). It also missed `cp -a COPY/. BACKUP`, which keeps `location/`; a file that
is named for the last round survives that (`TestOldCopyOverTheOriginalIsRefused`). The model that reviewed the fix found both.

## An old copy that is mirrored over the backup

**Found by.** A model that read the arguments for the bugs that "cannot be fixed".

**How it showed.** After `rsync --delete` of an old copy, or any copy on S3, the restore succeeded without the later receipts.

**Cause.** The argument that this equals an old snapshot considered only the bytes. A mirror cannot set a birth time, or S3's `Last-Modified`.

**Fix.** The manifest has the time of its write, and a restore needs `--moved` if the store created that file over 5 s later. The writer converts its clock to the store's by the
offset that its previous write has shown, so skew refuses nothing.

**Test.** `TestOldCopyThatIsMirroredOverTheOriginalIsRefused`, `TestBackupOfAWriterWithASlowClockIsNoOldCopy`.

**Cost.** One `HEAD` per stored round on S3. An intact backup needs `--moved` if its last write was delayed by 5 s.

**Rejected, and what remains.** The manifest's inode in the round marker needs no clock, but a mirror of a running backup often has no matching marker, and neither has a backup after a crash.
A snapshot of the file system restores the times too, so no input of the restore differs from that of a backup whose cluster stopped then (`TestKnownBugOldSnapshotIsRestored`).

## An old copy of format 1 with an old checkpoint

**Found by.** The model that reviewed the first fix.

**How it showed.** The documented command has `--checkpoint`, so an old copy of format 1 was restored whenever the operator's newest checkpoint was as old.

**Cause.** The checkpoint counted as proof of the location, although it only bounds the age from below.

**Fix.** It now suffices only in a directory whose times a writer can have left: `tile/` was born before the last round plus 10 s, and the manifest's modification
time has not been set. That refuses copies that preserve times, new copies of a stopped backup, and S3, until `--moved`. The first version compared that time only with the birth time,
and so missed a copy that `cp -a` had refreshed in place; the model that reviewed the fix found that.

**Test.** `TestOldCopyOfFormat1IsRefusedDespiteAnOldCheckpoint`.

**Cost.** An original of format 1 on S3, or on a file system without birth times, needs `--moved`.

**What remains.** A process that mirrors a running backup without preserving times writes the same bytes, at the same times, as a writer whose cluster then
stopped, and such a copy that is refreshed in place equals an original whose files were copied back. No check separates them (`TestKnownBugLiveCopyOfFormat1IsRestored`). Requiring `--moved` for all of format 1 would refuse the documented restore of an
original, and the operator would give the flag to both.
