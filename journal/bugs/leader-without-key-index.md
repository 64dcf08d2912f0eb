# Without the history, a leader that lacked its key index refused all new keys

- **Found by:** the independent reading of the known issues, and the independent test of range recovery, both models.
- **How it showed:** 20 s after a range recovery in a cluster that was restored from a snapshot, placement moved the leaders to the new replicas. 80 to 100% of the new keys then ended `NOT_ATTEMPTED`.
- **Cause:** only the leader's index was asked, and the cold ranges prove nothing without the history. An index was copied only from two peers, and the recovery leaves one.
- **Fix:** if the archive cannot prove a key new, the gateway asks the indexes of the range's other replicas. If the archive cannot supply an index, one peer suffices. Both also apply during an [archive repair](archive-repair-stopped-posting.md).
- **Rejected:** keeping the leadership on a replica with the index. That would conflict with drains, preferred racks and elections.
- **Cost:** such a key takes up to five more round trips until the leader has its copy. A copy from one peer has whatever that peer's index lacks, as that peer's answers did.
- **Test:** `TestLeaderWithoutKeyIndexUsesThatOfAFollower`, `TestKeyIndexIsCopiedFromItsOnlyReplicaWithoutTheHistory`.
