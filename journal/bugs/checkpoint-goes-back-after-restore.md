# A restored cluster's first checkpoint was older than a released one

**Found by.** The independent backup test, a model.

**How it showed.** After the restore of an idle ledger, it had the same tree and was 5 s older.

**Cause.** An idle ledger's checkpoints are released without a write, and the restore kept the stored one.

**Fix.** The restore signs the tree again, at the manifest's release limit or the timestamp of `--checkpoint`.

**Test.** `TestFirstRestoredCheckpointIsNotOlderThanAReleasedOne`.

**Cost.** None.
