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

**Fix.** The writer then sends the record to the cluster, which keeps it in the attachment and returns it in each `PrepareBackup`. Only a confirmation that
names the record deletes it, so a delayed one does not. A revision orders it against an outdated file.

**Test.** `TestLossThatTheStoreCannotRecordIsRememberedAcrossRestarts`, `TestLossRecordIsKeptUntilItsRepairIsConfirmed`.

**Cost.** Three fields in the Backup service, and one in the attachment. A gateway of an earlier release refuses the record.

**What remains.** If neither accepts a write, or the backup is not attached, the new writer sees what it would see had the scan not reached the file, and finds the loss
when it does (`TestKnownBugLossThatNothingCanRecordIsForgotten`). Bounding how far the scan runs ahead of its stored position, and repeating that span at each start,
would close it. It was not built: each restart would withhold receipts for that span, and an idle backup would be written every few seconds.
