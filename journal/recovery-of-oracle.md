# The recovery of the oracle forgot changes of the tails, and adopted a gateway's clock

**Found by** the independent tests of recovery and of suspected bugs, both models.

**How it showed.** 60 of 90 sealed transfers had no record. With a gateway's clock 30 days ahead, new records were dated 30 days ahead.

**Cause.** One gateway supplied the changes, and its wall clock went into the new limit.

**Fix.** All gateways must answer, or be named as lost. Missing changes are inferred from the keys of the evidence rows: any schedule that explains all rows is as good as the lost one. The limit uses only timestamps.

**Test.** `TestInferredTailChangesExplainEveryKey`, `TestRecoveryOfOracleSurvivesTailChangesAndIgnoresGatewayClock`.

**Cost.** A dead gateway must be named. The oracle's recovery needs the journal and every tail.
