# The choice of a split key read the disk on the event loop

**Found by** `TestLoopNeverWaitsForFile`, once its earlier load of 5,000 accounts and 500 transfers/s was put back.

**Symptom.** The loop waited for an sstable. A slow or hung read there stops every range of the node.

**Cause.** A key within an account's history is aligned to the newest entry, which may be on disk. The lighter load rarely had such a key outside the block cache.

**Fix.** Alignments run in the job of the replica's next round, and the admin request is answered after it.

**Test.** `TestLoopNeverWaitsForFile`. The state machine of the `multiraft` tests also panics if a key is aligned outside a job.
