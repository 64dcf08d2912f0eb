# The rate of long runs

## Problem

One machine held `peak` at 250,000/s for 4 s, but was [overloaded by 200,000/s](../decisions/node-speed.md#long-runs) within two minutes.

## Causes

`peak` at 200,000/s for 60 s on 32 vCPUs, on memory that had been touched before. **Each row is one run**, here and below; we spent the time on
long runs instead of repeating them. Differences of a few µs are within the noise.

| Code | p50; p99, ms | Nodes' CPU, µs | Loop pauses | Disk, bytes per transfer |
|---|---|---|---|---|
| `f721b90` | 33; timeouts | 87 | 18 | 2,221 |
| The same without archiving | 14; 39 | 65 | 0 | 1,451 |
| With a steady heap (`80b3e4e`) | 16; 104 | 85 | 0 | 2,292 |
| Also the next four changes (`7607197`) | 13; 38 | 78 | 0 | 2,329 |
| The same without archiving | 10; 25 | 56 | 0 | 1,462 |
| The same with archiving, on a freshly started machine | 16; 316 | 83 | 1 | 2,325 |

- **Archiving** costs 22 µs and 0.85 KB per transfer, in bursts: the request ranges fill their periods together, and each spike of p99 began with their passes.
- **The heap followed the write-back buffers.** The runtime released pages after each flush and faulted them in again, as small pages. Its scavenger alone took 2.4% of the CPU time.
- **Scans filled the block cache** with blocks that they read once: 720 MB of live heap, and a sixth of all allocations.
- **Overload feeds itself.** Under a backlog the loop paused for 50 to 110 ms without page faults. We attribute that to each flush saving all locks there.

## Changes

| Commit | Change | Its own gain |
|---|---|---|
| `80b3e4e` | The heap's goal does not fall; huge pages for all of it; `MADV_COLD` only after a release | Above: no collapse, no pause |
| `8c2bdb7`, `0ab551c`, `93ce59d`, `7607197` | Radix sort; writes of 256 KiB; key filters of twice the size; one-byte lengths | 7 to 9 µs together. In the profile before them, sorting had 5.3%, file writes 3%, false positives 2% and lengths 2.4%. |
| `aca72e3` | Scans of runs bypass the block cache | The cache fell from 720 to 42 MB. With the later changes, the nodes took 70 µs at 230,000/s. |
| `ec1095d` and before | One archive pass at a time, more when behind | At 230,000/s for 50 s, a fixed limit of one had p99 34 against 48 ms, and its worst 2 s 40 against 84 ms |
| The same | Evidence leaves the page cache | On fresh memory at 230,000/s, p99 272 ms against a collapse. That pair also evicted archive runs, and its host was busier in the second run. |
| The same | Locks are saved in parallel; buffers are copied in preemptible steps; ascending rows need no search | Not measured by themselves. The search had 3.5% of a `mixed` profile. |

The radix sort had been removed for showing no gain in 4 s runs. Those end before archiving, which doubles the rows to sort.

## Tried and dropped

`peak` at 230,000/s for 50 s. Without any of these, p99 was 48 ms at 100 µs in total.

| Option | Result |
|---|---|
| Profile-guided optimisation, from profiles of nodes and gateways | p99 46 ms, 100 µs |
| A longer scheduler slice for the threads of flushes, merges and scans, so that woken threads preempt them | p99 294 ms |
| `SCHED_IDLE` for those threads | Collapsed after 18 s |
| Evicting merged archive runs from the page cache (removed by `3ba88b4`) | Statements read them. Its own effect was not measured. |

## Five minutes

None of the first runs of five minutes held its rate.

- `peak` at 210,000/s on a freshly started machine was overloaded for its first 80 s; over the run the host withheld 8% of the CPU time. It
  recovered at the same offered rate, and then had a p99 of 41 to 253 ms per 10 s.
- `mixed` at 135,000/s had 22 to 55 ms per 10 s, and once 114, for 190 s. Then it collapsed for good, with a quarter of the CPUs idle.
- The same at `3ba88b4`, on a freshly started machine, collapsed from 20 to 100 s, recovered, and then had 47 to 82 ms, and 165 at the end. During the collapse a node
  reported a stalled read of its rows, and the first account range could not be split.

## The collapse of `mixed`

We suspected the split of the merchant's range, archived statements and false handovers. Stopping all nodes for 2 s at 140,000/s brought the same two
log messages. A timer that dumped the stack of each round over 120 ms showed `findBlocker`, in rounds of up to 3.7 s with up to 24,000 reads.

Each read walked the list of its account's locks, past all that it need not wait for. A backlog multiplies both the reads and the locks, so the round grew
quadratically, on one thread, and prolonged the backlog. The stalled "disk", the failed split and the 52 elections followed from that round. The same pause
at 60,000/s produced no long round. `findHead` likewise summed all newer entries for each read.

| After the pause; one run each | Longest round, ms | Overloaded for, s | `findBlocker`, s per 10 s |
|---|---|---|---|
| Linear searches | 3,738 | About 20 | Not profiled |
| A segment tree of start timestamps, and prefix sums of entries; on a busy host | 156 | About 20 | 3.0 to 5.6 |
| The tree also has queue numbers (`ca4bf61`) | 139 | Under 15 | Below the first 20 functions of `mvcc` |

The first tree left the locks outside a read's commit bound to the list, because there are at most 2,048. They were most of the cost. The prefix sums were not measured
by themselves. Waiting for an arbitrary lock after a bounded walk is simpler, but a read would then depend on an in-doubt lock that it does not need, so we did not build it.
`BenchmarkReadsOfBackloggedAccount` takes 4 to 7 µs per read from 300 to 30,000 locks.

`mixed` at 120,000/s then had 40 to 116 ms per 10 s while the host withheld 2 to 10% of the CPU time, and 32 to 70 ms afterwards. No call failed.
At 135,000/s, the rate of both collapses, one run of five minutes had 36 to 87 ms per 10 s, and no failed call either.

**Left:** a cold range has rounds of 80 to 490 ms with few reads and no writes, probably to index its write buffer. A flush waits for all rounds of its store.

## What limits the goal

13 B is 300,000/s. At 2.3 to 2.5 KB per transfer that is 700 MB/s, and the disk takes 500. Without archiving it would take 440 MB/s, but the cluster would
still use 89 µs, of which gateways and the load generator have 33. The nodes' profile is flat: applying 40%, flushes 19%, the loop 14%.
Evidence rows without Merkle paths, and passes that write merged runs directly, would [save about 0.5 KB](disk-writes.md#not-built).
