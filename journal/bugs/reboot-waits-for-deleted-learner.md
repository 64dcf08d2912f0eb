# A reboot beside a fenced voter waits for a deleted learner

- **Found by:** an independent review, a model.
- **How it shows:** only in a test so far. Beside a fenced voter, the leader commits the removal of a learner, which deletes its replica. The leader loses power before its own disk or the other voter has that commit index.
  The range then waits with the cause `absent_voter`, as it would without a fence. Nothing is lost, and it serves again when the fenced voter returns.
- **Cause:** a round without a fenced voter [needs every other member](machine-image-is-trusted.md#fences). A store does not answer for a deleted replica, and no member that is up has the descriptor without it.
- **Rejected:** a tombstone cannot count as an answer. It does not tell this case from a learner that was promoted, led, and was removed later, and whose entries an old image lacks.
- **Fix:** the leader sends the removed member the committed descriptor, and its store answers a query with that. A newer descriptor ends the round, and the next one needs all members of that descriptor.
  A learner that runs could already supply a descriptor in this way, so no rule changes.
- **Cost:** one more message per notice of a removal, which earlier releases ignore, and one descriptor, in memory and in the metadata, per range that a store has left.
- **After a restart of the learner's node** the range still waited, because the first fix kept the descriptor only in memory. It is now written with the tombstone.
  That seemed to need a storage format, because an earlier release takes an unknown value of the metadata for damage. It skips an unknown key with an empty value, so the key holds the descriptor.
- **Tests:** `TestRebootDuringLearnerRemovalNeedsNoOperator`, `TestRebootBesideRestartedLearnerNeedsNoOperator`, and `TestWaitForDeletedLearnerEndsWhenTheFencedVoterReturns` for a learner that is down.
