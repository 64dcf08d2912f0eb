# A ledger of 180 million accounts, beyond memory

## Problem

All figures came from a young ledger with a million cached accounts. The targets for the bank's size were: open 180 million accounts at
200,000/s, hold five times more data than memory, and serve 25,000 transfers/s for 30 minutes with a p99 within 1.25 times that of a young
ledger, through archiving and a rebuild. [deployment.md](../docs/deployment.md#180-million-accounts) has the machines and the result.

## Opening

| Version | Accounts opened and funded per second | Conditions |
|---|---|---|
| Batches of 1,000 openings, one per CPU in flight, each followed by its fundings | 37,000 | Nine nodes of 4 vCPUs, a million accounts |
| Batches of 125, 256 in flight | 190,000 | 15 nodes of 8 vCPUs, a million accounts |
| The same | 226,000 at first, 200,000 after 30 million | The full run |
| Also fund a chunk while the next ones open | 220,000 at 50 million, against 209,000 just before | The full run |

The first two rows differ in their machines too. The slow calls of the first waited in the gateways' admission: a batch of over 128
openings is bulk work, and the Go client sends fundings on its stream, as online work. So the generator's openings yielded to its own
fundings, at a window of 256 calls. The gateway did what it should, and the generator changed.

The generator also kept 25 bytes per account, and read every balance before and after a run: 15 minutes each at this size. It now computes
IDs, tracks a sample of the balances, and finds the end of an earlier opening by binary searches. The audit checks the other balances.

## What the rehearsals broke

| Symptom | Cause | Change |
|---|---|---|
| At `memory_mib` 256, two replicas of the tail were killed at their memory limit, and the third kept 176 MB of locks with none held | Recycled locks kept the 5 KB buffers of fundings, and their stale links kept freed blocks reachable | A free block drops both. The two causes were not measured apart. |
| The archiver copied 7,000 to 25,000 rows/s per leader, of 133,000 written | One page at a time per node, with three round trips through saturated queues | Eight ranges at once: 170,000 to 230,000 rows/s. The purged bound stayed under a minute old. |
| After 100 s the hot set ended, ranges moved to all 15 nodes, and the rate fell from 200,000 to 130,000/s | Every opening evicts a cached account, which asked for more copysets than the cluster has | Memory enlarges the hot set, but never ends it |

## The full opening

The first 130 million accounts took 660 s, and the last 50 million 390 s. An opening must prove that its account is new, so it tests
the Bloom filter of each of about 30 runs, and reads a block for each false positive. That was 39% of a leader's CPU time and up to
11,000 reads a second, beside the merges of the large runs. The tail limited the first part.

For 45 s the rate was 60,000/s. The memory governor shrank the block cache first and the filters with it, and without its filter
every opening reads a run. That explanation comes from the code: no metric shows the filters. They now shrink last, which no opening has tested.

## Transfers beyond memory

Each cell is one run of 20 to 120 s at 25,000/s. The last three rows follow a restart, with cold caches.

| Version | `uniform`: p50, p99 (ms) | `mixed`: p50, p99 (ms) |
|---|---|---|
| Right after the opening, `memory_mib` 1536 | 139, 521, with errors | |
| Restarted at `memory_mib` 1280 | 466, over 5,000, with errors | 152, 1,628, with errors |
| Read ahead for a whole round, statements included; followers hold more outcomes; archived entries are read outside the round; no huge pages | 199, 876 | 32, 71 |
| Also all members lead, in two of the three copysets for `uniform` | 43, 216 | 31, 73 |

The changes of the third row were deployed together, so their own gains are not known.

- **A range waited for the disk once per Raft entry.** An entry has a few operations, so batches did not grow with the backlog, and the
  range fell behind for good. A follower more than 256 entries behind dropped the leader's outcomes, read its own disk, and stayed behind.
- **Wrong guess: that this was all.** `uniform` stayed overloaded, at 15,000 reads a second on each of three leaders. Eight threads of direct reads on
  the idle machines then showed 7,000 to 41,000 reads a second, and under 17,000 on half of them. The disks were saturated. Only a leader reads, so
  placement now lets all members lead above 5,000 reads a second.
- **That takes a minute.** Leaders move one at a time, 8 s apart, and never to a node that is avoided as slow. Meanwhile calls are refused.
- **Huge pages took 30% more memory than `memory_mib`.** Near its limit the Go runtime releases parts of them, and the kernel keeps them whole: 525 of one node's
  630 were partly mapped. Its cgroup was charged 465 MB beyond the resident 1,416, at the expense of the page cache. Their gain had been
  [noise](node-speed.md), so nodes no longer ask for them. Since then the resident memory and the page cache add up to the limit.
- The machines' read-ahead of 8 MiB was lowered to Linux's default of 128 KiB with the third row.

## Result

The benchmarks and the audit found no wrong answer in the 30 minutes, which had a p99 of 1.35 to 2.9 times that of the young ledger after the first minute. Even the median was 6 to 11 ms higher.
Its parts were not measured apart. All members led, which is slower also on a [young ledger](hot-set.md); a round waits for its slowest read, on a
disk that also syncs the log; and the hosts took up to 1.5 cores from a machine. An earlier young ledger, at a round trip of 1.9 ms, had nearly the same p99: 37 and 40 ms.

## What remains

- A leader could start its reads when it proposes an entry, during the replication. It reads when it applies.
- A miss takes 90 to 140 µs of CPU time on these machines, 40% of it in the system call.
- After a restart, one leader per copyset serves everything until placement has seen the reads.
- A rebuilt replica holds its accounts in the base, with larger blocks and filters that are not resident. One led for 24 minutes, and was not profiled.
- Balancing counts replicas, not bytes. With 57 ranges the nodes held 5.4 to 13.6 GiB.
- Under the opening's load, up to 7 of 15 nodes were judged degraded at once, mostly for one link to one gateway.
- The Go client sends `BatchPostTransfers` on its stream, so such a batch is never bulk work.
