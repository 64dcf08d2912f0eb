# A range recovery turned paid keys into cancelled ones

**Found by** the independent test of the operator's tools, a model.

**How it showed.** A ledger with repeated keys was restored, which keeps the first commit of each. After a recovery of its request range without any lag,
all 120 such keys had another answer: 71 were `CANCELLED`, so their clients could pay again, and the others named the second transfer.

**Cause.** The replay wrote every outcome of the evidence table in start order, and each replaced the row of its key. The verification accepts any outcome of such a key.

**Fix.** The verification, which finds the repeated keys, stores the outcome that the cluster had, in hot and cold ranges and also after an interrupted replay. `outcomeRule` has the choice:
the first commit in a ledger that was restored with such keys, and the last outcome in the cluster that has repeated them. A request range that starts empty in a restored ledger takes the archive's row if there is one.
The replay no longer rewrites the rows that a cold survivor is known to have.

**An earlier attempt** kept the rows of a hot survivor, and otherwise preferred a commit. It gave an empty replica the second payment, and changed the answer of a ledger that was never restored.

**Cost.** One read of the archive per repeated key, and none without such keys.

**Open.** The history of a snapshot is attached in any order, and an archive repair restores any one outcome of a key whose rows were all lost. Only the row records that choice, so it is lost with the row's last replica.

**Tests.** `TestRecoveryKeepsSurvivingCommitOfRepeatedKey`, `TestRecoveryWithoutSurvivorKeepsRepeatedKeyCommitted`, `TestRecoveryWithoutSurvivorKeepsFirstCommitOfRestoredKey`,
`TestRecoveryKeepsLastOutcomeOfKeyThatItsClusterHasRepeated`, `TestEmptyRequestRangeKeepsArchivedOutcomeOfRestoredKey`, `TestLaggingColdSurvivorKeepsCommitOfRepeatedKey`, `TestKnownBugRecoveryWithoutSurvivorNamesFirstCommitOfRepeatedKey`.
