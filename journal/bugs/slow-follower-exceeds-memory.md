# A follower with slow reads exceeded its `memory_mib`

**Found by** the independent test of overload, a model.

**Symptom.** With reads of 30 ms and 24 account ranges, a node with `memory_mib` 512 reached 746 MiB, and was still growing.

**Cause.** Each range could hold a twelfth of the memory in unapplied entries. The limit for the whole store applied only while the write buffers were full, which slow reads prevent.

**Fix.** Each tick sums the unapplied entries of all ranges. Above a twelfth of the memory, a follower drops the further entries of every range that has more than a small share waiting, and the leader sends them again.
The first test never fell behind, because its entries were zeros, which compress.

**Cost.** Such a follower lags earlier, and counts as unhealthy meanwhile.

**Test.** `TestSlowFollowerBoundsTheUnappliedEntriesOfAllRanges`.
