# A CPU for each event loop

## Problem

`peak` at 240,000/s had a p99 of 73 ms with 40% of the CPUs idle, and `mixed` at 25,000/s a p50 of 9 ms. Data on tmpfs
changed little (p99 60 ms), so the disk was not the cause. Temporary histograms showed that a job started after 0.17 ms in the
median and 2.3 ms at p99, and that single batches of a loop took up to 7 ms. A transfer passes about 20 such steps.

The kernel queues a woken thread behind the running one although other CPUs are idle. We believe that it takes a halted vCPU for
a preempted one, but did not confirm that, and have not measured a physical machine.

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

It is off by default: two processes that chose the same CPU would be slower than with no affinity.

## What remains

The goal of 3 and 10 ms for `mixed` is missed even on tmpfs. A Raft round still takes 2 ms: four or five batches of a loop that
is 80% busy, and a log write of 0.45 ms whose slowest 1% take 5 ms. A log writer that starts its next batch without
the loop might save 0.4 ms per round; it was not built.
