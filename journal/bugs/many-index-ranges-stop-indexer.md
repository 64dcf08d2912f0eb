# The indexer stopped behind many ranges, or a waiting archive

**Found by** the independent review and the independent test of voters, a model.

**How it showed.** With 1,024 ranges of the index and a round trip of 10 ms, no step ended within its 10 s. Searches also stopped while the first range of the archive had no majority.

**Cause.** Each step asked the ranges one at a time, and started again after a timeout. Each new indexer also repeated the split between the index and the archive, which needs the archive.

**Fix.** From the fifth range on, the directory names up to 256 that are asked concurrently. The ranges themselves still define the list. The splits are omitted if the first range shows that they are done.

**Failed.** A step that timed out quartered the next batch. That did not help in a simulated link of 200 KB/s, on which the first large response already makes the nodes count as down, so it was not kept.

**Test.** `TestRangesOfTheIndexAreListedConcurrently` and `TestIndexerNeedsNoMajorityOfTheArchive`.

**Cost.** None measured.
