# A cold range with a majority and a gap needed a restore

**Found by** the independent test of the listed bugs, a model.

**How it showed.** After a wrong `trust-disks` on an image that only a dead node could have revealed, a cold range lacked a purged period. Its keys were unavailable, and `range recover` completed no range. No answer was wrong.

**Cause.** The plan selects only ranges without a quorum.

**Fix.** If no range is lost, the plan compares the coverage of each cold range with the purged periods of its hot ranges. The leader of one with a gap proposes the incomplete stage,
in a descriptor entry that every release applies, and the existing replay fills the gap. A force could not do that, because the other two replicas would keep their own quorum.
The request names the range's generation, so a delayed copy does nothing. The absent nodes are excluded first: one has the lost entries, and would stop the range by a conflict.
The first version excluded only the named members. The independent test of it, a model, showed that conflict with a node that was not named, or already replaced. Each absent node must now be named.

**Cost.** Two reads per pair of a hot and a cold range, in a command that finds no lost range. A [later fix](archive-gap-blocks-recovery.md) covers the others.

**Test.** `TestRecoveryFillsGapInColdRangeWithQuorum`.
