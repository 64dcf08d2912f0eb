# A cold range with a majority and a gap needs a restore

**Found by** the independent test of the listed bugs, a model.

**How it showed.** After a wrong `trust-disks` on an image that only a dead node could have revealed, a cold range lacked a purged period. Its keys were unavailable, and `range recover` completed no range. No answer was wrong.

**Cause.** The plan selects only ranges without a quorum.

**Not fixed, and no code was tried.** The existing replay fills such a gap once the range is incomplete. A force cannot make it so, because the other two replicas would keep their own quorum.
The leader would have to propose the incomplete stage itself.

**Test.** `TestKnownBugRecoveryLeavesGapInColdRangeWithQuorum`.
