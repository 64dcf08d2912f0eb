# Packed runs: cheaper flushes, passes and old pages

## Problem

Four rows per transfer became 24 sstable rows. Flushes, merges, passes and the key index took 17 of a node's 63 µs per transfer here, and 34 of 109 on a slower machine.
The profile was flat: Pebble's writer and Snappy, the heap of each scan, and the same row decoded five times. A page of a customer's last 25 entries read a block of
every run that had the account, however old. The goals were 1.2 KB of disk writes per transfer, and 8 reads per such page.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How does a period move? | Link or ship its sstables. A period is 5 to 60 runs with profiles and rollback marks, so an old page would need a merge at once, which is the write that linking saves. Replicas flush at different indexes, so their files cannot be compared. | The pass is that merge. The archiver packs its result once, and cold replicas write those bytes. |
| When is the digest computed? | As rows are written. It would confirm what a replica once had, not what its disk [still has](../bugs/lost-rows-spread-through-archive.md), and a split cannot divide it. | In one scan per replica, which also yields the newest entries |
| Where do pages live? | Files of our own, with their own scrubbing and repair | One Pebble value each |
| What is a page's key? | Its last row. An excision or a compaction then leaves an sstable whose bounds omit rows, which the garbage collection could delete. | Its last row, escaped, and then its first |
| How does a scan stop early? | By gaps in sequence numbers, which cannot prove that the first entry is the newest | By the timestamp bounds of each run. They need no assumption about the order of runs. |
| What merges together? | One fan-in of 16 flushes for the whole archive | 10 overlapping runs for accounts, which statements read, and 32 for requests, which the key index covers |

## Gains

`peak` at 50,000/s for 100 s with 200,000 accounts, on five vCPUs of a busy EPYC machine. Cells are µs per transfer on three replicas, from one `perf` profile each.
Two profiles of the old code gave 17.2 and 16.7 in total.

| Work | Before | Pages in runs | Also pages through the pass | Also a tree of losers, and evidence in groups |
|---|---|---|---|---|
| Flushes, with sorting and evidence | 6.8 | 6.1 | 4.1 | 3.2 |
| Merges and compactions | 1.3 | 0.9 | 0.1 | 0.1 |
| Reading pages, digests and newest entries | 4.3 | 3.8 | 1.9 | 1.7 |
| Archiver and cold apply | 1.2 | 1.3 | 1.2 | 1.3 |
| Key index and key filters | 1.3 | 1.0 | 1.0 | 0.7 |
| Buffers, lookups and scrubbing | 1.8 | 1.9 | 1.7 | 1.5 |
| **Total** | **16.7** | **14.9** | **10.0** | **8.6** |

The last two runs ended before their first merge, which now comes after ten periods. It will add about 0.7 µs. About 1 µs of the last column's gain belongs to the evidence groups, which are a separate change.
By itself the tree of losers took a scan of 12 runs from 80-100 to 73-77 ns per request row, and from 84-93 to 78-87 per entry (`BenchmarkPeriod`).

On a quiet machine of 32 vCPUs at 170,000/s, in three alternating runs of 40 s, the first two steps took the nodes from 77, 78 and 83 µs to 69, 70 and 72. The p99 went from 38, 39 and 97 ms to 35, 36 and 38.

`BenchmarkOldPage` counts every file read of such a page, the hot range's included, with ten times as much data as memory:

| Periods per week | Reads before: mean; at the worst age | Reads now | Bytes written per entry: before; now |
|---|---|---|---|
| 7 | 16.0; 23.8 | 5.8; 8.4 | 208; 208 |
| 21 | 20.0; 28.6 | 6.4; 9.2 | 254; 233 |
| 84 | 19.3; 32.7 | 6.7; 11.0 | 338; 316 |

## The goal of 1.2 KB was missed

Packing saves only the 8-byte trailers: a request row is 38 random bytes, and Snappy had already removed most of the rest. In the runs above the flushes of entries, account rows and requests,
hot and cold, fell from 602 to 530 bytes before entries had details. [Storage](../../docs/internals/storage.md#disk-writes) has the present parts. An entry and a request row are still written three times besides their transfer's log entries:

- **The hot flush** could be skipped only by keeping two periods in memory and in the log, over 2 GB at 400,000/s, because a purge waits 10 s.
- **The cold range's log** could be bypassed by staging pages on each replica and then committing only their digest. A replica that missed the staging would need a snapshot of its
  whole range, and staged rows would have to be hidden from checksums and collected when abandoned. That saves about 0.22 KB, and was not built.
- **The cold flush** is the archive itself.

## What did not help, and wrong guesses

- **Pages alone gained only 1.8 µs.** We expected Pebble's writer to be most of a flush. Sorting, cache misses, compression and the kernel remained, and the larger gain came from doing each step once.
- **Cold replicas still decode each page once,** to reject a malformed row before it is stored and to hash its keys for the filter. That costs as much as inserting the rows did.
- **Archive pages of 8 KiB** halved the index, but `app` spent about 26 µs per statement page on reading and decoding them. They now have 4 KiB, and a seek skips rows without copying them. The two changes were not measured apart.
- **`O_DIRECT` for the log** saved a tenth of an append's CPU time and none of its latency, as [before](raft-log.md).
- **Cold snapshots as runs** would have resident indexes, but a rebuilt node would merge them three times. They stay in the base, which has timestamp bounds per snapshot instead.
  The first version applied those bounds to locks too, which flushes add to the base. The model test found the missing rows.
- **A miss of the account cache** still takes about 10 µs, a third of it in Bloom filters. Until a starting node has loaded its filters it takes 200 µs instead of 50, because Pebble cannot test the filter of a packed run.
