# The recovery of the oracle forgot changes of the tails, and adopted a gateway's clock

**Found by** the independent tests of recovery and of suspected bugs, both models.

**How it showed.** 60 of 90 sealed transfers had no record. With a gateway's clock 30 days ahead, new records were dated 30 days ahead.

**Cause.** One gateway supplied the changes, and its wall clock went into the new limit.

**Fix.** All gateways must answer, or be named as lost. Missing changes are inferred from the keys of the evidence rows: any schedule that explains all rows is as good as the lost one. The limit uses only timestamps.

**Test.** `TestInferredTailChangesExplainEveryKey`, `TestRecoveryOfOracleSurvivesTailChangesAndIgnoresGatewayClock`.

**Cost.** A dead gateway must be named. The oracle's recovery needs the journal and every tail.

## Timestamps that no gateway describes

**Found by** a review, a model, as a suspicion about gateways of an earlier release. A simulation showed it with a restarted one too.

**How it showed.** The survivors of the oracle, the journal and the tail had missed a step of the clock by an hour, which the machines had taken back since. The recovered oracle continued below an acknowledged transfer.
The replay ends at the oracle's time, so it reported nothing, and the balance lacked the transfer.

**Fix.** If a gateway cannot describe its timestamps and an evidence range is lost, the limit also exceeds every row of the hot request and account ranges, and their purged bounds, which a review found missing. An old gateway supplies its records only after that,
so the replay is refused while a lost evidence range has a row above the oracle. No attempt can have written such a row: the range has been incomplete since before that timestamp.

**Test.** `TestRecoveredOracleFollowsOutcomesThatLostTailLacks`, `TestRecoveryRefusesEvidenceRowAboveTheOracle`.

**Cost.** One scan of those ranges before the oracle serves, in that case only.
