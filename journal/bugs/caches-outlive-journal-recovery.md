# Gateways kept state that a recovery of the journal had set back

**Found by** the independent tests of lost ranges and the independent review, both models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The search index never advanced, and searches failed until all gateways had restarted. | The survivor had no head of the index, so the recovery raised no version. The gateway kept its head, whose version was higher, and each write conflicted. | A read below the version that was cached at its start replaces the cache (`IsOvertakenRead`). | `TestSearchIndexContinuesFromSurvivorWithoutItsHead` |
| A repeated `restore-history` reported success and stored nothing. | The gateway cached "all history is attached" forever. | The cache is removed. | `TestProgressOfHistoryIsSetBackWithTheJournal` |
| Statement proofs stayed unavailable until midnight. | A gateway looked for a missing first state root only at its start. | The recovery requests a root whenever the log has had one, which also replaces a later root that the survivor has missed. | `TestStateRootIsComputedAgainAfterSurvivorHasMissedIt` |

The other caches were read for the same mistake. Bundles and state secrets depend only on released records, which a recovery keeps. The attachment is a source of the recovery, and must stay.

**Rejected.** Dropping all caches when the log's version jumps. The heads can be in different ranges, of which a recovery may set back only one.

**Cost.** In a cluster that was restored from a snapshot, each search and each poll of the indexer reads one more journal head. A recovery of the journal is followed by one state root.
