# A leader passed a lost request row on, and the key paid twice

- **Found by:** the independent reading of the known issues, a model. It is the remainder of [the counts of evidence](evidence-row-counts.md).
- **How it showed:** on real processes, a follower was down while a transfer committed. That request row was then removed from the leader's files, with valid checksums.
  The follower returned while the third voter was down, and installed the leader's snapshot. Once it led the range, a retry of the key posted a second transfer.
- **Cause:** only evidence had counts with which the sender of an unconfirmed snapshot could check itself.
- **Fix:** count what is written instead of what is visible. Accounts, requests and the archive are stored only in immutable runs and in snapshots, so each section of those has a fixed number of rows, hidden ones and tombstones included.
  That needs no lookup, and no bucket that divides at a split. The sender counts the sections of its span again, and sends nothing if one is short.
  A merge would hide a loss behind its own counts, so it compares its inputs and marks the loss in its output. A run whose sstables are all gone stays listed.
  The counts lie behind the list of runs, where earlier releases do not read, so no format changes.
- **Test:** `TestOnlyCurrentReplicaSendsASnapshotOnlyWithAllItsAccountsAndRequests`, `TestSectionsFindALostRowAlsoAfterMergesAndNoOther`, `TestExcisionBesideARangeIsNoLossOfItsRows`,
  `TestRunThatHasLostAllItsTablesStaysListedUntilItsRangesAreReplaced`. `TestEngineMatchesModel` requires that no intact range is refused.

## Cost

`BenchmarkTransfer` of the storage package, 1.8 million transfers, three alternating runs on four vCPUs of a shared machine:

| | CPU time per transfer, in ns |
|---|---|
| Before | 2,462; 2,519; 2,642 |
| After | 2,450; 2,568; 2,648 |

A merge reads its inputs twice, and so does an unconfirmed snapshot. That benchmark has few merges, and neither was measured by itself.
A snapshot with such rows writes one more sstable, as does the first flush that clears it. A section takes about 100 bytes of metadata, so a cold node with 1.9 TB has about 12 MB of them, by calculation.

## Rejected options

| Option | Why not |
|---|---|
| Refuse every unconfirmed snapshot | With three voters, one dead node and one that has restarted late are within the faults that need no operator. The range has a connected majority, and would wait for a server that never returns. |
| Counts per bucket of the hash space | A cleared range shares its edge buckets with its neighbors, which would need a scan in the flush, and a merge would race with the masks. |
| Check only sections without a mask | After a few moves, most sections of a small store have one. An excision instead drops the few sections that it cuts. |
| Treat a short section as damage, and rebuild the replica | A mistake in the counts would then stop all replicas at once. A refusal costs at most a wait. |

## What remains

- Rows without a count, which [Storage](../../docs/internals/storage.md#row-counts) lists. `TestKnownBugOnlyCurrentReplicaSpreadsItsLostRow` drops one from the write buffer, which equals a deletion by the state machine.
  No sender can tell that from an intact replica, so only the first rejected option would stop it.
- The leader that has lost the row still answers without it, until an audit or a confirmed snapshot compares the replicas.
- If b2df62df runs on the directory again and clears a snapshot's rows, their counts stay until the next clearing. An unconfirmed snapshot of that range waits meanwhile.
