# A partial backup never started on S3

**Found by** the independent test of snapshots and restores, a model.

**How it showed.** After `restore --from-snapshot`, every round of `backup run s3://...` failed with "the file has changed since it was read". The backup never attached, so receipts were released without one.

**Cause.** The first round of a partial backup writes the manifest twice. Each write was conditional on the ETag of the last read, so the second always failed. All tests of partial backups used a directory.

**Fix.** The locked store expects the ETag of its own last read or write, so any file may be written twice. A read that finds a new version still checks the lock.

**Test.** `TestPartialBackupAttachesOnS3`.

**Cost.** None.
