# A failed read of the feed's end stopped the gateway

**Found by** the independent history test, a model.

**How it showed.** `GET /v1/feed?from_end=true` with a deadline that ended during the call, or during an outage of an evidence range, panicked with `index out of range [-1]`. The Go client retried on the other gateways, so one `kalden feed --from-end` stopped all three.

**Cause.** `ReadEndCursor` computed the root of the page's tree before it looked at the error, and `readTree` returned a tree with a size but no subtrees beside its error.

**Fix.** Both return zero values with an error. A search for other returns and callbacks that compute on a value beside an unchecked error found about 70; the rest only copy fields or accept a zero value. A task's runtime error now keeps its own stack, which `iter.Pull` had replaced by the loop's.

**Test.** `TestEndCursorFailsCleanlyAtEveryDeadline` moves the deadline through the call in steps of 50 µs.

**Cost.** None.
