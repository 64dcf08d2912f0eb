# The time of a failover

## Problem

At 25,000/s a silent leader stalled transfers for 330 to 350 ms, and a killed one for up to 93 ms, more with a large heap.
The targets are 200 and 60 ms, with no election on machines that pause for tens of milliseconds.

| Step | Before | Now |
|---|---|---|
| Noticing a kill | The kernel first freed the memory | A child shares the memory, so the sockets close at once |
| Noticing silence | 250 to 300 ms, as heartbeats can be 100 ms apart | Quiet peers are probed, and suspected after 140 to 160 ms |
| The first campaign | Skipped during a log write; ignored by a follower that had not noticed yet; lost with the shorter log. Each cost a backoff of 20 to 60 ms | None of the three needs a timer (`multiraft/failover.go`) |
| Finding the successor | Polls every 100 ms, and a sweep every 10 ms | The replicas that were asked announce it, and the router moves its requests at once |
| First commit; the oracle's new limit | One Raft round each | Unchanged: the second would save 3 to 5 ms of a stall of 37 |

The worst merchant stall of ten simulated trials, with a round trip of 3 ms at 4,000/s (`go test ./internal/testing/simbench -run FailoverStall -v -failover-trials 10`).
The killed column shows the last two changes alone, as the simulation closes connections at once. They were not measured separately.

| Leader of | Killed: before, now (ms) | Silent: before, now (ms) |
|---|---|---|
| An account range | 38, 30 | 308, 174 |
| The tail | 78, 33 | 319, 178 |
| The oracle | 68, 37 | 329, 173 |

## Options

- **Shorter heartbeat intervals** would double the packets of every active pair of stores, and "down" also drops messages, moves replicas and deposes leaders.
  Suspicion costs a busy pair no packet, and a wrong one costs a refused pre-vote. A quiet pair that has had a message within 1.2 s pays about 70 packets/s.
- **Adapting the timeout to recent gaps** was not built: after pauses of 100 ms it would miss the target. One false suspicion disables suspicion of that peer for 10 s instead.
- **A killed process.** With 16 GiB resident, its files closed after 2,641 ms with small pages and 89 ms with huge ones, and with the child after 6.5 and 0.4 ms
  (`go test ./internal/base/fastexit -run '^$' -bench Kill -benchtime 1x -resident-mib 16384`; one run each, load average 60). A supervisor that holds copies of the sockets
  would need every descriptor passed to it. The child is 20 instructions of assembly, because Go cannot run on a shared stack. The arm64 version is compiled, but has not been run.

A test of a follower with log writes of 1 s failed after the change. A record that only notes the commit index held back the acknowledgement of entries that
were already durable, for a whole further write; the probes had moved it into another batch. Such a record now holds nothing back.

## The loop waited for the disk

A test that holds every file operation until the loop has run found reads of rows on the loop in small rounds, in the rounds that a flush or the end of a term
joined, and in size estimates. On an old ledger each cache miss of a small round therefore stopped the whole node. All rounds now run in jobs, and a flush pauses
rounds instead of joining them. A hung read no longer silences the node by itself, so rounds got the deadlines of a flush.

That costs CPU time and no latency. Three alternating runs of `mixed` on 32 quiet vCPUs, without the first run of the old commit, whose host was busy:

| Rate | Nodes' CPU per transfer (µs): before; after | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 25,000/s | 199, 199; 240, 242, 241 | 3.9, 4.3; 4.0, 3.8, 3.4 | 10.8, 11.4; 10.0, 10.1, 9.6 |
| 130,000/s | 71, 72; 80, 77, 78 | 9.3, 9.4; 7.9, 8.6, 8.7 | 29, 30; 25, 25, 30 |

Two tests modelled a slow log by delaying all jobs, and passed only because rounds ran on the loop. They now delay the log writes, by the same total.

Four waits remained after that, and are gone too:

| Wait | Now | Rejected on paper |
|---|---|---|
| The locks of a range that opens after a split or snapshot | Its first round reads them (`Host.RunOffLoop`) | Passing them from the closed machine serves no snapshot, and misses evicted accounts |
| The size of a range that has never been archived | A round measures it, and the archiver's next check reads the result | |
| Placement's rows | Each replica keeps a copy in memory, estimated at 100 MB for 200,000 ranges | Its scheduler in a job: that uses timers and the router, which belong to the loop |
| The round of a replica with damaged rows | The replica stops when the round ends | |

## What the trace of slow requests showed

- The stalls of 187 and 605 ms did not recur in 280 s of `steady`, whose longest stall was 60 ms. They recurred on separate machines, below.
- The slowest calls of a new cluster, 234 and 408 ms, were in the burst of account openings. They spent all but 10 ms in the gateway's admission queue.
  Whether that explains the first seconds on 600 nodes was not measured.
- Pauses of 20 to 54 ms were long batches with more system than user time, and hundreds to thousands of page faults.
- In a search for the highest rate, a transfer spent 2.8 s in conflicts and retries, and 10 ms in its locks.

## Stalls on separate machines

Transfers had waited 187 ms without a fault, and 605 and 790 ms around faults. Those runs had no trace. In 73 new trials and a long run, every stall of that size had one of three causes.

| Slowest transfer | Trace | Cause | Change |
|---|---|---|---|
| 429 and 694 ms, 2.4 s after a node went silent | `leader_search` of the new tail | The tail moved to other nodes before its first write. The resumed node still sent the old route, which reset the count of replicas that lack the range, so the directory was asked only after 500 ms. | The count is not reset. |
| 535 and 557 ms after a kill | One range accepted no writes | Its leader had just begun a handover to the killed node, and waited 500 ms for it. | A handover ends when its target is suspected or down. |
| 150 to 440 ms without a fault | Locks of one node, whose loop paused for up to 110 ms with hundreds of preemptions | An archive pass, a flush and the collector each took up to a core of its four, beside the tunnel. Acknowledgements continued. | None. The pacer's lowest rate lets a pass take 0.8 cores. |

**Wrong guess: TCP's retransmission timeout.** The sampled machines had no timeout during these stalls. Its minimum is now 20 ms all the same, because 200 ms exceeds
the time after which a peer is suspected. In three trials of `tail-packet-loss` the slowest transfer fell from 98 to 324 ms to 54 to 78 ms; the binaries also differed in other changes.
Ten machines then had timeouts in 167 half seconds of six minutes, mostly needless ones, and no node was judged lossy.

## Elections without a fault

No run had a suspicion, a degradation, or an election that a split or a planned move does not explain. In the runs with pauses,
each of five nodes stops for 10 to 99 ms about every 2 s, as in `TestNoElectionWhileMachinesPause`.

| Run | Length | Splits; moves | Elections |
|---|---|---|---|
| Real processes at 29,400/s, load average 57 to 171 | 120 s and 195 s | 1; 2 | 3 |
| Simulated with pauses, 20/s, round trips of 1 and 8 ms | 30 min each | 0; 0 | 0 |
| The same at 1,000/s | 5 min each | 1; 1 each | 2 each |
| The same with a round trip of 3 ms | 30 min | 1; 1 | 2 |
| Nine simulated nodes at 25,000/s, without pauses | 2.5 min, which took over 20 | 1; 1 | 2 |

With `-pause-load-time 5m` that test once counted seven elections. The log now says whether an election was planned, and the long run fails on an unplanned one, a degradation, or more elections than splits and moves by placement.
The first such runs found one degradation in each of two runs out of twelve, with 7 and 12 elections: handovers, and the moves back. The new [check of bandwidth](../decisions/degraded-nodes.md#a-link-with-little-bandwidth) caused them,
so it cannot be the cause of the seven, but a false degradation probably was. After its fix, 28 runs of seven seeds had no degradation and no failover. One failed only because a handover took two campaigns, and was logged as unplanned; that is corrected.

## Not confirmed

- **The cause of a `p99_recovery_ms` of 2,500 to 3,000.** It is the last half second with 1% of late transfers, in the worst of ten trials, so any burst sets it. In one run of
  `merchant-killed` with a round trip of 3 ms, at a load average of 100 to 200, bursts of 55 to 90 ms came about once a second before the first fault too, and followed no election or move.
  The quiet machine's runs were not traced. On machines of 8 vCPUs the normal p99 is itself about 50 ms, and the worst of ten trials reached 3,000 in six of eleven scenarios.
- **3,000 active ranges per node.** `many-ranges-killed` did not finish in 170 s on 16 vCPUs, and was overloaded before its first fault on a busy machine. There, the commits before and
  after the change to rounds both missed the latency target without a fault (p99 188 and 128 ms, one run each).
