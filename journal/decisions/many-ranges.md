# Thousands of active ranges on one node

## Problem

With 3,000 active ranges per node, three nodes carried 8,400 transfers/s; the bank's peak is 25,000.
Nearly every operation is then a Raft entry of its own, about 145,000 a second at the target, and the
event loop needed about 22 µs for each. The profile was flat: the raft library allocates about 50 objects
per entry and replica, and each visit to a replica misses the CPU cache several times.

## Options

| Option | Decision |
|---|---|
| Our own Raft, or a follower path beside the library | Probably five times cheaper, but it gives up the library's tests. Not built. |
| Delay secondary commits by 50 ms, so that they share the next entry | A calculated quarter fewer entries, and reads would wait for those locks. Not built. |
| Several event loops | Splits, snapshots, flushes and placement would all need locks, and the simulation one more source of order. Not built. |
| Fork and join over replicas, with the loop routing messages and merging results | The loop would still take one cache miss per message and round: a calculated 4 µs per entry, of a budget of 7. Not built. |
| Fork and join over **shards** that own their lists, outboxes and log records | Chosen. The loop only splits frames by range ID and concatenates buffers. |

Rare events leave a shard through `runOnLoop`, so elections, splits and snapshots are unchanged. Small
stores run the same code sequentially, so the simulation covers it. Leaders apply entries in jobs and not in
the shard, where one read from disk would hold up the whole step.

## Each change

`BenchmarkSparseRanges` runs three stores on one thread, so it shows work and not parallelism. Its figure is
the user CPU time of `-benchtime 1500x` with set-up, as the mean of two runs on a busy 32-vCPU machine.

| Commit | Change | Gain |
|---|---|---|
| `fc2caad` | Parallel shards | 14,000/s carried on 16 vCPUs, at p50 148 ms; before, 8,000/s at 266 ms. Benchmark 45.6 s. |
| `c0dd961` | No heartbeats to announce a commit for 250 ms | 42.1 s |
| `68a487c` | A follower is visited once per entry, not three times | 40.2 s |
| `c16a5c1` | Followers gather about eight entries per round | 37.9 s |
| `9f7ad3d` | Fewer pointers to follow | 37.2 s, within the noise |
| `2e672b3` | Retained entries are values | 35.7 s; 0.7 instead of 3 million objects in the heap |
| `697fd53` | Requests and rounds in the shards | Takes about half of the loop's serial work off it, by the profile. Its effect on latency alone was lost in the noise. |
| `2016ac8` | Helper threads poll for 250 µs | Below |
| `990f7ea` | No pointer per retained entry | 0.4 million objects; the worst second's p99 at 12,000/s fell from about 180 to 70 ms, in single runs |
| `0f0ad52` | Log compaction copies nothing | Not measured alone; a stack sampler had found the loop there for 15 to 30 ms |

On a machine that ran nothing else (32 vCPUs, 100,000 accounts, `peak` at 25,000/s), the first six changes
gave p50 34 to 36 ms and p99 90 to 93 ms. With the default ranges at 150,000/s, nodes used 75.2, 75.2 and 76.9 µs
per transfer, against 74.3 and 74.7 before them (and 87.1 in a run that the host disturbed).

Polling is a real trade-off. Three alternating runs of 8 s each on that machine, with the first nine changes:

| Threads; polling | p50 (ms) | p99 (ms) | CPU of the nodes per transfer (µs) |
|---|---|---|---|
| **8; 250 µs** | 16, 18, 23 | 32, 42, 46 | 702-722 |
| 8; 5 µs | 24, 26, 32 | 45, 47, 71 | 450-489 |
| 4; 250 µs | 25, 25, 32 | 49, 50, 68 | 506-509 |
| 4; 5 µs | 30, 36, 45 | 53, 59, 77 | 405-416 |

It costs two cores per node at this rate, and nothing on a store with fewer than 200 replicas or with
small steps. Only the first row met 50 ms in every run.

`mixed` in the first configuration had p99 27, 37 and 56 ms.

## First result

That version, with one million accounts and three runs of 40 s on another machine of that type, carried
25,000/s without errors, but **missed the latency target**: p50 26, 35 and 36 ms, p99 57, 72 and 73 ms. The
nodes used 560 to 570 µs per transfer.

The cause of the difference from the table above is not established. Besides the larger ledger and the
machine, the loop had meanwhile begun to read and write its sockets itself, which is serial work: writing took
1.4 of the loop's 9.6 s in a profile at 12,000/s. The lower CPU time suggests that the helpers now
often stop polling between steps. A test without the nodes' direct writes was inconclusive: at 17,000/s on 16 shared
vCPUs, p50 was 12.1, 21.9 and 12.7 ms against 12.5, 23.0 and 15.3, and p99 47, 57 and 34 ms against 42, 58 and 61.

With 3,000 ranges at 6,000 transfers/s, killing a node stalled all transfers for 58 and 137 ms in two trials, and the
slowest took 278 ms (`stallbench many-ranges-killed`), so its 1,000 elections were left on the loop.

## Wrong guesses and a bug

- "Once the loop has spare time, p99 will follow." It had peaks of 100 to 150 ms every 1.5 s: the garbage
  collector marked two million objects of retained log entries.
- "Eight threads give a factor of eight." Without polling they gave three. A step lasts a few hundred
  microseconds, and the Go runtime wakes threads one after the other.
- More gateways did not help: three gave the same latency as two.
- Letting a follower apply entries before its log is synced broke an unstated assumption: a follower declined a
  snapshot, which the leader takes as an acknowledgement, on the strength of its applied index. The
  simulation found it after the change had passed 1,000 seeds ([bugs-found.md](../measurements/bugs-found.md)).

## A node that was down for 3 s needed thousands of snapshots

In `stallbench many-ranges-killed` at 12,000/s, one of two trials needed 2,605 snapshots, which took 32 s; at 25,000/s it
had taken up to 90 s. There were three causes.

- Retained entries were counted with 200 bytes of overhead, a figure from before they lost their pointers. They take 40.
- Compaction dropped everything that one flush had covered, and that was more than the whole budget. Each flush thus emptied
  all logs, and a follower that was down had no claim on them. An outage needed snapshots whenever it included a flush.
- Four snapshots ran at a time, and each cost two round trips, three sstables and an ingestion of its own, all synced.

| Commit | Change | Gain |
|---|---|---|
| `9c004f1` | Each log keeps the same fraction of its newest entries | No snapshot in any later trial with 4 GiB |
| `9c004f1` | Up to 128 small snapshots at a time, installed by one ingestion | With the log cut to 43 KB, 2,990 snapshots took 4 s |
| `4b9142a` | The entries that followers need have a budget of their own | The first rule, twice a log's share, met most demands only in part, which saves nothing. Shown by a test, not timed. |
| `da3987d` | A follower starts a round at 16 entries | The trials' wait for healthy replicas fell from up to 38 s to at most 4 s. The followers of a hot range had queued for 160 ms behind the sparse ones, so they stayed above the limit for lag. |
| `dbdcd8c` | At most eight jobs per shard for followers; replicas with a backlog campaign later after a restart | The loop of a restarted node had been blocked for 200 to 400 ms at a time, and its peers counted it as down again. With the job limit, three trials logged the minimum of 12 changes of peer state, against 21. The later campaigns were not timed alone. |

Until [a later fix](../bugs/endless-snapshots.md), a range whose writes during one snapshot exceeded the budget needed the next snapshot, indefinitely: with the 43 KB log,
one range received a snapshot every 3 to 7 s until the run was stopped. On a host that was overloaded before the fault, the
restarted node still went down and up several times.

## Two minutes at the bank's peak

The guess was that something begins after 25 s, because p99 had been 50 ms over 25 s and 670 ms over 120 s. Nothing was found,
and the 670 ms did not recur. With every callback over 6 ms logged, the only periodic costs were 7 to 17 ms at each end of a flush, about every 10 s, and
about 6 ms per placement tick. Log writes stayed at 0.4 to 0.5 ms through segment reclamation. Latency followed the load on
the host instead: the nodes ran close to saturation, and polling threads competed with working ones.

Shard time is the profile's `processShard` per transfer, on 16 shared vCPUs at 12,000 to 14,000/s. Its noise is about 10%.

| Commit | Change | Gain |
|---|---|---|
| `86de1d6` | The leader holds a secondary commit for up to 50 ms. A waiting read releases it, which answers the objection in the first table. | Shard time 296 to 244 µs, in single runs |
| `5676948` | The library is polled only after input; decoded messages are reused | `BenchmarkSparseRanges` allocates 9% fewer bytes. Its shard time fell by 14%, and the rest of that run by 5%. |
| `58aa079` | A shard prefetches the replicas that have events | Shard time 30.9 and 29.4 s to 25.3 and 27.0 s, in alternating profiles that both had the deferred acknowledgements below |
| `d954739` | Polling helpers call `sched_yield` | Below |

Whole runs differ too much to compare settings, so a temporary build switched among them every 1.3 s within one run of 78 s,
at 25,000/s on a quiet 32-vCPU machine.

| Threads; polling | p50, p99 (ms) |
|---|---|
| 8; 250 µs, without held commits and prefetching | 31.7, 59.6 |
| 8; 250 µs | 24.2, 47.5; it followed the row above, and may include some of its backlog |
| **8; 250 µs, yielding** | 18.4, 39.3 |
| 5; 250 µs, yielding | 20.9, 45.5 |
| 4; 1 ms, yielding | 19.2, 51.6 |
| 8; 1 ms, yielding, one thread per 8 events | 17.6, 44.5 |

With the chosen row and one million accounts, one run of 120 s had **p50 17.9 ms and p99 39.4 ms**, and p99 of 34 to 46 ms in
every 5 s. The nodes used 573 µs per transfer, polling included, and at most 2.7 GiB each.

| Tried or considered | Result |
|---|---|
| Step a leader's own acknowledgement, and the last follower's, only with its next event | Two fewer visits per entry, but shard time was 30.9 and 29.4 s against 32.5 and 28.8. Dropped. |
| Limit the gateways' polls for a new leader, which every range sends once latency exceeds 100 ms | They are 1% of an overloaded node's time, and goodput did not change beyond the noise. Dropped. |
| Send entries to the second follower in batches | An estimated fifth of the shard time, but entries would have two copies for longer. Not built. |
| Replace the raft library | It causes over half of the shard time and most allocations. Rejected again: consensus should be a maintained library's. |

## After these changes

All of these ran on 16 vCPUs of a shared machine.

- Ten trials of `many-ranges-killed` at 12,000/s needed no snapshot. Stalls were 30 to 168 ms with a median of 81, so the worst
  missed the target of 150 ms; `p99_recovery_ms` was at most 2,500. Ten more, while the host was so busy that 96% of transfers
  took over 50 ms before the first fault, had a median of 158 and at most 354 ms. It was not run at 25,000/s.
- With the default ranges at 100,000/s, six alternating runs could not resolve a difference. Before, p50 was 13 to 23 ms at 69 to 77 µs of
  node CPU per transfer, with refusals in one run. After, it was 9 to 13 ms at 74 to 79 µs in four runs, and two runs fell behind, one with
  refusals. The round at 16 entries was the only change to that path's batching, and was then limited to stores with many replicas.
  That limit was a [bug](../measurements/bugs-found.md#a-followers-own-delay-counted-as-lag), and was removed.
