# A leader passed lost evidence on to a follower that never had it

- **Found by:** the independent reading of the known issues, a model. It is the remainder of [an earlier fix](unconfirmed-snapshot-took-rows.md), which protects only the rows that the receiver has.
- **How it showed:** a follower was down while a transfer committed. The leader lost that evidence row without an error, and sent the follower a snapshot while the third voter was down. The follower then answered 404 for an acknowledged transfer, and the intact replica was the minority.
- **Cause:** nothing on the only current replica told how many rows it should have.
- **Fix:** each store counts its evidence rows per tail and 69 s of timestamps, in the same ingestion as the rows. The sender of an unconfirmed snapshot compares its rows with those counts, and sends nothing if one is missing.
  The counts lie behind the list of runs, where earlier releases do not read. They are lower bounds, so rows of such a release, or a failed read, cause no refusal, and no format changes.
- **Test:** `TestOnlyCurrentReplicaSendsASnapshotOnlyWithAllItsEvidence`, `TestEvidenceCountsFindEachLostRowAndNoOther`.

The earlier objections were blind writes, splits and the replicated state. Counting in the flush, by key instead of by range, avoids all three: evidence is appended, so one seek shows that a flush's rows are new.

## Cost

`BenchmarkTransfer` of the storage package, 900,000 transfers, three alternating runs on four shared vCPUs:

| | CPU time per transfer, in ns |
|---|---|
| Before | 3,441; 3,478; 3,716 |
| With the counts of evidence | 3,629; 3,492; 3,807 |
| Prototype: also one lookup for each flushed row of the other tables | 12,389; 12,832; 12,843 |

A flush with evidence writes and syncs one more sstable. An unconfirmed snapshot reads its keys twice. The counts are metadata, so damage to their blocks affects the whole store.

## What remains

- **Account, request and archived rows** now have [counts of another kind](run-row-counts.md). Their keys arrive in random order, so each needs a lookup in all runs. In the prototype that alone cut the store's throughput to 30%, with at most six runs.
  Their counts would also need buckets that divide as a range grows, which were not built. The audit finds such a loss, and the evidence still has every fact of those rows.
- **Evidence that a store has held since an earlier release,** changed values, and the heads and derived rows of the journal. Its items have keys of the same form, so they now have the same counts, per 4,096 items
  (`TestOnlyCurrentReplicaSendsASnapshotOnlyWithAllItsJournalItems`). A row that is lost before its flush equals a deletion, so the fault model lists that case.
- A sole voter sends whatever it has, because no better copy can return.

**A mistake on the way:** the first version read the counts of a span before it deleted them. A read error would then have retired a store while it replaced one damaged range. A range deletion needs no read.
