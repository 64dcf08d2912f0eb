# A range recovery turned paid keys into cancelled ones

**Found by** the independent test of the operator's tools, a model.

**How it showed.** A ledger with repeated keys was restored, which keeps the first commit of each. After a recovery of its request range without any lag,
all 120 such keys had another answer: 71 were `CANCELLED`, so their clients could pay again, and the others named the second transfer.

**Cause.** The replay wrote every outcome of the evidence table in start order, and each replaced the row of its key. The verification accepts any outcome of such a key.

**Fix.** A request range's survivor keeps its row if the evidence table has that outcome too. The verification, which finds the repeated keys, then replaces a refusal or cancellation by the key's first commit.
That also covers an empty replica, the archive, and the rows of an interrupted replay.

**Cost.** A map of the survivor's request digests. A paid key that had answered `CANCELLED` or `REFUSED` before the recovery can answer `COMMITTED` afterwards.

**Open.** Without a surviving row, a key that has paid twice gets its last commit. The evidence table does not show whether a restore has chosen the first since.

**Tests.** `TestRecoveryKeepsSurvivingCommitOfRepeatedKey`, `TestRecoveryWithoutSurvivorKeepsRepeatedKeyCommitted`, `TestKnownBugRecoveryWithoutSurvivorNamesLastCommitOfRepeatedKey`.
