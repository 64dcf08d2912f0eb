# A lost cancellation of the first release was new again

- **Found by:** the developer of the [archive repair](upgrade-deleted-archived-requests.md), a model.
- **How it showed:** a cancelled key paid after the repair, if b2df62df had deleted its row from all cold replicas.
- **Cause:** storage format 1 has no copy of a refusal or cancellation in the evidence table. The key indexes still had the key's prefix, but the archive overruled them, and the repair then discarded them.
- **Fix:** the last stage compares the indexes of all replicas with the request rows. For each prefix without a row, it archives a cancellation under the lowest digest of that prefix.
  A cold range answers with that row for any key of the prefix that has none. It is an ordinary cancellation of format 1 to audits, snapshots and later indexes, so no format changes.
- **Rejected:** refusing each key that an index matches and the archive lacks. That fails while an index loads, and after one is built from the archive.
- **Cost:** one scan of the request rows, only on a ledger of the first release, and a second read on a cold replica for each key that it lacks. A lost refusal is answered as `CANCELLED`, with a timestamp in January 1970.
- **What remains:** a key has no trace if every index has lost it too, or if another key shares its 50 bits. [Restores](restore-forgot-substitute-cancellations.md) were fixed later.
- **Test:** `TestLostCancellationOfTheFirstReleaseStaysCancelled`, `TestPagesOfPrefixesHaveEachKeyOfTheReplica`.
