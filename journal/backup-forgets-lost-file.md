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
with it. If the store refuses every write until the writer restarts, the new one must find the loss again.
