# A parallel restore took a damaged output for an empty one

**Found by.** The independent disk test, a model.

**How it showed.** One bit flipped in Pebble's MANIFEST of a completed task. The restore exited with 0, and two nodes lacked 14 of 100 accounts. The
streams of refusals had the same hole.

**Cause.** Pebble takes a damaged record for the end of the MANIFEST and opens the database without its newest sstables. A stream had no length.

**Fix.** An output ends with an index of the block count of every stream. Without it the task is computed again, and a page with a missing block is an
error.

**Test.** `TestOutputIsKeptOnlyIfCompleteAndOfThePlan`, `TestTruncatedStreamIsNotServed`.

**Cost.** None.

**Rejected, and what remains.** An end marker per stream would add a key for each empty stream, and their number is the square of the shard count.
