# A range recovery after an import still needed the history

**Found by** the independent test of the changes to range recovery, a model.

**How it showed.** A cluster was restored from a snapshot without its history, and lost two of three nodes while an imported transfer was newer than the last checkpoint.
The command excluded both stores, and was then refused with "the recovery needs the history".

**Cause.** The check that an imported transfer has its predecessor scanned the request rows of its segment from timestamp 0. A cold range without its history refuses that for any prefix.

**Fix.** A segment's transfers commit in order, so the rows after the snapshot are all of them if they include offset 0. The check needs no scan for offset 0, and accepts a predecessor among those rows.

**Cost.** A sole record of its prefix passes as a single transfer, as before. Without the history, commits of that prefix from before the snapshot can no longer contradict that.

**Remains.** To decide an attempt of a segment whose offset 0 has no record after the snapshot, the recovery needs the history, and is refused after the exclusion.
Treating the unattached rows as absent could roll back an acknowledged transfer or commit one twice. `TestKnownBugUndecidedStartOfImportNeedsTheHistory` shows it.

**Tests.** `TestRestoredClusterRecoversImportsWithoutItsHistory`, `TestRestoredClusterRecoversSingleImportedTransferWithoutItsHistory`.
