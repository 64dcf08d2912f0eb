# A delayed or paused writer undid a detach

**Found by.** The independent backup test, a model.

**How it showed.** S3 delayed the first attached manifest across a detach; the backup was then restored without `--allow-fork`, and lacked a receipt.
Separately, an idle writer that was paused across a detach attached again and exited, which stopped receipts.

**Cause.** The detach wrote identical bytes, so the ETag still matched. And only writes checked the lock, which an idle round does not make.

**Fix.** Each manifest has a higher revision. A writer that reads a new ETag reads the lock next, and exits unless it holds it. A detach changes the
manifest before the cluster, so this needs no clock.

**Test.** `TestFormerS3WriterCannotUndoADetach`.

**Cost.** Up to two more reads of the lock per round on S3.

**Rejected, and what remains.** Checking the lease's age misses a suspended machine, whose monotonic clock stands still.
