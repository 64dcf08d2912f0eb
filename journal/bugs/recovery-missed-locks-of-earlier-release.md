# A range recovery missed the locks on a node of an earlier release

**Found by** a model that reviewed [an earlier fix](recovery-applied-delayed-commit-in-part.md). A simulation then showed it.

**How it showed.** A request range and an evidence range were lost, and no source had the record of an attempt. A delayed commit reached one of its accounts after the replay. The command exited 0, and the balances did not add up.

**Cause.** A node of an earlier release answers the lock survey without the list of locks, and the replay took the absent list for an empty one.

**Fix.** The answer states that it has the list. Without that, the command scans one key of the range, which on every release waits for all its locks. If the scan times out,
the command refuses, and asks for the upgrade of the remaining nodes. The plan checks this before the exclusion, and the replay again, because a leader can change.

**Cost.** Such a recovery needs the upgrade whenever a complete account range has a lock, also one of an attempt whose record exists. The refusal takes 5 s.

**Tests.** `TestRecoveryWaitsForTheUpgradeOfANodeWithUnlistedLocks`, `TestRecoveryBesideAnEarlierReleaseWithoutLocksIsNotRefused`. Their nodes answer as b2df62df does.
