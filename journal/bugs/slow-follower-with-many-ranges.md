# A slow follower with many ranges still exceeded its `memory_mib`

- **Found by:** the independent test of power cuts and voters, a model, after [the first fix](slow-follower-exceeds-memory.md).
- **How it showed:** with reads of 30 ms and 256 ranges, a node with `memory_mib` 512 reached 606 to 660 MiB.
- **Cause:** the bounds counted the bytes of entries, but the entries kept more alive. A heap profile of 549 MiB showed two kinds:

  | MiB | Use |
  |---|---|
  | 169 | Frames. An entry of over 1 KiB was a slice of its frame of about 300 KiB, most of whose other entries the follower had dropped. |
  | 109 | Chunks of small entries. Each one after a large entry began with up to 8 KiB, and the next large entry ended it. |

  The test's guess, that each range exceeds its share by whole messages, was not the cause. Two bounds were still per range, however: that share, and 2 MiB of the leader's outcomes.
- **Fix:** a follower copies the large entries that it accepts. A chunk after a large entry starts at the size of its first entry.
  A store holds 16 MiB of outcomes, and beyond twice the limit of unapplied entries, a range accepts none until it has applied its committed ones.
- **Result:** peaks of 434 and 467 MiB in two runs, on four shared vCPUs with 132,000 and 151,000 transfers. The run before the fix had passed 512 MiB after 78,000.
- **Cost:** one allocation and copy for each large entry on a follower.
- **Test:** `TestRetainedEntriesKeepNoFrameInMemory`, `TestSmallEntriesBetweenLargeOnesReserveNoSpareMemory`, `TestFollowerBoundsTheOutcomesOfAllRanges`, `TestSharesOfManyRangesDoNotRaiseTheBoundOfUnappliedEntries`.
