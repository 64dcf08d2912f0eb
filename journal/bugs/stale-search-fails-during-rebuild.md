# A search with `allow_stale` failed at the start of a rebuild

**Found by** the independent record checker, a model.

**How it showed.** Until the first batch of a rebuild, such calls got 503, although the manual says that they are answered.

**Cause.** A new generation has the timestamp 0, and the calls required 1.

**Fix.** They get the empty ledger of timestamp 1, without a read of the ranges, which may still have the previous generation.
The first version then answered `NOT_FOUND` for the holds of an existing account, which the simulation caught. The same could happen with any stale snapshot, so such a call now gets an empty list.

**Test.** `TestStaleSearchIsAnsweredBeforeTheFirstBatchOfARebuild`.

**Cost.** None.
