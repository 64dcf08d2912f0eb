# A missed split beside a voter that could not join stopped all transfers

**Found by** the independent test of power cuts, a model, in the fix for [a voter that cannot join](voter-that-cannot-join-stops-transfers.md).
One node of six was down during a split. After a power cut, another ran and could not join. The five others did not resume until it was killed.

**Cause.** The voter that had missed the split had no replica, so its answer did not count. It is asked again, and offered another snapshot, only in a new round.
A new round began only once every live member had answered, which the silent voter never did.

**Fix.** A partial round with an uncounted answer times out after 3 s, and a new one begins. The timeout doubles up to 24 s, so that a slow voter can still complete a round.
Replacing the uncounted answer within its round was rejected by reading: it would change which answers complete a round.

**Why it is safe.** The change only discards answers, as any member that goes down or comes up already does.

**Cost.** In the simulation the range resumes after 12 s, against less than 5 s beside a dead voter. While such a range waits, the status omits the silent voter for the first 3 s of each round.
A voter that needs more than 24 s for every answer no longer completes a round that has an uncounted answer.

**Tests.** `TestVoterThatMissedSplitCountsBesideVoterThatCannotJoin` and `rejoin/testdata/silent_voter_missing_replica`.
