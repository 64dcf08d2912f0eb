# A recovery is refused if the archive's survivor lacks the history and a period

**Found by** the independent test of new simulation seeds, a model, whose simulation is now `TestRecoveryFromSurvivorWithoutHistory`.

**How it showed.** The survivor was down during `restore-history` and some archive passes. In 5 of 11 seeds the recovery is refused, before any exclusion.

**Cause.** The recovery derives a missing period only on top of the history, and `restore-history` cannot write to a range without its majority.

**Not fixed.** The first version of the test required one seed to recover, which a later change broke. The second avoided the refusal by archiving less often, and a second reader, a model, rejected it for that.
The test now runs both workloads, and the refusal is the expected failure `TestKnownBugSurvivorWithoutHistoryAndAPeriodIsRefused`.
With three nodes, the hot ranges' survivor often missed the period too, which left no gap. That test therefore has six nodes, and loses only the majorities of the accounts' cold range and of the evidence.
