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

- The stalls of 187 and 605 ms did not recur in 280 s of `steady`, whose longest stall was 60 ms. They remain unexplained.
- The slowest calls of a new cluster, 234 and 408 ms, were in the burst of account openings. They spent all but 10 ms in the gateway's admission queue.
  Whether that explains the first seconds on 600 nodes was not measured.
- Pauses of 20 to 54 ms were long batches with more system than user time, and hundreds to thousands of page faults.
- In a search for the highest rate, a transfer spent 2.8 s in conflicts and retries, and 10 ms in its locks.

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

That test fails with `-pause-load-time 5m`, because it also counts planned elections. It lets placement settle at 20/s, so the higher rate causes one move for balance
in its first 35 s, and one range splits. It once counted one and seven. A logged run at `97e55f7` had one in both cases, each a planned move. The seven were not reproduced, and remain unexplained.

## Not confirmed

- **The cause of a `p99_recovery_ms` of 2,500 to 3,000.** It is the last half second with 1% of late transfers, in the worst of ten trials, so any burst sets it. In one run of
  `merchant-killed` with a round trip of 3 ms, at a load average of 100 to 200, bursts of 55 to 90 ms came about once a second before the first fault too, and followed no election or move.
  The quiet machine's runs were not traced.
- **No election in 30 minutes at 70% load.** The runs above were either shorter or had less load.
- **3,000 active ranges per node.** `many-ranges-killed` did not finish in 170 s on 16 vCPUs, and was overloaded before its first fault on a busy machine. There, the commits before and
  after the change to rounds both missed the latency target without a fault (p99 188 and 128 ms, one run each).
