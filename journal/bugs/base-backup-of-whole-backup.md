# `--base-backup` refused a backup that had just become whole

**Found by.** The model that fixed partial backups.

**How it showed.** The restore said "has no state snapshot; omit --from-snapshot", although that flag was not given.

**Cause.** `--base-backup` implied it, and a backup that has just become whole has no snapshot yet.

**Fix.** Such a backup is restored from its log.

**Cost.** None.

**Test.** `TestWholeBackupWithoutASnapshotNeedsNoBase`.
