# Reads beside transfers

## Problem

Reads at three times their capacity should be refused early, and leave transfers within twice their usual p99. [Sharing between identities](fair-admission.md) left these gaps:

- Online reads filled a window of 300 ms, and yielded only to other identities, after 2 s.
- A stream stopped reading at 64 MiB of estimated results, which is 2,000 pages. Its excess aged unread, and was never refused.
- The lookup of a receipt and the conversion of a feed page ran outside admission control. A feed page cost 32, whether it had one record or 4,096.
- A waiting receipt held a coroutine, and one that waited for witnesses woke five times a second.
- A proof from a cached bundle cost as much as one that reads 256 records. After a release, most waiting receipts were refused and repeated.

## Choice

| Part | Rule | Rejected on paper |
|---|---|---|
| Online reads | During a *surge* they use the yield window. It starts when their arrivals have grown by half more than those of writes and the expected latency has doubled, or when they are overloaded at a high latency. | Always yielding: reads would starve behind the writes after each failover. A priority on nodes: the delay also arises on the gateway's loop and in the kernel's scheduler. |
| End of a surge | A trial lifts the limit after 1 s, unless the overload is evident, and then once a minute. | Comparing arrivals with the capacity: the Go client withholds calls, so a gateway cannot see the demand. |
| Streams | During a lasting surge, messages beyond the 64 MiB are refused. | Reading ahead to learn each message's age, which takes 75 MB at 200,000 excess pages/s |
| Receipts, feeds | Each step is bulk work, with a cost that follows its records. Waiters are callbacks that share one poll. | A smaller limit on waiting receipts: a refusal that is repeated every second costs more than the wait. |

Nodes keep their [own bounds](overload.md#reads-of-the-archive). Their delay shrinks the yield window of every gateway.

## Results

In the model of `read_surge_test.go`, with a capacity of 100,000 calls/s, the transfers' p99 is 1.6 times the usual one, and reads get 98% of the idle capacity.
Transfers exceed twice the usual p99 for less than the first third of a second.

No quiet machine was available. The real figures are single runs, with the cluster and the clients on three vCPUs that other work shared.
`TestReadsAtThreeTimesCapacitySpareTransfers` of `benchmarks/unary` has a gateway of one CPU and a round trip of 10 ms. No transfer failed.

| Reads | Usual p99, ms | In the first 3 s | Afterwards | Goodput of reads |
|---|---|---|---|---|
| Pages of 25 entries on a stream | 61 | 149 | 123 | 89% |
| The same over HTTP | 73 | 289 | 150 | 105% |
| Pages of 1,000 entries | 56 | 81 | 84 | 52% |
| Feed pages | 66 | 97 | 109 | 48% |
| Receipts | 66 | 91 | 70 | 55% |

On loopback, the change took the p99 beside the stream from 112 to 48 ms, and beside pages over HTTP from 457 to 131 ms; the usual p99 was 20 to 25 ms.
Beside large pages, feeds and receipts it went from 38, 24 and 13 ms to 79, 52 and 63 ms, while the usual p99 went from 12, 12 and 22 to 32, 24 and 26 ms. That shows no gain.

With 7,000 waiting receipts, the gateway's peak memory fell from about 740 to 610 MiB. The script passed one of two runs before the change, and one of two after it.
The failed later run, at a load average of 104, had a p99 of 173 ms against a limit of 148, and fetched only 5,105 receipts in time.

## Wrong guesses

- **Waiting until completed items are slow.** They show a queue only after passing it, and it has tripled by then. At a latency of 30 ms, transfers were slow for 560 ms. Comparing the work in flight with what the samples show to fit gave about 200 ms.
- **Letting reads keep as much in flight as writes have.** The delay inflates that amount, which spoiled the baseline: transfers were slow for 2.5 to 2.8 of the first 3 s.
- **Trusting the first probe after a gradual overload.** It timed out before the queue had drained, and the target stayed at 191 ms instead of 32 for five more seconds. A slowly rising copy of the target now replaces it.
- **A trial that grows until the backlog is gone.** Draining needs more than the arrival rate, so reads that fit failed their trial. It now grows only while the backlog does not shrink.
- **One latency limit for starting a surge and for ending a trial.** At twice the target, one stream tripled the p99 without a surge. At 1.25 times, reads that fit at twice their unloaded latency were refused for good.

## What remains

- A gradual overload delays transfers by up to 0.7 s until its first reads are refused, which took 5 s in the model.
- Unary reads that exhaust a gateway's CPU wait in their sockets, where admission control does not see them. Unary transfers of the same identity wait among them.
- The garbage collector marks for 100 to 300 ms on three CPUs beside 7,000 connections.

## A surge that never ended

On six nodes, `app` at 50,000/s failed a million reads in 19 s, while 60,000/s after a ramp failed 4,066. The benchmark posts its initial transfers and then starts all reads at once, which counts as a surge.
Ordinary reads at that load fit only at over 2.4 times the unloaded latency, so each trial failed, and the surge's own refusals kept it going. The model shows the same, with 178,000 refusals in 10 s.

Reads that cost at most eight times as much as the arriving transfers now start no surge; those of `app` cost about four times as much.

- A least target of 25 ms was rejected on paper, because it would triple the latency of a lightly loaded cluster.
- Applying the factor to the end of a surge was rejected too, because the Go client withholds calls and so hides its demand.
- Applying it also to the growth that protects the baseline failed: transfers were slow for 510 ms instead of 210.

## Work outside admission control on a saturated gateway

`TestReadsAtThreeTimesCapacitySpareTransfers` failed in three CI runs, for feed pages and once for pages over HTTP. The first guess was a regression from the
ordinary-rate rule above. It was wrong: the commit before that rule had the same p99 of 209 ms beside feeds, against a limit of 244, and CI's other clusters decided the result.

A profile showed that protojson took 53% of the gateway's CPU time for feed pages, after the page had left admission control. The encoding is now part of the
admitted task, and uses the encoder of statement pages. In single runs, capacity rose from 53 to 83 pages/s, and the transfers' p99 fell from 217 to 91 ms.

Pages over HTTP/1.1 filled the run queue instead: a tick released about 80 connections whenever at most 32 goroutines were runnable, and each of a transfer's five steps waited behind them.
The runs below shared eight cores with two other clusters at most, and the usual p99 was 63 to 99 ms.

| Connections released per tick and processor | Pages/s | p99 of transfers, ms |
|---|---|---|
| By bytes only, if at most 32 are runnable | 5,100 to 5,500 | 168, 246, 213 |
| 32, if at most 32 are runnable | 5,200 to 5,600 | 151, 191, 185 |
| 32, if at most 16 are runnable | 5,600 to 5,900 | 160, 104, 197 |
| 32, if at most 4 are runnable | 4,900 to 5,400 | 107, 99, 182 |
| 16, if at most 8 are runnable | 3,300 to 3,800 | 124, 134, 251 |
| **Until 32 are runnable** | 5,500 to 6,700 | 117, 130, 113, 108 |

The test compares two latencies that it measures seconds apart, so it now runs in CI's stage for timing assertions. Its load and limits are unchanged.
