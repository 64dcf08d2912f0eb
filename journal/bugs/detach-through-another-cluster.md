# A rehearsal's cluster file detached the real backup

**Found by.** The independent test of the operator's procedures, a model.

**How it showed.** `backup detach LOCATION` exited 0 and marked the manifest as detached, while the real cluster stayed attached. A restore then needed `--allow-fork`.

**Cause.** If the cluster had no attached backup, `Detach` compared nothing.

**Fix.** `GetBackupAttachment` returns the cluster's ID, which must be that of the manifest. A gateway of an earlier release returns none, and is not checked.

**Cost.** None.

**Test.** `TestDetachThroughAnotherClusterLeavesTheBackupAttached`.
