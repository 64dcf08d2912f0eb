# A range recovery after an import still needed the history

**Found by** the independent test of the changes to range recovery, a model.

**How it showed.** A cluster was restored from a snapshot without its history, and lost two of three nodes while an imported transfer was newer than the last checkpoint.
The command excluded both stores, and was then refused with "the recovery needs the history".

**Cause.** The check that an imported transfer has its predecessor scanned the request rows of its segment from timestamp 0. A cold range without its history refuses that for any prefix.

**Fix.** A segment's transfers commit in order, so the rows after the snapshot are all of them if they include offset 0. The check needs no scan for offset 0, and accepts a predecessor among those rows.

**Cost.** A sole record of its prefix passes as a single transfer, as before. Without the history, commits of that prefix from before the snapshot can no longer contradict that.

**An undecided start.** To decide an attempt of a segment whose offset 0 had no record after the snapshot, the recovery still needed the history. But a gateway sends a commit only for a key that it has proven new,
and no later offset can then have an earlier commit. A rollback needs no history at all. The decision now fails only if it would commit an attempt below every such offset, for the sake of its successor.
The check accepts a predecessor in the history if no commit can be lost. `TestRestoredClusterDecidesStartOfImportWithoutItsHistory` and `TestChainWithoutItsHistoryCommitsNoKeyTwice` show both sides.

**Tests.** `TestRestoredClusterRecoversImportsWithoutItsHistory`, `TestRestoredClusterRecoversSingleImportedTransferWithoutItsHistory`.
