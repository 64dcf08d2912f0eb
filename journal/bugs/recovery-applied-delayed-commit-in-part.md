# A delayed commit applied half of a transfer that a recovery had rolled back

**Found by** the independent test that records calls, a model, by reading. A simulation then showed it.

**How it showed.** Only the lost request range had a commit, so the recovery rolled the attempt back. The commit of one secondary lock, from a crashed gateway or a paused resolver, arrived afterwards.
One account then had its entry and the other had none, or the log had a record without entries. The command exited 0.

**Cause.** The recovery left the locks to the resolvers, which start only after the release. That can wait for a second replica for any time.

**Fix.** The release first looks for such a commit, and asks for a repetition, which then keeps the transfer. Otherwise it removes the attempt's locks itself, and looks again.

| Rejected | Reason |
|---|---|
| Remove the locks in the replay | A command that is interrupted there would never list the attempts. |
| Raise the epoch of the complete ranges | A resolver that resumes sends its commit with a new route. |

**Remains.** A commit that arrives between the two checks, which are milliseconds apart, is detected but not undone: the command asks for a restore, as does
[each repetition](repeated-recovery-kept-part-of-a-transfer.md) (`TestKnownBugCommitDuringItsRollbackAppliesAPartOfATransfer`). No lock can be closed to commits without being removed.

A delayed copy of a prewrite can also create a removed lock again, which a delayed commit then applies (`TestKnownBugDelayedPrewriteAndCommitApplyAPartOfATransfer`).
An account range has no bound below which it rejects prewrites. Such a bound is replicated state, so it needs a new cluster version.

**The first fix was incomplete.** If no source had the attempt's record, its accounts were unknown, and the next independent test created money that way on real processes. The replay now lists the locks of all account ranges,
rolls back those of such attempts once the decisions are stored, and checks the log again, which costs one more scan. [A node of an earlier release](recovery-missed-locks-of-earlier-release.md) lists no locks.

**Cost.** About ten reads and writes per rolled-back attempt.

**Tests.** `TestDelayedCommitOfSecondaryAppliesNoPartOfATransfer`, `TestDelayedCommitWithoutRecordAppliesNoPartOfATransfer`.
