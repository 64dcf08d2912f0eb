# An operator's command failed the reads of a final range

**Found by** the independent test of replication and placement, a model. After `kalden range show` or `kalden audit`, the next lookup in a final range without a leader failed at once, although two replicas could answer it.

**Cause.** The router reported a range as unavailable after any operation had been unanswered for 1 s, also one that needs a leader. During a search for a leader it also
sent only the first queued operation, so a read could wait behind a write, and a background read behind an administrative request.

**Fix.** For a final range only reads measure availability, and each attempt of a search sends one operation of each kind.

**Cost.** A write to a final range without a leader waits for its deadline, instead of failing at once.

**Test.** `TestFinalRangeAnswersReadsBesideOperationsThatNeedALeader`.
