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

Delayed outcomes gain 5% on the small machine, and nothing measurable at 25,000/s. Routing gains on loopback because one gateway forms fewer and larger cohorts; there is no round trip to save.

The client's decoder of pages takes 6.6 to 9.0 µs and 15 allocations for a response with 25 entries, against 9.7 to 10.8 µs and 167 (`go test ./api/kalden/v1 -bench PageDecoding`).
In the cluster its gain was within the noise: the client took 51 µs per transfer with it, and 49 without.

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
