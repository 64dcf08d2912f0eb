# The test of the overview waited for a lock by chance

**Found by** a CI run on a clean clone.

**Symptom.** `TestAPI/console_calls` waited 30 s for an overview with two hot accounts and a lock.

**Cause.** The test was wrong. A node reports the locks that it had at one tick of its resolver, 25 ms after the first lock, and a batch of 500 transfers usually ends sooner. Logging each condition showed the hot accounts in 743 of 751 overviews, and a lock in 18, all from one second.

**Fix.** The test now also keeps a lock: an import call without a predecessor holds its locks for a second. The assertion and its timeout are unchanged.

**Test.** `TestAPI/console_calls`.
