# Checking that a request key is new

## Problem

Every transfer asks whether its key was ever used. With all request rows in one table, the check went from 6 to 62 µs
once the Bloom filters exceeded the block cache, inside the apply path, and ten years needed 34 GB of filters per node.
Archiving bounds the hot table, but then each new key waits for a cold range. The goal was at most one small read, on the
hot node, with 8 GiB of memory for 1.1 trillion keys in 8 copysets, and no further round trip.

## Where the index lives

| Option | Why not, or why |
|---|---|
| A column of the hot range, filled by its purge | Atomic and trivially correct. But a snapshot would carry 100 GB per range, and replacing a node must not wait for that. |
| A replicated table beside the hot range | About 7,000 more ranges at ten years, which placement must keep on the copyset of their hot range through its splits. Merges would be Raft entries, and a purge would wait for them. |
| **Derived data of each node** | Chosen. The archiver, placement, snapshots and backups do not know of it. It needs its own copy protocol, of about 200 lines. |

What made the last one simple is that a frozen period never changes, so "this file has all keys of this span and these periods"
is true on any node at any later time. There is no manifest and no recovery logic: startup keeps whatever chains of valid files it finds.

A rebuild from the cold ranges alone would have been less code. It reads about 40 times the bytes, and a follower that missed one
period would need all of it, because cold rows do not record their period.

## Data structure

3 million prefixes of 50 bits at the density of ten years, in blocks of 4 KiB. The index is that of one node's 137 billion keys.

| Format | Bits per key | Block index in memory |
|---|---|---|
| Pebble sstable, row blocks: Snappy; Zstandard | 52; 31 | 13 GB |
| Pebble sstable, columnar blocks, with any compression | 37 | 2.0 GB |
| Elias-Fano blocks over fixed spans of prefixes (an earlier prototype) | 13 | None |
| **Full Elias-Fano blocks with a 32-bit fence each** | **12.1** | 0.2 GB |

Pebble would take three times the disk, and with it three times the bytes per merge, and its leveled lookups need a filter or a read per level.
Fixed spans need no fences, but a client that searches for digests in one span can overflow its block, which then matches everything forever.
A key that shares its fence with a block counts as a match, which adds at most 0.003% and saves a second read.

Not built: a binary fuse filter in memory for the recent runs, with their prefixes on disk. It would take 9 instead of about 20 bits per
recent key, and so halve the merges, for 2% of lookups with a second read and a second format.

## Writes and CPU

One read means one run on disk, so all keys are rewritten each time the recent ones fill the memory. That is linear in age:
29 bytes per key and replica after one year and 166 after ten, which is 0.09 and 0.50 KB per transfer.
The first merge loop allocated its pages, and took 8.5 µs per new key at ten years. Reusing the buffers and packing whole words gave 3.3 µs.
Both are single runs at a load average near 90 on 32 vCPUs.

Prefetching the blocks of all resident runs before searching any gained nothing measurable (2.1 to 2.8 µs per key in both), and was removed.

## Getting the answer to the gateway

A separate read beside the prewrite would cost the gateway an operation per transfer, and a response frame. Instead the leader removes
the purged count from the prewrite's result, which the gateway already takes to mean that nothing can be archived. A lookup must keep the count,
because a cancellation carries it: without it, every cancellation would be rejected forever.

Simulated `mixed` at 25,000/s on 75 nodes, one second each, after a purge. The simulation has no disk latency.

| | p50, p99 (ms) | Gateway frames per transfer |
|---|---|---|
| Nothing archived | 20.0, 28.4 | 6.07 |
| No index: each key asks a cold range | 22.8, 37.9 | 6.61 |
| Index in memory | 20.4, 31.7 | 5.97 |
| Index on disk, read while the prewrite replicates | 20.2, 32.0 | 6.10 |

The first version read the block after the round. Its response then left in a frame of its own: 8.47 against 7.75 frames, on an earlier commit.

## The hot table

The hot check is one probe of an in-memory filter per period, and a period is at most 512 MiB, so it does not grow with age.
In a profile of three nodes at 25,000/s during a pass, it took 2 to 3% of their CPU time, nearly all in seeks that no filter had prevented, and background scans
(filter builds and the frozen period) 5 to 8%. A purged column's filter was dropped as unused at the next flush, and then built again at every doubling of the
new period. It is now kept. Afterwards those scans took under 1%, but in a window without a freeze, so the gain is not isolated.

Three real nodes with one request range, `uniform` at 25,000/s for 32 s, one run each at a load average of 40 to 60 on 32 vCPUs:

| | p50, p99 (ms) | Leader's CPU time per key: hot table; index |
|---|---|---|
| Default settings: the index, of 5.6 MB, is in memory | 7.9, 21.6 | 1.1 µs; 1.0 µs |
| A build whose index has 1 MiB of memory, and reads from the page cache | 9.4, 25.9 | 1.6 µs; 3.9 µs |

No new key went to a cold range in either. A false positive of the hot filter, or a new leader that has yet to build it, still seeks in Pebble within the apply round.

## Failures found

- A rebuild from the cold ranges never finished for one range in 100 seeds. It scanned up to a digest padded with zeros, but the range ended at a
  shorter key, so the scan touched the neighbor, which had fewer periods. The simulation now requires every index to be complete at its end.
- "A frozen period never changes" is false once an operator accepts the loss of the entry that froze it. The first fix let the replica that gave up
  its entries discard the partitions ahead of it. That missed every node that is not told: one whose replica was being rebuilt or had moved away, one whose floor a later
  term had passed, and one that crashed before the deletion. Such a node, and each peer that copied from it, would report a paid key as new.
  Dropping the index at each snapshot would cover most of these, for a copy of 210 GB each time. Instead a period now has an ID that is never used again, the range
  replicates its last 64, and each lookup, extension and copy checks the run's ID against them. No notification is needed, and the hook is gone.
