# A gateway dropped its newest records with over 128 tails

**Found by** the independent recovery test, a model.

**How it showed.** A recovery lost about 390 of 2,000 acknowledged transfers with 160 tails.

**Cause.** 128 chunks served up to 256 tails, so a tail without a chunk took another's only one.

**Fix.** The same memory has 1,024 chunks, and each eviction is reported to the recovery.

**Test.** `TestRecentRecordsOfAllTailsFitTogether`.

**Cost.** None.
