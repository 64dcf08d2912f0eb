# A hung read outside a round stops sealing, audits and repairs

- **Found by:** the independent replication and disks tests, both models.
- **How it showed:** the reads of one sstable hung on one node. Statement pages filled the slots that the sealer's scans need, the scrubber blocked the audit's checksums, and a snapshot never ended. The node counted as healthy.
- **Cause:** only rounds, flushes and log writes had a deadline.
- **Fix:** the file system of the rows and the key index counts its pending operations. One read of 3 s, or one write or sync of 120 s, makes the store silent until it returns. If a range needs the store for its quorum, the node only becomes degraded and hands over its leaders. A hung read of the key index, which the independent core test found, also held the answers to transfers; after 250 ms they now leave without it.
- **Test:** `TestStoreWithHungReadIsSilentUnlessItsRangesNeedIt`, `TestHungRefinementOnlyDelaysItsAnswer`.
- **Cost:** two atomic additions per file operation.

## Rejected options and wrong guesses

- **A deadline per job.** Scans and checksums have no natural bound, a busy processor would trigger it, and each new kind of job would need its own.
- **Do nothing while a range needs the store.** It then stayed the leader, and its hung snapshot blocked the very rebuild that it waited for.
- **Decide once.** The first fix stayed silent when a second node died later, which stopped the ledger. The independent review of the fix, a model, found that. A silent store now
  returns after 3 s without the heartbeats of a quorum: `TestSilentStoreReturnsWhenItsRangesLoseTheirQuorum`.
- **Watch only opens, reads, writes and syncs of files.** A hung `stat`, removal, rename or sync of a directory blocks the same queues. All operations are now counted: `TestHungOperationOnDirectorySilencesStore`.
