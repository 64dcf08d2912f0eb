# A range recovery from the third replica misses a conflict

**Found by** a model, as an unproven lead. A simulation then showed it.

**How it showed.** After [a restored snapshot of a machine's memory](../../docs/operations/disk-recovery.md#the-limit), two replicas found their conflict while the third was down. The side with the other history had stopped when the third returned.
With both sides named as lost, `range recover` continued the third's history, which lacks the transfers that the snapshot had lost. In the runs in which all three were up, the third stored the conflict too, or was retired.

**Cause.** A replica finds a conflict only by contact with the other history.

**Tried.** A stopped replica sent its conflict to every member with each position query. The recovery was then refused. But two replicas of the same history each named the other as their conflict,
and stayed stopped after the store with the other history was excluded. Without the change they served again. Nodes learn of an exclusion with a delay, so a returning excluded disk might thus stop a recovered range forever.

**Second attempt, kept.** Each store already reports its waits to the oracle's hosts, which forgot a report after 3 s. They now keep each report of a conflict, and the recovery is refused
if it would exclude both sides of one. No replica stops because of such a report, so the danger of the first attempt does not arise, and no message changes.

**Third attempt, kept.** The hosts had the reports only in memory, so a restart lost them. They now store each as the conflict row of the range ID 0, which earlier releases read and never use.
A new kind of row would have needed a new storage format.

**Limit.** Nothing helps if no survivor ran beside either side: its disk is then that of a cluster whose absent voter never came back.

**Tests.** `TestRecoveryFromThirdReplicaIsRefusedAfterReportOfConflict`, `TestReportOfConflictOutlastsARestartOfTheThirdReplica`.
