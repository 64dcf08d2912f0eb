# A restarted writer released receipts beside a lost file

**Found by.** The independent test of suspected bugs, a model.

**How it showed.** The scan had found a lost bundle that it could not store again. After a restart, receipts were released while `backup verify`
failed.

**Cause.** The loss was only in memory. Also, any successful step cleared it, even if rounds had meanwhile moved the lost segment to a list that this
step did not read.

**Fix.** The scan writes the path and its position to the file `lost` before the repair. A new writer confirms nothing until it has repeated that
step, and a segment stays lost until a step has read it or all lists.

**Test.** `TestLostFileIsRememberedAcrossRestarts`.

**Cost.** One more file in a backup that has had a loss.

**Rejected, and what remains.** A field in the manifest needs a successful round, but a repair fails most often when the cluster is down, and rounds
with it.

## A store that refuses every write

**Found by.** The model that reviewed the first fix.

**How it showed.** The file `lost` could not be written either. Once the store accepted writes again, a restarted writer released receipts beside the lost file.

**First fix, removed.** The writer sent the record to the cluster, which kept it in the attachment. That left the case in which neither accepts a write, and a
backup that is not yet attached.

**Fix.** A write-ahead rule replaces it. The scan runs at most 16 steps beyond its stored position, and each writer that may attach repeats 16 steps before its first
confirmation. Whatever its predecessor has found lost, it thus finds too. Rounds store the position in the manifest anyway. Only if they fall behind, as on an idle
ledger, does the scan write the file `scan`; relying on rounds alone would have capped the scan's rate. The file `lost` stays for a segment that later rounds move to an older list.

**Test.** `TestLossThatCannotBeRecordedIsRememberedAcrossRestarts`, `TestUnrecordedLossFarAheadOfTheManifestIsRemembered`, `TestScanStopsWhileItsPositionCannotBeStored`.
The second also took over the check that a pass resumes, which a backup of five steps no longer shows.

**Cost.** A start of `backup run`, also with `--once`, reads up to 1,024 bundles (about 80 MB) or 4,096 segments before it releases a receipt. An idle backup gets one small write per 16 steps:
every 2.5 s for a large one at the default rate, and once a minute for a small one. The Backup service and the attachment lose the four fields of the first fix, which no release had.

**The output of `--once`** said that the backup "holds all" records, although the run had checked at most 16 steps. It now reports what it stored and what the manifest covers, and names `backup verify`
(`TestSingleBackupRunClaimsOnlyWhatItChecked`). A complete pass in each run was rejected: every incremental run would read the whole backup.
