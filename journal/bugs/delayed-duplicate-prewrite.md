# A delayed copy of a prewrite blocked an account's reads for 2 s

**Found by** the review of the journal for known bugs, a model.

**How it showed.** A prewrite that was retransmitted, and whose first copy arrived after the commit, locked the account again. Reads waited until the lock was 2 s old.

**Cause.** The owner is alive and has finished, so nobody resolved the lock before the age limit. The resolver's only check rolls an undecided attempt back, which forbids using it on young locks.

**Fix.** The resolver reads the primary of a lock that is 250 ms old and blocks a read, once, and resolves the lock only if the request is final. The read has its own flag: sharing the retry time of the check would have delayed the check for a dead owner by 1 s.

**Tests.** `TestDelayedPrewriteDoesNotBlockReads`, `TestPrimaryOfABlockingLockIsReadOnceAndDelaysNoCheck`.

**Cost.** At most one read for each lock that blocks a read for that long. If the attempt was rolled back and its request never became final, the lock still lasts 2 s.
