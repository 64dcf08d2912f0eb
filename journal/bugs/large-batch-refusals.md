# One large batch refused every other identity's transfers

**Found by** the independent client test, a model.

**How it showed.** During a valid batch of 320,000 postings, every single transfer of another identity got 429.

**Cause.** A job is admitted whole. Above 131,072 postings the free part of the queue became negative, so every flow exceeded its share, even an empty one.

**Fix.** A flow takes at most its own share from the others, and several such flows still leave each other one 1,536 postings. Refusing the batch would have made a documented size unusable. The memory budget bounds it.

**Test.** `TestOversizedBatchesRefuseNoOtherIdentity`.

**Cost.** None.
