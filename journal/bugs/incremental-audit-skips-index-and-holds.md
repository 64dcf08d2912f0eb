# Incremental audits never checked the search index or an unchanged open hold again

**Found by** a model. The manual stated both gaps as limits.

**How it showed.** After a lost row of the index, or a changed amount in the row of an open hold, whole cycles printed `PASSED`.

**Cause.** The state's sums covered only rows that never change, and none of the index.

**Fix.** Each record adds the version of a hold that it creates to the sums, and subtracts the one that it replaces, which the record itself determines. The state also sums the rows and totals of the index.
A share compares its open holds, and the last audit of a cycle the whole index. A row that has changed since the snapshot counts with the version that its first later record replaces.

| Rejected option | Why |
|---|---|
| Read the record of each open hold by its ID | The role `audit` has no such call. |
| Look up the row of each old hold record | That is a random read for every hold of the history, and misses an added row. |
| Spread the index over the cycle | Its scan has no segments, and its lists and their undo logs must be read together. |
| Derive the merged rows of a trial balance beyond 1,024 rows | They depend on the order of all first postings, and pages are read concurrently. There only the sums of all debits and of all credits are compared, for each 2,048 records. |

**Cost.** One full audit after the upgrade, because earlier states lack these sums. The last audit of a cycle takes as long as a scan of the index. Beside changing holds, an audit reads the log after its snapshot.
Ten audits beside 500 card payments a second passed, two of them by the command of b2df62df on the same state file.

**Tests.** `TestEachCycleOfIncrementalAuditsChecksTheIndex`, `TestIncrementalAuditChecksTotalsWithMergedClasses`, `TestIncrementalAuditPassesWhileHoldsChange`, `TestStateOfAnEarlierReleaseCausesOneFullAudit`,
and the holds of `TestIncrementalAuditFindsDamageOfNewRowsAtOnceAndOfOldOnesWithinACycle`.
