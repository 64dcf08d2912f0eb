# A CPU for each event loop

## Problem

`peak` at 240,000/s had a p99 of 73 ms with 40% of the CPUs idle, and `mixed` at 25,000/s a p50 of 9 ms. Data on tmpfs
changed little (p99 60 ms), so the disk was not the cause. Temporary histograms showed that a job started after 0.17 ms in the
median and 2.3 ms at p99, and that single batches of a loop took up to 7 ms. A transfer passes about 20 such steps.

The kernel queues a woken thread behind the running one although other CPUs are idle. We first believed that it takes a halted vCPU for
a preempted one. Its command line has `sched_vcpu_pack=15`, which is the likelier cause. Neither is confirmed, and we have not measured a physical machine.

## Options

One run each on 32 vCPUs, with temporary switches. Pairs are p50 and p99 in ms.

| Option | `peak`, 250,000/s | `mixed`, 25,000/s |
|---|---|---|
| No affinity, with [pipelined entries](node-speed.md#the-evidence-tail-was-the-slowest-prewrite) | 23, 62 | 9.3, 19 (not pipelined) |
| Each loop on its own CPU, which no other thread may use | 16, 39 | 5.7, 15 |
| The loop also always spins, without `sched_yield` (chosen) | 15, 39 | 6.1, 16 |
| Also a slice of 0.2 ms for all threads, and `SCHED_BATCH` for flushes and compactions | 13, 36 | 6.6, 19 |
| Instead `SCHED_IDLE` for flushes and compactions | 15, 35 | |
| Chosen, with four entries in flight | | 6.0, 15 |
| Chosen, with `O_DIRECT` for the log | | 6.0, 18 |
| Chosen, with data on tmpfs (a diagnosis only) | | 4.6, 11 |
| No affinity, and a `SCHED_IDLE` busy loop on each CPU to keep it from halting | 123, 850 (240,000/s) | 10, 29 |

The scheduling classes gain little, and need a locked thread for each background task, so they were dropped. The busy loops
lost, probably because a loop that yields hands them its CPU. That is also why a pinned loop does not yield.

## Own gain

Commit `74abe49` with and without `--pin-loops`, alternating, with 200,000 accounts. The first round was on a busy host.

| Load | Without | With |
|---|---|---|
| `peak`, 240,000/s, 10 s: p50 | 33, 23, 26 | 17, 14, 15 |
| p99 | 79, 57, 77 | 43, 39, 49 |
| CPU, µs | 72, 68, 70 | 81, 79, 80 |
| `mixed`, 25,000/s, 6 s: p50 | 10.0, 9.9, 10.5 | 6.1, 5.6, 6.3 |
| p99 | 20, 20, 21 | 18, 18, 19 |

At first it was off by default, because two processes that chose the same CPU would be slower than with no affinity. So only the benchmark had it.

## Automatic reservation

A busy loop claims a CPU by binding an abstract socket, which the kernel releases with the process. Busy processes probe those addresses and keep
their threads off claimed CPUs. Claims do not cross network namespaces, so a loop also reads its thread's run delay, and leaves a contended CPU for 5 s.
The thread stays locked for life, because a coroutine must be resumed with the lock that it was created with.

Three alternating runs of 2 to 4 s with 200,000 accounts; p50 and p99 in ms, CPU time in µs. In the first table the host became busier with each round.

| First version | `mixed`, 25,000/s: p50 | `peak`, 200,000/s: p99 |
|---|---|---|
| No pinning | 7.7, 7.7, 11.3 | 45, 930, overloaded |
| No pinning, always spinning | 7.7, 7.7, 11.1 | |
| Automatic | 6.4, 4.8, 9.4 | 154, 119, overloaded |
| Automatic, and the load generator avoids those CPUs (chosen) | 5.3, 5.3, 7.1 | 34, 72, 70 |
| Fixed CPUs (`bfd9a3f`) | 5.7, 4.8, 9.8 | 29, 63, 76 |

A busy client on the same machine thus takes much of the gain. That version left its CPU after one contended interval, in which the other processes had not
yet seen the claim. Some runs had the CPU times of an unpinned loop, so it now takes three intervals. That gain was not measured by itself.

## Blocking instead of spinning

The runtime needs up to three thread wake-ups to resume a loop for a packet. A raw `ppoll` that keeps the processor needs one.

| `mixed`, 25,000/s | p50 | Nodes' CPU | Gateways' CPU |
|---|---|---|---|
| Unpinned, in the Go scheduler | 8.5, 8.5, 8.3 | 259, 229, 253 | 168, 164, 161 |
| Unpinned, `ppoll` | 7.8, 7.7, 7.7 | 259, 246, 249 | 177, 180, 177 |
| Pinned, `ppoll` (chosen) | 5.8, 6.0, 5.8 | 276, 267, 282 | 185, 185, 185 |
| Pinned, spinning | 6.0, 5.2, 6.5 | 323, 296, 283 | 217, 220, 221 |

`peak` at 200,000/s had a p99 of 39, 37, 40 with `ppoll` and 363 (on fresh memory), 33, 36 with spinning, which cost 5 µs more. Spinning was removed.

At 1,000 transfers/s one gateway uses 0.67 to 0.73 cores, against 0.85 to 0.89 unpinned in the Go scheduler. **A node still uses a core** (1.03 to 1.08; 0.94 to 0.97): each
transfer has its own frames, syncs and wake-ups. Only a batching delay would lower that. We first let loops spin from 35% utilization, but a node's loop reaches that at this rate.

Without `ExpediteGoroutine` after each job, `mixed` had p50 5.7, 6.8 against 5.9, 6.3, and `peak` did not change. It stays for idle clusters, where it was not measured again.

## What remains

The goal of 3 and 10 ms for `mixed` is missed even on tmpfs. A Raft round still takes 2 ms: four or five batches of a loop that
is 80% busy, and a log write of 0.45 ms whose slowest 1% take 5 ms. A log writer that starts its next batch without
the loop might save 0.4 ms per round; it was not built.
