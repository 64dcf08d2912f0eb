# A range recovery lost records after a missed decrease of the tails

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** The oracle's survivor had missed a change from two tails to one, and no upgraded gateway remembered it. Tail 0 was lost, and tail 1 was not. Half of the supplied records were dropped, without a finding. That also happened to those of a backup.

**Cause.** The changes were inferred from the rows, and no row shows that a tail is no longer used. By the old count those records belonged to tail 1, and a complete range accepts none.

**Fix.** In that situation the recovered oracle has one tail from the last known row on, so every later record selects a lost range.
Each unsealed commit in the request table must also have its record if it selects a complete tail.

**The first fix was incomplete.** A later review found the mirror image: a missed increase into a lost tail, beside a complete tail 0 whose rows one tail explains too.
The lost tail then had no window, so no check ran. The recovered oracle now selects that tail from as early as the rows allow (`TestRecoveryOfOracleThatMissedIncreaseOfTails`).

Both rules were first skipped if any gateway had kept its memory. A paused one knew nothing of the change, and a transfer was lost again, so they now apply if any has not
(`TestPausedGatewayHidesNoMissedChangeOfTails`).

**Test.** `TestRecoveryOfOracleThatMissedDecreaseOfTails`, `TestRecoveryRefusesCommitThatCompleteTailLacks`.

**Cost.** The cluster then has one tail, also if no change was missed, until its load or the operator adds more.

**Limit.** A record from between a missed change and the first row that shows it can still select a complete tail, as can one after several missed changes. The checks then refuse, or it is part of the listed loss.

## Several missed changes

No inference from the rows can find them, but whatever has the missing records can have the changes too. A gateway writes them to `recent-outcomes`, and signs them into each attestation of a backup.
If neither has the records, the recovery is refused anyway. A stored list is used only if it continues the known one above the known timestamps, so one from before an earlier recovery is ignored.
The inference and both rules above still apply after it, and so do all checks.

**Test.** `TestRecoveryTakesMissedTailChangesFromBackup`, `TestRecoveryTakesMissedTailChangesFromEarlierProcess`, `TestStoredTailChangesOfReplacedHistoryAreIgnored`. `TestPausedGatewayHidesNoMissedIncreaseOfTails` covers the increase beside a paused gateway.

**Cost.** About 70 bytes per change in a backup's manifest.

**A backup without an attestation** describes no changes, so that recovery stayed refused. The command now sends up to 32,768 of its transfer IDs from after the survivor's limit, evenly sampled.
One that no range has must be in a lost tail. A change that such a sample causes begins as early as the rows allow, which also covers the records between the samples.
The cost is a second read of the backup's newest records. A missed interval that has no sample is still refused, as is a repetition if the first command lacked the backup.
The tests are `TestRecoveryInfersMissedTailChangesFromRecordsOfBackup` and `TestSamplesPutEveryRecordOfTheLostTailThere`.

## A lost tail that the recovered oracle never selects

**Found by** a review, a model, as a suspicion. A simulation then showed it.

**How it showed.** Both tails were lost. The survivors of the oracle and of tail 1 had missed an increase to two tails and the return to one, and that of tail 0 had missed nothing. A sealed record was lost without a finding.

**Cause.** The checks begin at the lowest watermark of the tails that the changes select. Tail 0 explained every row, so the watermark of tail 1 did not count.

**Fix.** The recovered oracle selects every lost tail, if only for one timestamp above all known ones. Each then has a window, so the checks of the log and of the request table cover the time that its survivor has missed.
An unused tail is not closed, so its watermark can be months old. It is raised to the survivor's limit first: up to there the changes are known, and they put no attempt in that tail.

**Test.** `TestRecoveryChecksLostTailThatOracleHasNotSelected`.

**Cost.** Two of the 1,024 changes.
