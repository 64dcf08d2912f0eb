# A statement page outlasted its deadline

**Found by** the independent transaction test, a model, by reading.

**How it showed.** In a simulation, a page with a timeout of 50 ms ended after 500 ms.

**Cause.** The wait for the window of record reads ignored the deadline.

**Fix.** A timer ends it.

**Test.** `TestWaitForTheRecordWindowEndsAtTheDeadline`.

**Cost.** None.
