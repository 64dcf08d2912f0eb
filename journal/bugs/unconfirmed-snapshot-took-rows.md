# An unconfirmed snapshot took rows from its receiver

- **Found by:** the independent reading of the known issues, a model. The case had been [judged impossible to fix](lost-rows-spread-through-snapshots.md).
- **How it showed:** a leader had lost an evidence row without an error. While the third voter was down, it sent a snapshot to a follower that had the row. That follower then answered `NOT_FOUND` for an acknowledged transfer, and the intact replica was the minority.
- **Cause:** without a second current voter no checksum can be compared, so the snapshot was installed unchecked. But the receiver's old rows are evidence too: most rows are never deleted.
- **Fix:** the sender marks such a snapshot with a flag that earlier releases ignore. The receiver compares its keys with its own, chunk by chunk, and refuses it if a permanent row is missing.
  All rows of evidence, journal and cold ranges are permanent, as are account rows, and the rows of each period that the sender has not purged.
- **Test:** `TestUnconfirmedSnapshotIsInstalledOnlyWithTheRowsOfItsReceiver`, `TestRowCheckerFindsEachMissingPermanentRowAtAnyChunkSize`, `TestRowsOfAPeriodArePermanentUntilItsPurge`.
- **Cost:** one scan of the old rows for each unconfirmed snapshot. After a refusal the range is unavailable until the third voter returns, and the leader repeats the snapshot meanwhile. An intact leader is not refused.

## What remains

The receiver knows nothing of rows that it never applied, of changed values, of open holds, or of the other side of a split that it has missed. `TestKnownBugOnlyCurrentReplicaSpreadsItsLostRow` shows the first.

| Not built | Why |
|---|---|
| An additive digest that each apply updates, with which the sender checks itself | Writes are blind. Account rows, rollback marks, record groups and repeated archive pages overwrite a row, so each would first need a read. A split would need a scan in its apply, and every replica a new saved state, and thus a cluster version. |
| Refuse every unconfirmed snapshot | One dead node would stop each range in which another voter is catching up, although nearly every such leader is intact. |
| Add the missing rows to the snapshot | The range would keep a leader that answers wrongly. |

**A wrong guess:** the first version compared only if both replicas had the same term gaps, to exclude histories that an operator has forked. Restarts beside an absent voter add gaps too, and with that condition the case on real processes still failed. It now asks whether the sender's gaps exclude the receiver's position.
