# A partial status counted ranges twice

**Found by** the independent test of the operator's tools, a model.

**Symptom.** `kalden status` printed "17 ranges: 3 unavailable, 20 under-replicated".

**Cause.** It added the ranges whose leaders had not answered to the cached ranges with a silent node, which can be the same ones.

**Fix.** It adds only the two disjoint classes of cached ranges, and takes the other count as a lower bound.

**Test.** `TestPartialStatusCountsEachRangeOnce`.

**Cost.** None.
