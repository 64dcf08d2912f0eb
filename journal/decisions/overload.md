# Ten minutes at three times capacity

## Problem

`stallbench overload` had never finished. Its own process grew by 350 MB/s to 72 GiB on 32 vCPUs. In a run of 120 s, transfers
kept 101% of the capacity and reads 47%, and a read ended 7.6 s into a deadline of 5 s. In `oracle-down`, reads ended up to
160 ms late. [admission-control.md](admission-control.md) has the earlier work.

Unless stated, the figures are of three nodes, two gateways and the load generator on 8 vCPUs of a virtual machine whose
other 24 were busy, with `kalden bench --workload mixed --accounts 100000 --memory-mib 1500 --gateways 2` for 15 to 25 s.
Equal runs differ by up to 15%.

## The client's memory

An asynchronous call promised never to block, and to run its callback on a goroutine of the client. A call that the client
refused therefore waited in a slice for the timer goroutine, and `MaxPendingCalls` did not limit that slice.

On 8 vCPUs the failure did not appear at three times capacity: the client stayed at 0.6 GiB. At 600,000 transfers/s it passed
11 GiB in 41 s. A heap profile after 13 s had 1.7 GB live, 93% of it in reads, and a quarter in the `MaxPendingCalls` error
that was formatted for each. The timer goroutines were inside `dispatchDelayed`. They also run the timeouts, which
explains the late read. The feedback made it permanent: queued refusals counted as pending, so all further calls were refused too.

No design has all of: never block, a callback on the client's goroutine for every call, and bounded memory.

| Option | Result |
|---|---|
| More goroutines for refusals | Not built. It only raises the rate at which the queue grows without bound. |
| Block while too many refusals wait | Not built. A callback that submits a call can deadlock. |
| Run the callback in the caller | Not built. A caller that holds a lock deadlocks, and one that resubmits recurses, both only under overload. |
| **Return the refusal as an error** | Nothing is allocated or kept. Callers have one more path to handle. |

The generator keeps nothing per refused call, but drawing one (a Zipf sample, a key and several allocations) took CPU time from
the cluster. It now offers the refused call again. With both changes, at 280,000/s offered, the client went from 27.8 to
15.7 µs per served transfer, and goodput from 71,592 transfers and 84,055 reads/s to 77,638 and 89,722 (one run each; the two
were not measured separately). At 600,000/s its highest sample was 1.3 GiB, before the throttle began, and it then fell to 0.6.

## Reads and writes

Both had a window of 8,192. Under overload the reads of hot accounts wait for locks, so a read takes about as long as a transfer,
and equal windows served about one read per transfer. This began just above the capacity: at 85,000/s offered, 77,791
transfers and 101,523 reads/s. The "capacity" of the old benchmark was therefore too high, as transfers used what reads had lost.

| Option | Result |
|---|---|
| Refuse the same share of both | Not built. A gateway cannot see the demand that clients throttle, and a flood of reads would get transfers refused. |
| A larger window for reads | Not built. The ratio would depend on the two latencies, and more in flight raises both. |
| **While reads are overloaded, one write per two reads** | 70,573 transfers and 140,839 reads/s at 210,000/s offered, against 70,990 and 136,473 at 72,000/s. |

Writes always keep a quarter of their window, so reads that are stuck for their own reason cannot stop them. A sixteenth made no
difference here (71,318 and 142,149). In the model with a capacity of 90,000 calls/s, 45,056 writes and 44,945 reads became 29,998
and 60,002. The price is a fixed ratio: traffic with ten reads per transfer loses more of its reads than of its transfers.

**Wrong guess:** that a smaller window would cut the waiting for locks, and so gain throughput.

| Window | 2,048 | 4,096 | 8,192 | 16,384 |
|---|---|---|---|---|
| Transfers/s, one run each | 56,804 | 65,558 | 70,573 | 72,446 |

## The throttle

Every call that a gateway refuses has been encoded, sent and decoded. Three alternating runs at 210,000/s offered:

| Calls sent per final result | Transfers/s | The nodes' share of all CPU time |
|---|---|---|
| 3/2, as before | 69,403; 71,040; 62,787 | 55.6%, 55.7%, 55.2% |
| **5/4** | 71,138; 71,486; 69,880 | 58.2%, 56.6%, 57.1% |
| 9/8 | 76,156; 65,673; 70,297 | 58.4%, 56.8%, 57.8% |

9/8 gains no more, and would take twice as many round trips to regain the rate after a stall.

## Deadlines during an outage

**Wrong guess:** garbage collection, or a late generator. A trace showed the generator about 20 ms late, and ticks of 25 to 160 ms,
nearly all in `releaseRetries`. A call without a token of the outage budget was rescheduled by 160 to 320 ms, so 200,000
waiting reads meant 800,000 visits a second. They now wait in groups by deadline, and are visited once.

A queue in order of arrival was rejected: it needs a second index for deadlines. So was newest first, which starves a call whose
failover outlasts its first retries. Groups are served in random order, like the calls before.

Asynchronous calls also had no margin, so the tick that ended them always came after the deadline. They now time out 2% early.

| `oracle-down` at 25,000/s, median and worst | Transfers | Reads |
|---|---|---|
| Before (four trials) | 5,044 and 5,311 ms | 5,286 and 5,581 ms |
| After (six trials) | 4,914 and 4,918 ms | 4,919 and 4,924 ms |

The margin accounts for 100 ms of each gain, and the groups for the rest.

## Callers without the throttle

A throwaway program sent transfers open-loop at three times the goodput of a closed loop, for 10 to 15 s. One gateway and three nodes
with `--memory-mib 1000` shared 3 vCPUs, and the caller had five others. Nodes stayed under 920 MiB.

| Caller | Capacity (/s) | Goodput | Gateway's peak (MiB) |
|---|---|---|---|
| gRPC stream | 57,907 | 89% | 759 |
| gRPC batches of 100 | 44,566 | 91% | 855 |
| HTTP batches of 100 | 35,533; 43,633 | 75%; 61% | 1,131 |
| The same, **refused before decoding** | 36,766; 45,950; 38,000 | 102%; 106%; 45% in a run with a stall of 5 s, while compilers used the same CPUs | 1,332 |
| Unary gRPC | 21,056 | **31%** | 1,744 |
| One transfer per HTTP request | 10,043 | **23%** | 394 |

Unary calls saturate the gateway's CPU before they reach its queue. If a refusal costs the share r of a served call, goodput at three
times capacity is (1 − 3r) / (1 − r), so 80% needs r below 9%. Parsing the HTTP/2 headers alone costs about that. These were tried on
unary gRPC, one run each, and not kept:

| Attempt | Goodput | Why not |
|---|---|---|
| Refuse in the handler, without the loop | 30% | No gain |
| Refuse at the headers while the queue refuses | 22% | The backlog is in Go's run queue, which the admission queue does not see |
| Refuse at the headers beyond 3,000 unfinished calls | 38% | The caller gets a status instead of `NOT_ATTEMPTED`, for little gain |
| At most 1,000 streams per connection | 72% | Nothing is refused: calls wait in the caller, and half of them end at their deadline without an outcome |

With a gateway on CPUs of its own and slow nodes, unary gRPC kept 96% or more, though 4% of the calls timed out. Single HTTP requests
did not (19% and 44%), but there the caller was saturated too.

## Ten minutes

`taskset -c 8-15 ./stallbench --json --memory-mib 1500 overload`, with one node's data moved to tmpfs for lack of disk space. The three
replicas together grow by about 700 bytes per transfer. No run suspected a peer or had an unknown outcome, and all were verified.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Capacity before; after (/s) | 75,003; 53,741 | 51,134, under 13 to 18% steal time; 46,555 | 78,843; 44,956 |
| Transfers; reads (/s) | 59,336; 119,548 | 50,226; 100,667 | 52,420; 105,186 |
| Both, of the capacity before | **79%** | 98% | **66%** |
| Last minute, of the capacity after: transfers; reads | 82%; 84% | 105%; 105% | 86%; 87% |
| Slowest transfer; read (ms) | 4,300; 2,084 | 1,164; 1,389 | 1,258; 1,351 |
| Peak MiB of a node; a gateway; the client | 1,629; 532; 639 | 1,360; 486; 732 | 1,430; 516; 667 |
| Elections; splits; moves | 45; 25; 18 | 30; 14; 13 | 40; 24; 15 |

Against the best 5 s on a new ledger, the target of 80% is missed in the two runs whose capacity was measured undisturbed. Most of the
loss is not caused by overload: with 30 to 40 million transfers in the ledger, the capacity itself is 57 to 72% of what it was. The scenario
therefore reports both comparisons. The elections beyond one per split and move were repeated first elections of new ranges, where I
could attribute them. The cause of run 1's slowest calls, all in its last seconds, was not found.

The sealer does not keep up. It sealed about 42,000 records/s, so its lag grew steadily, to 143 s in run 2 and 135 s in run 3.

## Reads of the archive

A run of 30 minutes at 28,000/s of `mixed` on six separate machines of 4 vCPUs collapsed in its 27th minute, without a fault. Nine million calls failed until the load ended. The ledger was correct.

One cold range held the archived entries of all accounts. A read of it seeks once in each run, so it got slower as the archive grew, until those reads needed more CPU time than its leader had.
Each was a job of its own, and nothing bounded or expired them. The loop waited behind them for up to 7 s, the node was degraded, and the next leader followed within a second.
All three replicas also held hot ranges, and a router's hedges are unlimited while a leader is silent.

The same ledger then got 12,000 reads/s of old statement pages for 20 s, beside 20,000/s of `mixed`. One run each; the second binary also has other changes, and had just been restarted.

| Online detached reads | Failed transfers | Pages answered, of 240,000 | Transfers' p99 | Afterwards |
|---|---|---|---|---|
| Unbounded | 452,647 | 158,000 | The deadline | Still failing after 17 s |
| **16 jobs; 1,024 wait for up to 500 ms** | 0 | 118,000 | 413 ms in the worst 4 s | Normal at once |

| Rejected on paper | Why |
|---|---|
| Refusing the request as overloaded | The router then sends its whole queue in one request, and discards the answers that were under way. |
| One job per two CPUs | It protects the hot ranges better, but these reads often wait for the disk. |

**Open:** in the 8 s before the extra reads, with cold caches, 1 to 2% of the reads of `mixed` failed too. Whether the bound or the CPU caused that was not separated.
In 19 further minutes at 28,000/s, 213,000 reads (0.3%) timed out from the tenth minute on. Transfers continued at a p99 of 84 ms, and no node was degraded.
The trace of the first collapse points to the archive; this run's failures were not traced beyond their first error, a statement.
Placement does not split a cold range for its reads, and a read's cost still grows with the number of runs.

## Reads within a round

A round ran every read that was due. In a chaos run with the race detector (seed 91601), 16 pages of 4,096 sealed records were read at once, and one range
changed its leader every 2 s until the reads timed out. A long round counts as a hung read, so the leader is handed over; the router then discards
the old leader's answers and sends all reads to the next one. `TestSlowReadsNeitherBlockWritesNorMoveLeader` reproduces that in simulated time, with 6,000 reads of 0.5 ms:

| Reads of a round | Writes | Leader changes |
|---|---|---|
| Unbounded | The first takes 3.5 s, and a later one exceeds its deadline of 5 s | 7 in 11 s |
| **256, doubled up to 2,048 after each full round under 20 ms** | All under 300 ms | 0 |

| Rejected on paper | Why |
|---|---|
| Detaching each read of a record | Each needs a storage snapshot, a job and a response, and one page exceeds the 1,024 reads that may wait. Other tables would stay unbounded. |
| A fixed limit | One that suits a slow disk caps cached reads at 256 for each batch of a busy loop. |

**Open:** from 2 ms a read, 256 reads still take the 500 ms that cause a handover. The router repeats the unanswered reads of a request
after 750 ms even while its answers arrive, so a backlog of several seconds is partly executed twice.
