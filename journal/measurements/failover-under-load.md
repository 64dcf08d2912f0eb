# Failover at high load

## Problem

Three results at `e2b65ec` had no explanation:

- At 70% of capacity (53,733/s), p99 did not recover within 2 s in three of ten kills of the tail's leader.
- One of ten `nodes-added` trials had transfers of 553 ms.
- On 600 nodes, 31,745 transfers failed after a rack had returned.

Figures are from an AMD EPYC virtual machine, with `--memory-mib 1500 --node-cpus 4 --gateway-cpus 4` and tmpfs. They are single
runs on 16 of its vCPUs, with other work on the rest, unless a section says otherwise. A temporary build logged the delay and
duration of each slow job, the stack of any loop batch over 25 ms, and each process's CPU time and collections.

## Jobs waited for a processor

The late periods had little to do with the kill. They also occurred before any fault, and those examined coincided with a flush on a leader's node.
No loop batch was slow, but jobs that ran for under 1 ms had waited 20 to 33 ms to start.

The Go scheduler has no priorities, and preempts after 10 to 20 ms. The loop takes one processor, a flush two, and a compaction or the
garbage collector the fourth. A transfer needs several jobs in sequence, so one flush made it 60 to 260 ms late. A kill adds leaders
to the survivors, and compactions become frequent as the ledger grows, so the later trials of a run suffered most.

The variants alternated every 2 s within one run, with 20 s of samples each. Cells are the share of transfers above 50 ms, and the slowest in ms.

| When a job has waited 0.3 ms | Five nodes, 50,000/s | Three nodes, 55,000/s |
|---|---|---|
| Nothing happens | 0.63%, 125 | 2.20%, 261 |
| The loop calls `runtime.Gosched` | 0.11%, 97 | 0.10%, 123 |
| The same, and background work always calls it | 0.12%, 100 | |
| Background work sleeps for 20 µs | 0.01%, 77 | 0.00%, 80 |
| **The loop calls `Gosched`, and background work sleeps** | 0.07%, 86 | 0.00%, 79 |

The last row left the fewest jobs waiting over 8 ms: 3 in both runs, against 34 with the sleep alone and 566 with nothing.
`Gosched` does not help in background work, because the runtime resumes the caller before it steals from another processor.
A flush took 107 to 114 ms before, and 114 to 118 ms with the change. Overloaded at `peak` with one gateway, three alternating runs
gave 154,000, 165,000 and 161,000/s without it and 154,000, 170,000 and 176,000/s with it.

The first version yielded only while no job at all was starting. Some still waited 34 ms in one processor's queue while later ones ran elsewhere.
Jobs now start in order, and the oldest decides. In ten trials of `tail-killed` at 53,733/s, that took the late transfers from 1.01% to 0.20%.

A higher `GOMAXPROCS` would leave the choice to the kernel, but `cpu_count` would then bound nothing. It was not tried.

## A returning node rewrote its backlog

Truncating the log first rewrites the unflushed entries of the old segments, which was meant for a range that cannot commit. On a node that was
catching up these were all entries that it had not yet applied. Encoding them blocked the loop for 55 to 448 ms, five times in ten trials,
and twice the node's peers counted it as down. Truncation now waits for the flush of committed entries. In 20 later trials no live node was counted as down.

## Together

`stallbench --rate 53733 --preload-time 24s --trials 3 tail-killed` on a machine of its own with 32 vCPUs, in three alternating runs. Its host was busy in
the first two pairs. The new commit also has other changes to nodes and the client.

| | `8e07467` | `e147530` |
|---|---|---|
| Transfers above 50 ms, whole run | 0.21%, 0.50%, 0.26% | 0.08%, 0.07%, 0.11% |
| Slowest transfer, ms | 114, 157, 128 | 87, 106, 101 |
| Worst `p99_recovery_ms` | 500, 500, **2,500** | 500, 1,000, 500 |
| Worst `return_p99_recovery_ms` | 2,000, 500, 1,500 | 0, 0, 0 |
| Worst stall of the merchant, ms | 36, 34, 33 | 22, 42, 40 |

On 16 shared vCPUs, `--load-percent 70` then chose 34,693/s, with tests running on the other cores. In ten trials each of `tail-killed`, `merchant-killed` and
`oracle-killed`, the worst stall was 95 ms and the worst `p99_recovery_ms` 500. At 53,733/s, ten trials each of the first two gave 94 ms and 500.

The trial in which 83% of transfers were late did not recur with either commit, so its cause is not confirmed.

## A leader transfer could stall for 500 ms

The raft library ignores a leader's request to campaign while the target has an unapplied membership change. The leader does not repeat the
request, and accepts no writes until it gives up after ten ticks. Moving a leader's replica always transfers right after such a change, and
a new replica with cold caches applies slowly. A simulated test stalled for 483 ms; the target now retries every 2 ms.

This was found by searching the code for a timeout of 500 ms, and fits the 553 ms of `nodes-added`. That trial has no log, and five new ones without
the fix had no such stall. It does not explain the [605 ms](../decisions/healing-under-load.md#not-explained) after a kill, where no membership change was due.

Twelve trials of `nodes-added` with the fix had no transfer above 179 ms, but **five missed the p99 target**. Nine nodes shared 16 vCPUs of a machine
with a load average above 30. In the worst, 42% of transfers were late before any node was added, and the loops of all processes ran late together.
A measurement on a quiet machine has to decide.

## The rack that returned

The logs of the 600 nodes refute the guess that stale liveness state was the cause. Times are from the rack's return.

| Time (s) | Event |
|---|---|
| -5 | The tail splits. Its only other live voter, whose machine loses 40 to 55% of its CPU time to the host, gets the new one. |
| 0 to 1 | All 1,640 peers that stores had counted as down come up. Six go down once more. |
| 1 to 4 | The tail's leader sends about 20 MB/s instead of 6 to 10, as its follower catches up. p99 reaches 3 s, and recovers. |
| 5 to 9 | One generator sees three stalls of 300 to 700 ms, and calls start to fail. |
| 8 to 10 | The peers of the tail's leader count it as down, twice. No other node is affected. It dials dozens of nodes, probably to resolve its locks. |

So one slow machine led the tail. Why it collapsed only after the catch-up is unknown. That commit also still
[dropped frames on a full socket](bugs-found.md#a-direct-write-dropped-frames-on-a-full-socket).

A local copy of the situation has nine nodes at 25,000/s. One voter of the tail is confined to one CPU and stopped 75% of the time,
and the rack of another is paused for 14 s. It and the logs showed five ways in which a slow node got or kept leaders:

| Before | Now |
|---|---|
| A new tail went to the only other voter, even one known to be overloaded | It stays, unless a voter is about as responsive as the others |
| A restart erased the record of a node's overload | Placement keeps it |
| So did a new placement leader | The node reports it |
| A failover elected the slow node again, 5 s after placement had relieved it | It campaigns 100 ms later |
| It lost one leader per 9 s | Several at once, if its load is at most the mean |

| Four alternating runs, each with a different layout | Failed calls | Highest p99 of a second from the return on, ms |
|---|---|---|
| `8e07467` | 110,182 (during the outage); 0; 48,809; 0 | 144; 884; 1,458; 480 |
| With the changes of this page | 0; 0; 0; 0 | 277; 661; 178; 263 |

The first pair had no split of the tail, and its new version lacked the last three rows of the table above. The changes were not measured
separately, nor on 600 nodes. A slow node that is a range's only live follower still slows it.

## Wrong guesses

- **Leaders concentrate on one survivor.** They do, up to five at once, but its loop stayed under 80% busy.
- **A new leader has cold caches.** Its profile has a background scan, at a third of a core for a second or two. That only made it one more
  user of the processors above.
- **Retries, lock waits or placement's overload moves.** The late periods at 53,733/s had no overload move and no failed call.

## Still open

A killed node's sockets close only after the kernel has freed its memory. That took 10 to 40 ms for most kills, and up to 80 ms. The likely
reason is small pages: after two minutes, 500 MiB of one node's 1,340 were no longer in huge pages. A larger heap may take longer, up to
the 300 ms after which silence counts as a failure. That was not measured.
