# The fixed costs of six voters

## Problem

With six voters, `app` took about 410 µs of CPU time per transfer at 60,000/s on one machine, and more at lower rates. Most of a follower's time is the fixed cost of
frames, syncs and wake-ups. The targets were 300 µs with a p99 of 30 ms, 4 KB of disk writes, and 25,000/s through one gateway.

## Method

Each variant was a switch that all processes of one running `kalden bench --workload app --nodes 6` read again every 100 ms. The variants took turns of 3 s, of which the first second was dropped.
Cells list the CPU time of all processes in each turn, in µs per transfer. Archive passes and flushes fall into some turns only, so differences below 5% need all turns to agree.
Latencies are the medians of the seconds. *Large* is a machine of 32 vCPUs (AMD EPYC) with four gateways and 50,000 accounts. *Small* is four shared vCPUs with one gateway and 10,000 accounts.

## Each change by itself

| Change | Machine; rate | Without | With | p50; p99 without | With |
|---|---|---|---|---|---|
| Calls go to the leader's gateway | Large; 25,000/s | 548, 553, 542 | 475, 462, 365 | 12.4; 23 | 12.5; 22 |
| The same, with three gateways | Small; 6,000/s | 519, 557, 532 | 468, 493, 464 | 13.6; 34 | 9.4; 22 |
| Outcomes wait for the next frame | Small; 7,000/s | 464, 434, 449, 421, 405 | 447, 411, 428, 366, 382 | 14.1; 44 | 11.8; 28 |
| The same | Large; 25,000/s | 469, 414, 408 | 475, 462, 365 | 13.1; 24 | 12.5; 22 |
| Cohorts of up to 2,048 calls instead of 512 | Large; 25,000/s | 475, 462, 365 | 458, 511, 357 | 12.5; 22 | 13.3; 24 |
| And of up to 10 ms instead of 5 | Large; 25,000/s | 458, 511, 357 | 314, 398, 296 | 13.3; 24 | 18.4; 30 |
| The final rule, which needs 50,000 calls/s for more than 5 ms; both parts | Large; 25,000/s | 546, 546, 516 | 521, 462, 472 | 10.0; 18 | 11.1; 19 |

In the last row the busiest gateway had only half of the calls, so it stayed near 5 ms. Delayed outcomes gain 5% on the small machine, and nothing measurable at 25,000/s. Routing gains on loopback because one gateway forms fewer and larger cohorts; there is no round trip to save.

The client's decoder of pages takes 6.6 to 9.0 µs and 15 allocations for a response with 25 entries, against 9.7 to 10.8 µs and 167 (`go test ./api/kalden/v1 -bench PageDecoding`).
In the cluster its gain was within the noise: the client took 51 µs per transfer with it, and 49 without.

## At 60,000/s

These are separate runs on the large machine, without switches. *Withheld* is the mean number of vCPUs that waited for the host during a run or its group of runs.

| Build; layout | Seconds | Withheld | CPU, µs | Disk, KB | p50; p99, ms | Failed calls |
|---|---|---|---|---|---|---|
| `d6ad2008` | 10 | 0.5, 0.5, 0 | 369, 374, 384 | 4.0, 4.3, 4.4 | 20; 50, 18; 42, 17; 36 | 0 |
| New, with gateways beside nodes | 10 | 0.5, 0 | 333, 325 | 4.1, 4.1 | 26; **431**, 20; 42 | 0 |
| New, `--colocate-gateways=false` | 10 | 0.5 | 356 | 4.2 | 18; 39 | 0 |
| The same, before the larger cohorts | 10 | 0.9 | 376 | 4.3 | 20; 56 | 0 |
| New, with six gateways beside nodes | 39 | 0 | 321 | 4.6 | 24; 52 | 0 |
| New, beside nodes, with switches | 45 | 0.8 | 364 | 4.3 | 55; **510** | 143,000 |
| The same, before the larger cohorts | 95 | 3.4 | 345 | 4.6 | Timeouts | 2.4 million |
| New, `--colocate-gateways=false` | 39 | 6.5 | 318 | 4.3 | 79; 696 | 0 |
| `d6ad2008` | 39 | 12 | 277 | 4.3 | 521; 1,387 | 2.8 million |
| New, beside nodes | 39 | 16 | 330 | 4.0 | Timeouts | 6.7 million |

**The targets are missed.** CPU time fell by about 13%, to 325 µs, but p99 is 42 to 52 ms on a quiet host, and no better than before. The disk writes are unchanged at this rate; at 25,000/s, routing cut them from 8.2 to 5.4 KB.
With gateways beside nodes, one run had failed calls although less than one vCPU was withheld. Its turns without routing had a p99 of 156 ms too. We have no run of `d6ad2008` under the same conditions, and the cause is open.

## What stands in the way

| Target | Measurement |
|---|---|
| 300 µs | Six nodes take 187 µs, the gateways 92 and the generator 41. The profile is flat. Of 26 µs of a node with few leaders, applying takes 6.6, reads of the archive 2.8, the Go scheduler 2.6, flushes 1.8, sending 1.8 and the log 1.7. At this rate rows outweigh frames and syncs. |
| p99 of 30 ms | In the gateway, a transfer has a p99 of 45 ms: 12 in its cohort, 23 for its locks and 15 for its commit. Smaller cohorts shorten the first, and cost the CPU time back. |
| 4 KB | Three replicas write 2.0 to 2.6 KB [with archiving](../measurements/disk-writes.md), so six need 4 to 5 without any padding. Only a smaller row format lowers that. |
| 25,000/s through one gateway | Its loop takes 37 µs per transfer at 7,000/s: 10 for sockets, about 13 for the three reads, and the rest for the transfer. We did not shorten it. At 25,000/s the busiest of four gateways did 60% of their work, and 76% with cohorts of 10 ms. The others took the rest, and p99 was 22 to 30 ms. |

## No gain

| Attempt | Machine; rate | Without | With |
|---|---|---|---|
| Signing whole cohorts on the loop, so that all prewrites share one frame | Large; 25,000/s | 475, 462, 365 | 453, 471, 464 |
| Secondary commits wait 6 ms instead of 2 | Large; 25,000/s | 475, 462, 365 | 371, 476, 444 |
| Followers apply rounds of 256 KiB instead of 64 | Small; 7,000/s | 447, 411, 428, 366, 382 | 452, 410, 429, 406, 399 |
| A leader's pipeline of 2 entries instead of 16 | Small; 7,000/s | 447, 411, 428, 366, 382 | 476, 455, 419, 441, 394 |
| Routing only the transfers, with three gateways | Small; 6,000/s | 519, 557, 532 | 562, 531, 563 |

## A bug that the change of frames exposed

With fewer frames, the seed of `TestSlowFollowerBoundsTheUnappliedEntriesOfAllRanges` took another course, and a slow follower held 38 MiB of entries against a limit of 16.
The earlier code did so in one of twelve seeds. The backlog was measured once per tick, and 16 leaders can resend 32 MiB in that time. It is now also measured after every 2 MiB.
The twelve seeds then reach 19 to 26 MiB, because a replica that has applied all committed entries always accepts the next message.
