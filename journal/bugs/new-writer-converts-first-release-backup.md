# A new writer converted the backup of a running cluster of the first release

**Found by** the independent test of upgrades, a model.

**How it showed.** The backup's service restarted with the new binary before the upgrade's outage. It raised the manifest to format 2 and completed no round, and the earlier writer then refused the backup.

**Cause.** The writer took the absent fields of that gateway's response for zeros, and wrote the manifest.

**Fix.** A response without the oracle's timestamp ends the writer before it changes a file of the backup.

**Test.** `TestWriterLeavesTheBackupOfTheFirstReleaseUnchanged`.

**Cost.** None. The writer has by then created the empty `lock` and `location/`, which the earlier one ignores.
