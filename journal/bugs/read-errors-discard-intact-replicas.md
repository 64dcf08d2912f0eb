# Read errors discard intact replicas and stores

- **Found by:** the independent replication and disks tests, both models.
- **How it showed:** four failed reads on each node deleted all three replicas of a range, with their logs. Four seconds of `EIO` on two nodes retired both stores. No byte had changed.
- **Cause:** the repair began by deleting. It assumed that a failed read is permanent, and that another replica exists. It also replaced an intact log by a floor, so two damaged replicas beside a lagging third lost acknowledged entries.
- **Fix:** a damaged replica keeps its rows until a whole snapshot has arrived, and keeps its log beyond that. It restarts from its own rows if the errors end. `EIO` never retires a store by itself: the node retries at startup, and retires only with placement's confirmation. A running store with damaged metadata waits until its ranges have a quorum without it. A failed read also drops the cached iterators, which repeated its error for other ranges.
- **Test:** `TestReadErrorsOnAllNodesDiscardNothing`, `TestTwoDamagedReplicasAreRebuiltFromLaggingVoter`, `TestCrashAtAnyMomentOfRebuildLosesNoEntry`, `TestUnreadableStoreIsRetiredOnlyIfItsRangesCanDoWithoutIt`.
- **Cost:** replicas that share a damaged block wait for each other's snapshots. If one of them has no source, the others stay missing on that node. A store with an unreadable sector in its metadata rejoins after 30 s instead of at once.

## Rejected options and wrong guesses

- **Ask a peer for its position before deleting.** A peer that answers can have damage that it has not found yet. Only a snapshot that has been read to its end proves a complete copy.
- **Keep the damaged replica silent.** Restarted peers wait for its position, and offer no snapshot meanwhile. It answers position queries.
- **Give up the log only to a voter that has all of it.** A simulation seed deadlocked: two restarted followers waited for the damaged leader's uncommitted last entry, and it refused
  their snapshots, which ended before its log. A quorum of intact logs now suffices: `TestDamagedLeaderWithUncommittedEntryIsRebuilt`.
