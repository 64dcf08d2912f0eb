# Latency of a transfer

## Problem

`mixed` at 25,000/s had a p50 of 11 ms and a p99 of 19 ms; the targets are 3 and 10 ms. One transfer on an idle
cluster took 3.7 ms, and waited for nine round trips and two syncs.

## How it was measured

"Quiet" figures are from an otherwise idle virtual machine (32 vCPUs, AMD EPYC) with 3 nodes and 2 gateways:
`kalden bench --accounts 20000 --duration 3s`, and `benchmarks/calls` with 400 calls in sequence. Variants were
temporary switches in one binary and alternated; all three runs are listed. "Shared" figures are from 16 vCPUs of a
busy machine, where equal runs differed by a factor of two. CPU times are µs per transfer, for all processes.

`go test ./benchmarks/calls -run '^$' -bench Floor` gave 0.23 ms for a sync and 0.085 ms for a round trip between two
blocked threads. Seven round trips and two syncs are 1.06 ms, so the target for an idle cluster is 1.6 ms.

Temporary histograms gave these medians for the old code under `mixed` (shared, one run):

| Load generator's pacing | Start timestamp | Prewrites | Commit timestamp | Primary commit | Client and gRPC | Total |
|---|---|---|---|---|---|---|
| 0.1 ms | 1.4 ms | 3.9 ms | 1.3 ms | 2.8 ms | 1.3 ms | 12.4 ms |

No stage has one large cause. A sync took 0.37 ms. The rest is 18 hops of about 0.25 ms, each a thread wake-up and
the wait for a loop's batch. The loops are 35 to 80% busy at this rate, because their batches
shrink with the load; a third of that time is system calls.

| Cost on this machine | Time |
|---|---|
| Waking a thread | 50 µs, of which the waker spends 15 |
| Starting a goroutine from one that keeps running | 130 to 180 µs: the runtime's thief sleeps once before it steals |
| `time.Sleep` of 0.1 ms | 1.1 ms |
| A thread that the kernel wakes onto a busy CPU, as it did a quarter of the time although others were idle | up to 3 ms |
| First touch of a huge page that the host has not backed | 10 ms, about 15 times a second per node while its heap grows |

## Changes and their own gains

Quiet; each row includes those above it.

| Change | `mixed` p50, ms | p99, ms | Reads' p50, ms | CPU | Idle transfer, ms |
|---|---|---|---|---|---|
| None | 11.5, 10.3, 11.1 | 19.0, 19.2, 20.4 | 5.1, 4.6, 5.0 | 427, 422, 433 | 3.8, 3.7, 3.5 |
| The gateway confirms the leader | 8.9, 8.2, 8.8 | 17.5, 17.0, 20.6 | 3.1, 2.9, 3.1 | 440, 438, 442 | 3.4, 3.4, 3.2 |
| The loop reads and writes its sockets | 9.7, 9.1, 10.6 | 16.5, 16.4, 17.5 | 3.8, 3.5, 4.1 | 312, 313, 319 | 3.2, 3.1, 3.2 |
| The loop spins (prototype) | 7.7, 6.7, 7.6 | 15.1, 14.1, 15.0 | 3.1, 2.5, 2.8 | 383, 375, 380 | 2.0, 2.0, 1.9 |

**The targets are missed.**

**Confirming the leader from the gateway** saves two round trips per transfer and per balance read.
[docs/internals/reads.md](../../docs/internals/reads.md#confirming-the-leader) has the protocol, and three deliberate bugs
check it. The gateway sends and receives three times the messages for a read, and the nodes exchange none; that has not
been measured on separate machines. Three simpler rules are wrong:

- Reading at the leader's applied index. A follower can apply a split first, lead its right side and acknowledge
  a write there. The read waits for the commit index, as `ReadIndex` does.
- Counting answers by address. A replaced store and its successor, a learner, share one.
- Letting any replica in the term answer. It must also exchange messages with the leader's store, which is one of the
  witnesses that detect an old disk.

The first version gained nothing for timestamps, because the gateway had cached the oracle's route before the election
and a result carries no term. A trace of system calls showed the heartbeats. The router now asks for the route.

**Reading and writing on the loop** was meant to cut latency, and raised p50 by 1 ms. It stays, because it saves 28% of
the CPU time, and because a loop can spin only on sockets that it polls itself. The runtime's poller woke a thread for
every packet, also while the loop was running.

**Spinning** gains only if the loop yields its CPU on each turn. Without that, threads wait behind it (p50 8.4 against
7.1 ms and p99 22 against 15 ms; quiet, one run each). The prototype under `mixed` spun for 0.3 ms, and also had
spinning workers, four entries in flight and larger rounds on the loop, none of which gained by itself. The final form,
against the commit before it (shared): p50 4.2, 4.5 against 7.2, 7.9 ms, and CPU 410, 403 against 353, 357. An idle node
used 1.4 to 1.7% of a core with it and 1.3 to 1.6% without. The idle figure above is for calls in sequence, which keep
the loops spinning; the first call after a pause takes the 3.2 ms of the row before.

**Prefetching the gateway's transactions.** At 130,000/s over half of its loop's time was cache misses. The loop's samples
fell by 18% (one profile each), and the gateway's CPU time from 18.4, 17.2 to 17.2, 16.1 (shared).

**A read releases its range's lazy commits,** which saves a read after the caller's own transfer up to 3 ms. That follows
from the timer, and was not measured.

## Fixed against adaptive batching delay

`peak` at 200,000/s, quiet, with the loop's sockets and four entries in flight:

| Least time between a gateway's batches | p50, ms | p99, ms | CPU |
|---|---|---|---|
| 1 ms, from 1,024 calls in flight (the earlier rule) | 28, 31, 31 | 58, 77, 135 | 60, 63, 62 |
| None | 20, 23, 17 | 56, 45, 33 | 67, 69, 67 |
| 0.25 µs per call in flight, at most 1 ms (chosen) | 21, 24, 19 | 40, 50, 73 | 67, 68, 67 |

The fixed delay loses. The other two are nearly equal on three nodes: the adaptive one saves the gateways 1 µs, also with
the CPUs full (shared, 150,000/s: 17.6, 18.5, 16.8 against 20.4, 18.8, 19.2; the totals were equal or, in one overloaded run,
lower). It stays, because it also bounds the frames per second to each node of a large cluster, which was not measured.
At 0.5 µs per call and with no threshold it changed nothing at the bank's peak.

The 12% in that commit's message is wrong. I had compared binaries that also differed in the nodes' code.

## Tried and dropped

| Option | Result |
|---|---|
| Four entries in flight per range instead of two | Quiet p50 9.5, 8.6, 10.2 against 9.7, 9.1, 10.6 ms, with 2% more CPU time: the wait moves from the queue into the round |
| Also rounds of up to 8 KB on the loop, and no sleep before a job is stolen, without spinning | 10.3, 8.8, 10.1 ms |
| Workers that spin for their next job | A log write starts after 2 instead of 130 µs, but p50 was 8.4 against 8.5 ms (quiet, one run each) |
| Blocking in `epoll_wait` instead of the runtime's poller | 8.5, 10.0 against 7.4, 9.1 ms (shared) |
| A scheduler slice of 0.1 ms (`sched_setattr`) | Within the noise (shared) |

## Not built

- **A pool of prefetched start timestamps** would save one more round trip. The start timestamp is the transfer ID, and
  [the guarantees](../../docs/reference/guarantees.md) promise that it exceeds every timestamp that any client held when the call
  began. A separate, prefetched lock identity would not help: the evidence record holds the ID, and its prewrite is as
  slow as the others.
- **Overlapping a read with its timestamp.** The leader must be confirmed after the timestamp is issued.
- **Delaying a leader's own log write.** On an idle cluster of three nodes the prewrites take two syncs in sequence,
  because each node starts on its own entries just before the other leaders' arrive. It would save about 0.25 ms.
