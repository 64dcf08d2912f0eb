# A range without a replica of its own needed a restore

**Found by** the independent tests of lost ranges and of open leads, both models.

**How it showed.** `range recover` was refused with "no surviving replica" although the rows could be derived: three lost nodes of six held all replicas of a history range,
or the only copy of a range was in a replica that had missed its split, behind a range that had moved.

**Cause.** A force continues an existing replica under its own ID, and can only drop the end of its span.

**Fix.** A node stores an empty, incomplete replica with the lost range's ID and span. It equals a survivor that has missed every entry, so the existing replay completes it.
The node writes it like a snapshot and not through a log entry, so it needs no new cluster version or storage format. The plan refuses before any exclusion if a source lacks:
the backup of an evidence range, which it reads once in advance, or the history of a restored cluster.

**Rejected.** Cutting the range out of the stale replica: normal operation destroys that copy as soon as the first range sends it a snapshot.
Forcing the stale replica with its whole span would replace the routes of the intact ranges in between.

**A bug of the fix.** The independent test of it, a model, lost both parts of one account's history together with placement. Without the directory they formed one span and passed the plan.
With it they were two, and were refused after the exclusion. They now form one span in both cases (`TestLostPartsOfOneHistoryFormOneEmptyReplica`).

**Cost.** The replay reads the whole evidence table. The journal and the search index still need a survivor; they have six voters by default.

**Tests.** `TestThreeLostOfSixHoldTheArchive`, `TestThreeLostOfSixHoldAFinalEvidenceRange`, `TestRangeBehindStaleReplicaContinuesFromEmptyReplica`, `TestHotRangeWithoutSurvivorRegainsPurgedRows`,
`TestRestoredClusterDerivesLostRangeOnlyFromItsHistory`, and the script `three-survivors-of-six-lose-nothing`, which no longer skips the layout and forces it with `--archive`.
