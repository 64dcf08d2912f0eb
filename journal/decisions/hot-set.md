# The hot set: 600 nodes as fast as nine

## Problem

Account and request ranges were spread over every node. With four gateways and `mixed` at 25,000/s on separate machines,
nine nodes had p50 45 ms, 75 had 91, and 600 collapsed to 10,000 and 17,900/s. The more nodes a gateway writes to, the
fewer operations share a packet, and the fewer entries share a sync.

## Options

A study before this work compared these for 600 nodes. S is simulated, and M measured once on 75 machines.

| Option | p50, p99 (ms) |
|---|---|
| No change | 158, 210 (S) |
| One copyset and one leader per three nodes, on all nodes | 147, 226 (S) |
| 24 gateways instead of 12; 17 relays between gateways and nodes | 93, 132; 49, 70, with 11 syncs per transfer (S) |
| 18 ranges anywhere, without load splits | 39, 75 (M). Size splits would scatter them again, and load splits raised p50 to 93. |
| 24 fixed nodes, of which 8 lead, with paced flushes | 45, 82 against 49, 91 on nine nodes (M) |

The last was built, with these differences:

| Question | Choice | Alternative, not built |
|---|---|---|
| Smallest size | Nine nodes, which at first [all led](#one-leader-per-copyset) | 24 nodes cost twice the syncs. Three leaders instead of eight gained only 1 ms (S), and leave less slack for a step in load. |
| Tail | It goes to cold nodes while empty, and stays | On the hot set, each full range must be sent to three cold nodes: about 75 MB/s at 100,000/s, above a node's snapshot rate. |
| Small clusters | No roles below 18 nodes, later nine | Disjoint copysets would leave two of five nodes unused, with no standby. |
| Measure of load | Operations per CPU, multiplied by the lateness of timers | CPU time says little, as the loop spins when nearly idle and batches more when busy. Lateness alone also rises beside a busy neighbour. |
| Balance between copysets | Share of the hash space | A measured load changes by the hour, and each reversal copies data. The cost: several very busy accounts in one copyset have only its three nodes. |
| Shrinking | To twice the peak of a week | A shorter period would copy data every night or weekend. |

25,000 operations/s per CPU is an estimate: three nodes of 8 vCPUs had p99 122 ms at 33,000.

## Results

Simulated `mixed` at 25,000/s, before and after this change alone, one seed each:

| Nodes | p50, p99 (ms) before | After | Syncs per transfer before | After |
|---|---|---|---|---|
| 3 | 25, 35 | 24, 48 | 0.06 | 0.06 |
| 9 | 25, 33 | 25, 38 | 0.20 | 0.20 |
| 75 | 38, 57 | 25, 38 | 1.64 | 0.25 |
| 600 | 194, 266 | 25, 40 | 6.26 | 0.25 |

In four longer runs, p99 was 36 to 41 ms before and 38 to 43 after on three nodes, and 38 to 44 and 38 to 43 on nine.
600 nodes went from idle to 100,000/s without an error. With rates and limits divided by 500, a step to a million
transfers/s on 150 nodes grew the set to 45 within 10 s, and 18 ranges to 56 within 40 s, without an error.

Real processes on one 32-vCPU virtual machine that other work saturated:

| Run | Result |
|---|---|
| 90 nodes, `mixed` at 5,000/s, two alternating pairs | p50, p99 of 155, 342 and 158, 406 ms before; 20, 55 and 12, 40 after |
| 3 and 9 nodes at 15,000/s, three pairs each | No conclusion: p50 varied tenfold within each version |
| 45 nodes created by `bfd9a3f`, at 2,000/s | All 90 ranges were on nine nodes after 37 s; no error, and the audit passed |
| 36 nodes of 16 MiB with 300,000 accounts | Evictions from the account cache grew the set to 18 nodes, of which 12 led; no error |
| 45 nodes at 5,000/s: oracle killed; orphan locks; tail split; node destroyed; rack cut off | Stalls of 82, 70, 70, 181 and 283 ms; no error, also when the rack returned |

## One leader per copyset

The simulation had valued three leaders instead of nine at 1 ms. Separate machines disagreed. `mixed` at 25,000/s with four gateways, servers of
4 vCPUs and a round trip of 2.1 ms when idle, in alternating runs of 6 s; each cell is a run's p50 in ms:

| Layout | p50 |
|---|---|
| Nine nodes without roles, 18 ranges; `bfd9a3f` beside it | 30.1, 27.2, 30.7; 40.7, 42.3, 42.7 |
| The same machines with 6 ranges; with 2 | 23.5, 23.0, 28.1; 22.5, 19.6, 27.8 |
| Three hot copysets whose members all lead; with one leader each | 28.6, 25.9, 24.9; **22.8, 22.1, 21.0** |
| The latter with 6 ranges instead of 18 | 25.7, 23.5, 20.4 |
| One copyset; two, whose members all lead | 31.0, 31.7, 28.4; 25.9, 26.7, 27.0 |
| Nine machines without roles; with two copysets of one leader | 32.6, 32.6; 25.9, 28.4, 26.2, 25.4 |
| At 50,000/s: no roles; two single leaders; three copysets with all leading; with single leaders | 43.2; 31.3; 34.0; 28.9 |
| At 100,000/s: three copysets with all leading; with single leaders | collapse on one saturated machine; 42.3 (p99 112) |

So the number of leading nodes counts, and that of ranges does not. A transfer waits for the slowest of four prewrites, and a node that
answers four gateways and two peers spends a whole core in its tunnel. Under load a query took 2.4 ms longer than its node's fastest answer.
The followers at first began to lead at twice `node_operation_rate`. At 100,000/s that raised p50 from 40 to 55 ms and p99 from 95 to over 200, so they
now wait for three times that rate, or for late timers. It takes only leader transfers, so the
ranges stay many. Nine nodes therefore have roles too. Their six hot nodes hold cold ranges as well, which costs a copy of two thirds of the
evidence; otherwise two thirds of the disks would stay empty.

These changed nothing beyond the noise, beside 29.2 and 23.9 to 35.0 for the default: no pacing (29.5), asking all voters (29.8), a fixed 2 ms between
flushes (29.2), 0.5 or 1 ms between a node's loop batches (25.9 to 32.6), and no spinning (27.0 to 29.2).

## Wrong guesses

- The first test of level frames subtracted the frames of an idle second. Reports come in bursts that dominate so short
  a window, so it now counts Raft frames by their type.
- The first upgrade of 45 nodes seemed to fail because few nodes share a range with the oracle's hosts. The cause was that
  the log's conversion dropped the counters by which nodes know each other's stores, which no cluster of five nodes needs.

## Other runs with single leaders

- The simulated tests of packet loss on a leader failed. A follower now has traffic on only one link, and adopted that link's loss as its own, so
  the leader was no outlier. A node needs two links with an estimate, unless it is degraded already.
- A first series of failovers on nine machines was invalid: the machines' timetables were 10 s apart, so faults overlapped. No call failed, but one transfer
  took 2.7 s, probably while two voters of one range were down.
- With 600 idle nodes on the same machines, nine nodes at 50,000/s had a p50/p99 of 55/127 and 51/105 ms. `bfd9a3f` had 61/1,799 with 90,482 errors, and 60/126.
  Three nodes at 25,000/s had 57/146, against 71/182. These were repeated on machines of their own for the docs.
