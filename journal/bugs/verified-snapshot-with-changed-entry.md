# A verified snapshot hid a changed entry of the catalog

**Found by.** The independent test of the fixes of backups, a model.

**How it showed.** With another `account_count` in an older entry, the restore succeeded, and `restore-history` then failed.

**Cause.** `--verified-snapshots` matched only the hash of the snapshot's file.

**Fix.** The report lists a digest of the whole entry, and the cutoffs must rise.

**Cost.** None.

**Test.** `TestChangedEntryOfAVerifiedSnapshotIsRefused`.
