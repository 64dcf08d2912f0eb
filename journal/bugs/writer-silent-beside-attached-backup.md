# A writer on a missing mount said only "backup is current"

**Found by** the independent test of the manual, a model.

**How it showed.** The writer restarted before its disk was mounted, and began a second backup in the empty directory. Receipts waited for the attached one, and the log had no warning.

**Cause.** The writer did not report that another backup prevented its attachment.

**Fix.** It warns before it copies anything, and then every minute, unless it has `--no-attach` or `--once`.

**Rejected.** An exit. A backup must be able to catch up at a new location, or after the loss of its manifest, before the operator detaches the old one.

**Test.** `TestWriterReportsThatAnotherBackupIsAttached`.

**Cost.** None.
