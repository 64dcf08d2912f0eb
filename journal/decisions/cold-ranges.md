# The size, spread and repair of cold ranges

## Problem

Ten years are 2 TB on each of 600 nodes. At 256 MiB that is 2 million ranges, or 10,000 replicas per node, and the hot ranges
split at the same size. A dead server must have three copies again within an hour: 600 MB/s after `replace_after`. Snapshots
were limited to 64 MiB/s per node, and a node had four copysets.

## Size

| Option | Decision |
|---|---|
| Unload idle replicas, and open them on demand | Elections, recovery and status would each need a second path. Not built. |
| Ranges of 2 GiB | Chosen: 200,000 ranges, and 1,000 replicas per node. |
| The same limit for accounts and requests | They hold two periods of up to 512 MiB, and purged rows count until they are compacted. Ranges never merge, so each overestimate would add one for good. They got 4 GiB. |

One restart of a node with empty ranges, on a busy machine:

| Replicas | Resident (MiB) | Until the store has joined (ms) | Idle CPU time in 5 s (ms) |
|---|---|---|---|
| 14 | 41 | 37 | 260 |
| 1,000 | 53 | 48 | 210 |
| 10,000 | 152 | 460 | 200 |

That omits Pebble's own cost for the sstables of 2 TB, which was not measured.

Larger ranges broke four assumptions:

- Finding the split key read the whole range. A range with 16 sstables now takes it from their bounds.
- A checksum had 30 s. The wait now follows the leader's own progress.
- A snapshot of a busy range can take longer than the leader keeps the entries after it, and is then needed again. A tail with an
  unhealthy voter splits at 256 MiB, and a snapshot that falls behind [is not paced](background-work.md).
- The size check chose the range with the most operations. An archive range has one per page, and beside a hot range was never checked.

## Rate

A node with an empty disk, three nodes, round trip 2 ms, no load. Rates are of stored bytes, and the rows on the wire are larger.

| Version | Machine | One evidence range of 570 MiB |
|---|---|---|
| No limit, four chunks in flight | Load average 166 | 38 MiB/s; the receiver was 40% busy |
| 16 chunks in flight | Load average 50 to 80 | 59 MiB/s |
| The same | Quiet, 32 vCPUs | 112 MiB/s, and 159 MiB/s together with an archive range |

The first two rows are not comparable, so the window's own gain is not known. Building sstables takes two thirds of the receiver's
time, which is why each large snapshot got a thread. Sending the sstables themselves would remove that, and was not built.

## Repair

`BenchmarkTenYearsOfData` at 100 MiB/s per node, with 120 nodes and eight deaths. Minutes include `replace_after`.

| Version | Median | Worst |
|---|---|---|
| One receiver per copyset (600 nodes, three deaths) | 77 | 110 |
| Two receivers for a large copyset | 67 | 83 |
| Also eight copysets for evidence | 65 | 85 |
| **Also four times the limit on a holder's moves, and the largest copyset first** | 56 | 74 |
| The same with four copysets | 63 | 91 |

The wrong guess was that more copysets alone would help. Copysets that balancing derives from each other share members, and a move
counted against every holder although only the leader sends, so they were repaired one after the other.

The largest copyset now sets the time, because only two nodes can send it. At 100 MiB/s the worst of four deaths among 600 nodes took
84 minutes, so a network of 1 Gbit/s misses the hour. Eight copysets raise the chance that two deaths stop some cold range from 3 to 4%.

## What remains

- A death and its replacement copy 8,400 replicas, of which 1,000 repair. Balancing spreads the receivers' excess by moving whole
  ranges between copysets, and the new node then reverses that. A wider tolerance would cost disk space instead.
- Nothing bounds the size of one copyset.
