# Load generator

## Problem

`kalden bench` shares the machine with the cluster, so its CPU counts against the throughput. It has to reach
500,000 transfers/s for minutes with bounded memory, must not hide a stall, and must still check every answer.

## Options and choices

| Question | Options | Choice |
|---|---|---|
| Sending | A goroutine per call; a fixed number of callers; schedulers over the client's asynchronous API | One scheduler per 200,000 calls/s. Fixed callers slow down with the cluster, which hides stalls; a test blocks a scheduler for 300 ms and checks that p99 shows it. |
| Misses | Leave them out; use their real latency; count them as a timeout | At least 5 s. A refusal for overload is fast, so its real latency would improve p99 as the cluster gets worse. |
| Throughput | Answers over the time to the last answer; answers that arrive in the measured window | The window, after a warm-up at the same rate. One straggler would otherwise change the rate. The result can exceed the offered rate slightly (25,036/s for 25,000/s). |
| Record of transfers | Keep all (48 bytes each, 2.9 GB for two minutes at 500,000/s); keep balances and a sample | One atomic counter per account, which catches a lost or doubled transfer, and a sample for evidence. Two errors that cancel on both accounts would escape the balances. |
| Sampling | A reservoir per scheduler; the lowest random request keys | The lowest keys: one atomic load for most transfers, and uniform across schedulers and runs. When the sample has doubled, the limit is halved instead of sorting on the result path. |
| Several processes | Shared accounts; separate accounts | Separate, by namespace, because a process can predict only its own balances. `--shared-merchant` keeps the one hot account common and checks its statement instead. |
| Search | Bisect with full runs; short probes and a full confirmation | Probes. A probe stops once 1% of its planned transfers are late, since it cannot recover. |

A call that the client refuses is a miss, and is offered again in the next slot instead of a newly drawn one
([overload.md](overload.md#the-clients-memory)).

Only the chosen options were built; the others were rejected by the reasoning above.

## Measurements

32 vCPUs (AMD EPYC) that other work was using at the same time, so the figures are upper bounds.

- The generator alone costs 0.56 µs and 3 allocations per `peak` transfer on a million accounts
  (`go test ./internal/testing/workload -run '^$' -bench Generator`). It has not yet been run against a cluster at 500,000/s.
- The whole `bench` process costs far more at a low rate, because batches are small: 22-25 µs per transfer at 25,000/s
  over four gateways, 40% of it in the kernel.
- **Wrong guess:** that this is mostly idle Go schedulers spinning on 32 cores. Three alternating runs of 75,000
  transfers each took 1.65-1.85 s of CPU with `GOMAXPROCS` 32, 1.68-1.76 s with 4 and 1.27-1.40 s with 2. Only a setting
  too low for high rates gained anything there. On an idle machine the limit does matter, and `bench` now sets it
  by the rate ([gateway-speed.md](gateway-speed.md)).
- One stall fails a short probe. In a search on six cores, 16,000/s failed with a p99 of 59 ms and then passed with
  40 ms, and the final rate was 21,120/s. The failure that ends the doubling therefore has to occur twice.
