# An unreadable manifest on S3 stopped the receipts

**Found by** the independent test of the operator's tools, a model.

**How it showed.** S3 answered each read of `manifest` or `checkpoint` with status 500. The writer repeated the read for ten minutes per round, and never stored the file again.

**Cause.** Only the files that never change counted as lost when their reads kept failing.

**Fix.** These two do as well. Their next write expects the last version that the writer has read or written, so it still cannot undo a successor's.

**Test.** `TestRunningWriterReplacesAnUnreadableManifestOrCheckpoint`.

**Cost.** A writer that starts beside such a file knows no version of it, and fails its rounds until the operator deletes the file.
