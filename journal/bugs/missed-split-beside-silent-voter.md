# A missed split beside a voter that could not join stopped all transfers

**Found by** the independent test of power cuts, a model, in the fix for [a voter that cannot join](voter-that-cannot-join-stops-transfers.md).
One node of six was down during a split. After a power cut, another ran and could not join. The five others did not resume until it was killed.

**Cause.** The voter that had missed the split had no replica, so its answer did not count. It is asked again, and offered another snapshot, only in a new round.
A new round began only once every live member had answered, which the silent voter never did.

**A failed fix** let a partial round with an uncounted answer time out after 3 s, doubling up to 24 s. The independent test of the operator's tools, a model, then missed ten successive splits, and no money moved for 195 s.
The lagging voter gets each range only by applying its parent's split, so each range cost one whole timeout.

**Fix.** A round keeps asking a voter whose answer does not count, and starts again as soon as an answer of that voter would count. A replica that a split creates also inherits that its parent has stalled, which saves 3 s per split.
Replacing the uncounted answer within its round was rejected by reading: it would change which answers complete a round.

**Why it is safe.** The change only discards answers, as any member that goes down or comes up already does. The [quorum model](../decisions/six-voter-rules.md#results) has that step.

**Cost.** One query per uncounted voter at most every 2 s. Each missed split still adds about that much.

**Tests.** `TestVoterThatMissedSplitCountsBesideVoterThatCannotJoin`, `TestEachMissedSplitAddsLittleDelayBesideVoterThatCannotJoin` and `rejoin/testdata/silent_voter_missing_replica`.
