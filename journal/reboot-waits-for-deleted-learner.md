# A reboot beside a fenced voter waits for a deleted learner

- **Found by:** an independent review, a model. The bug is open.
- **How it shows:** only in a test so far. Beside a fenced voter, the leader commits the removal of a learner, which deletes its replica. The leader loses power before its own disk or the other voter has that commit index.
  The range then waits with the cause `absent_voter`, as it would without a fence. Nothing is lost, and it serves again when the fenced voter returns.
- **Cause:** a round without a fenced voter [needs every other member](machine-image-is-trusted.md#fences). A store does not answer for a deleted replica, and no member that is up has the descriptor without it.
- **Why it is not fixed:** a tombstone cannot count as an answer. It does not tell this case from a learner that was promoted, led, and was removed later, and whose entries an old image lacks.
  A safe answer needs the generation of the removal, which a tombstone does not store, and an extension of the proof. Neither was tried.
- **Tests:** the expected failure `TestKnownBugRebootDuringLearnerRemovalNeedsNoOperator`, its control `TestRebootDoesNotWaitForLearnerWhoseRemovalIsKnown`, and `TestWaitForDeletedLearnerEndsWhenTheFencedVoterReturns`.
