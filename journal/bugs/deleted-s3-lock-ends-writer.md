# A deleted S3 lock ended `backup run`

**Found by** an independent test of the backup, a model.

**How it showed.** After a deletion of the object `lock`, as by a lifecycle rule, the writer exited with "another process is writing to this backup", and receipts stopped.

**Cause.** An absent lock counted as that of another holder.

**Fix.** The writer logs the deletion, takes the lock as a new process would, and starts again without any state.

**Rejected.** Writing the lock again and continuing. A paused writer cannot know whether a successor has had the lock meanwhile, so its catalog and its record of lost files may be stale.

**Test.** `TestWriterStartsAgainAfterItsS3LockWasDeleted`.

**Cost.** Each deletion repeats the start of a writer, and any unfinished snapshot.
