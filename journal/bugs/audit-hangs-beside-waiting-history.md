# The audit hung beside waiting history

**Found by** a run with three sites, and again by the independent test of replication and placement, a model. While a history range waited for a dead server, `kalden audit` waited ten minutes and ended without a report.

**Cause.** A comparison of replicas needs a leader, and had the page's whole deadline to find one.

**Fix.** The gateway first gives the history ranges of a page 10 s to name a leader, and lists the replicas of any other without checksums. The audit finishes its other checks.
It fails, and names each range of which no replica was compared.

`kalden init replace` is refused in the same state, and blamed ranges that had a leader. The refusal stays, because the history may need the dead server's disk. It now gives that reason, and says when it ends.

**Cost.** One more call per history range, and 10 s per page that has a waiting one. The `kalden audit` of an earlier release counts those replicas as not compared, and passes.

**Tests.** `TestChecksumsSkipAWaitingHistoryRange`, `TestEachInconsistencyIsNamed` and `TestDrainOfADeadNodeIsRefusedOnlyUntilItsHistoryResumes`.
