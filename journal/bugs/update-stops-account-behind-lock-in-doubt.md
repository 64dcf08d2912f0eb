# Updates stopped an account that had a lock in doubt

**Found by** the independent review of the spilled accounts, a model.

**How it showed.** At 12 updates a second, about 300 transfers of the merchant committed in 15 s, instead of 21,670.

**Cause.** Each update left a barrier for 500 ms, although the locks could not drain.

**Fix.** Before each attempt, an update waits while the oldest lock of the account has been checked by the resolver, or the account is spilled.

**Test.** `TestUpdatesBehindALockInDoubtDelayNoTransfer`.

**Cost.** Each waiting update repeats a read every few milliseconds. Barriers still delay transfers for the first 2 s of the lock.
