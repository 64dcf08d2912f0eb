# Two clusters could write one backup

**Found by.** A model that listed the limits which the documents stated. The independent backup test found the second copy.

**How it showed.** A `--no-attach` job kept its location after a restore. The copy had a refusal whose key committed in the new cluster; it verified,
but could not be restored. On S3, a paused writer of one ledger could overwrite the tiles of another that had taken over an empty location.

**Cause.** Nothing tied a location to a cluster, and `backup verify` did not compare refusals with records.

**Fix.** The file `cluster` is created exclusively before the first tile, and writers of other clusters exit. An existing export is claimed only once
a round has extended it, so one mistaken command does not lock out its owner. `backup verify` requires each request to have one outcome.

**Test.** `TestLocationIsClaimedBeforeItsFirstTile`, `TestRestoredClusterDoesNotContinueASecondCopy`, `TestVerifyRefusesARequestWithTwoOutcomes`.

**Cost.** One file, and a field in `PrepareBackupResponse`.

**Rejected, and what remains.** The root key is no identity, since a restored cluster keeps it. Conditional writes of tiles would miss deletions.

## A copy of an earlier writer

**Found by.** The model that reviewed the first fix.

**How it showed.** A second copy that an earlier release had written has no file `cluster`. The log of a restored cluster extends it, so that cluster claimed it.

**Fix.** A restore marks the log's head. Such a cluster claims only a location that is empty, whose manifest has its ID, or that is attached to it. The first version lacked the last case, and so
refused the backup that a writer of an earlier release had begun for it; the model that reviewed the fix found that.

**Test.** `TestRestoredClusterDoesNotClaimTheCopyOfAnEarlierWriter`, `TestRestoreOfARehearsalIsARehearsal`.

**Cost.** A field each in the head, the manifest and `PrepareBackupResponse`. A second copy that an earlier writer began for a restored cluster needs a new location.
