# A backup that was renamed in a round lacked a receipt

**Found by.** The independent operator test, a model.

**How it showed.** The directory was renamed between two writes. A receipt was released, and the restore of the renamed directory lacked that
transfer.

**Cause.** Each write resolves the path again and creates missing directories. The checkpoint and the manifest went to a new one.

**Fix.** Around each access, the writer checks that the path still leads to the directory that it has locked. Rounds fail until it does.

**Test.** `TestRoundReleasesNothingAfterARenameOfItsDirectory`.

**Cost.** One or two calls of `stat` per file. After a new mount, the writer needs a restart, which also takes the lock again.
