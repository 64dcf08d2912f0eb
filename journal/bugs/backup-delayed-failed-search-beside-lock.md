# The backup did not repeat a failed search beside a duplicate lock

**Found by** the independent tests that record calls and that read the recovery's decisions, both models, by reading.

**How it showed.** Both accounts of an undecided attempt had its entry and a duplicate lock. The search found the commit, as it should. After a timeout, however, the next search waited until the attempt's age had doubled.
A restore in that time asked to accept the loss of a transfer that the accounts had.

**Cause.** The search was recorded before it ran.

**Fix.** Only a search that has succeeded is recorded.

**Cost.** A search that always times out takes its second in each round.

**Test.** `TestUndecidedAttemptIsDecidedByEntryBehindDuplicateLock`, which now has the lock on both accounts.
