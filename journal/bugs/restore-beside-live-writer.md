# A restore fenced a running cluster

**Found by.** The independent test of suspected bugs, a model.

**How it showed.** Beside `backup run --interval 10s`, a restore exited with 0, and the running cluster released no more receipts.

**Cause.** A writer was recognized only by a round during the restore.

**Fix.** A restore takes the location's lock for a moment, before its work and again before it writes the marker.

**Test.** `TestRestoreIsRefusedWhileAWriterHoldsTheLock`.

**Cost.** On S3, a restore after a killed writer waits 10 s. A writer must be stopped even if its cluster is gone.

**Rejected, and what remains.** Holding the lock throughout would keep out a writer that its supervisor restarts, and so hide a live cluster.
