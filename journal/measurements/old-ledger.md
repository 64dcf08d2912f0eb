# A ledger of 180 million accounts, beyond memory

## Problem

All figures came from a young ledger with a million cached accounts. The targets for the bank's size were: open 180 million accounts at
200,000/s, hold five times more data than memory, and serve 25,000 transfers/s for 30 minutes with a p99 within 1.25 times that of a young
ledger, through archiving and a rebuild. [deployment.md](../../docs/operations/deployment.md#180-million-accounts) has the machines and the result.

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
  [noise](../decisions/node-speed.md), so nodes no longer ask for them. Since then the resident memory and the page cache add up to the limit.
- The machines' read-ahead of 8 MiB was lowered to Linux's default of 128 KiB with the third row.

## Result

The benchmarks and the audit found no wrong answer in the 30 minutes, which had a p99 of 1.35 to 2.9 times that of the young ledger after the first minute. Even the median was 6 to 11 ms higher.
Its parts were not measured apart. All members led, which is slower also on a [young ledger](../decisions/hot-set.md); a round waits for its slowest read, on a
disk that also syncs the log; and the hosts took up to 1.5 cores from a machine. An earlier young ledger, at a round trip of 1.9 ms, had nearly the same p99: 37 and 40 ms.

## The causes, at a quarter of the size

48 million accounts on nine nodes of 6 vCPUs reproduced the latency: after a restart, p99 per 5 s was 75 to 1,268 ms, against 35 ms on a young ledger.
A temporary probe timed the rounds of the leading account ranges. Rows are cumulative, and each is one run of `uniform` at 25,000/s for 40 s. The hosts
took up to a core from a machine, so small differences mean nothing.

| Version | p50, p99 (ms) | Mean round (ms) | Young ledger at that time |
|---|---|---|---|
| `f721b90` | 39, 1,038 | | 19, 35 |
| `readahead` of the probable block when a request arrives; `FADV_RANDOM`; a full cache prefers its leaders' accounts | 36, 99; warm 31, 63 | | 18, 31 |
| The leader scans the rows that a pass retains outside its round | 34, 127; after the first 5 s, 54 to 71 | 1.1 to 3.1 | 26, 46 |
| The job reads the row too, and the round takes it from a table | 25, 99 | 0.4 to 1.4 | 20, 33 |
| Account leaders are spread by their share of the keys, also after a restart; other changes of the nodes | 27, 48 | | 27, 53 |

- **The disk was not the limit here.** A read took 0.1 to 0.4 ms. A range was busy for 47 to 79% of the time, half of it loading accounts at about 70 µs each:
  filter tests, the system call, decompression, and starting 16 goroutines.
- **Wrong guess: that warming the page cache would suffice.** It added 12% of CPU time and left that work in the round. It also asked for a block of every run
  for each statement, although a read has no replication to hide behind. `3609b58` has that version.
- Putting a loaded account into the account cache was rejected: only the round knows whether a buffer or a lock has a newer state. The table holds a fact about immutable runs instead.
- **Each page of a pass stopped its range for about 10 ms,** 3.5% of the time, to scan the rows that it retains. Smaller steps would have cost a round trip each.
- **Balancing by load left two account ranges on one node and none on another,** for good, because request ranges made the sums equal. It also returned to one leader after 30 idle
  seconds, which explains the failed calls after the restart of the full run. The first rule for spreading waited for evictions, which take minutes after a restart, and never fired.
- Small account runs got 18 bits per key instead of 10. No run measured that alone. Opening these accounts made at most 1,300 reads a second per node in its first two minutes, and ran at 144,000/s on these smaller machines.
- A snapshot of accounts becomes a run, because a miss in the base loads a filter of 400 KB through a block cache that is the first to shrink. That comes from the code, and was not timed.

Two load generators at once, by mistake, offered twice the rate. Three nodes were killed at their memory limit: see [node-memory.md](node-memory.md#reads-of-the-archive).

## Statements from the archive

At `58a1c0c`, `mixed` had a p99 of 117 ms against 49 on a young ledger, and 2,337 statements timed out: one node led the archive of most accounts, and dropped reads while its followers were idle.

- A read now goes to the replica with the lowest product of pending reads and latency, and needs no quorum. Choosing by key would use the page caches better, but send a third of the reads to a slow node.
- A full node refuses on arrival, and the read moves on at once. Before, only one dropped read in 20 was hedged.
- Merged runs keep the filters and indexes of their accounts in memory. Through Pebble a page opened an iterator on every run.

These are alternating runs of 30 s on nine machines with 48 million accounts. The three changes were deployed together, so their own gains are not known.

| | `ec1095d` | With the changes | Young ledger |
|---|---|---|---|
| 25,000/s: p99 of transfers (ms) | 53, 45, 71 | 42, 42, 54 | 34, 61, 47 |
| p99 of statements (ms) | 40, 43, 61 | 38, 43, 49 | 32, 54, 43 |
| 50,000/s, one run: failed calls | 12,742 | 0 | |
| p99 of statements; of transfers (ms) | 4,989; 95 | 239; **313** | |
| Cores of the three cold nodes | 3.8, 2.5, 2.6 | 1.5, 2.2, 1.4 | |

- **Wrong guess: that the fault would recur at 25,000/s.** `ec1095d` already partitions the archive, so its leaders were spread, and it took twice the rate.
- At 50,000/s the transfers were slower with the changes. Hot nodes hold archive replicas in so small a cluster, and most now read more from their disks, which may be the cause. That run was not repeated or profiled.

## What remains

- A statement page reads a block of every run that has its account, although the newest runs would often fill it. A delayed write can put old entries into a new run, so stopping early needs a check of the sequence numbers.
- Snapshots of cold ranges go to the base, which has no resident index.
- The reads of a round, unlike its writes, still wait for the disk inside it.
- The account cache stays shrunk after a burst until it has been replaced once.
- Under the opening's load, up to 7 of 15 nodes were judged degraded at once, mostly for one link to one gateway.
- Balancing counts replicas, not bytes. The tolerance of three replicas per class is what made 57 ranges uneven, at 5.4 to 13.6 GiB per node. [Ten years](../../docs/internals/placement.md#ten-years-of-data-simulated) are even.
- Ranges never merge. That would have to join the periods, the key index and the locks of two ranges, and saves an upgraded cluster about a fifth of its nodes' CPU time.
