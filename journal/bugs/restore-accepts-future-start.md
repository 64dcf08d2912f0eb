# A restore accepted a start time nine minutes ahead

**Found by.** The independent backup test, a model.

**How it showed.** New records were dated 536 s ahead, and a hold of 300 s expired after 7 s.

**Cause.** The tolerance of 10 minutes was chosen to catch a wrong time zone, not to keep dates within 10 s.

**Fix.** The tolerance is 5 s above the computed start.

**Test.** `TestRestoredClusterStartsAfterTheOldOnesTimestamps`.

**Cost.** A machine whose clock is behind must be corrected first: it cannot confirm a true time either.
