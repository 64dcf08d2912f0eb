# A reboot beside a fenced voter waits for a dead learner

- **Found by:** a test on real processes, by a model, in one of two runs. Another model then reproduced the symptom with the faults below.
- **How it shows:** seven nodes, of which five share a rack, give placement three voters. One dies and is fenced. Placement adds a learner to replace it, and that learner's node dies too.
  If a remaining voter loses power at once, placement has no leader, and reports `absent_voter` for the dead voter. With 4 s between the last two faults, it recovered. Nothing is lost.
- **Cause:** a round without a fenced voter [needs every other member](machine-image-is-trusted.md#fences), because a learner may have been promoted and have led. A fence of the learner also suffices, but takes about 1 s.
  The simulation tried 32 combinations. The range waited only after a power loss beside both a dead voter and a dead learner that was not yet fenced. A clean stop fences the learner.
- **Not fixed.** Each voter could state in its answer that its whole log has no unapplied membership change. A committed promotion is on an unfenced voter or on the rebooted disk, so no learner could then have led.
  That was not built. It relaxes a rule that protects acknowledged transfers, `internal/testing/quorummodel` has no fences with which to check it, and the wait needs three faults.
- **Tests:** the expected failure `TestKnownBugRebootBesideDeadLearnerNeedsNoOperator`, `TestRebootBesideFencedLearnerNeedsNoOperator` and `TestWaitForUnfencedLearnerEndsWhenItReturns`.
