# A search of holds never ended on a busy account

**Found by** the independent test of connectors, a model.

**How it showed.** After the 30 pages of its snapshot, the search returned empty pages with a token for as long as new holds arrived.

**Cause.** It paged through the holds after the snapshot, and dropped them.

**Fix.** Holds are listed by ID, which is a start timestamp, so the first one above the snapshot ends the search.

**Test.** `TestSearchOfHoldsEndsAtTheFirstHoldAfterItsSnapshot`.

**Cost.** None.
