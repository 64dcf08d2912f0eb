# One scheduler for admission

## Problem

After a surge of four to six seconds, 40 to 80% of the calls kept failing at a load that the cluster had carried before.
The [earlier design](reads-beside-transfers.md) limited an overloaded flow to a window of 1.6 times the unloaded latency. Latency rises long before
capacity, so that window refused a load that fits, and each refusal renewed the overload state. Three further causes were independent of it:

- Queues started every call that had not yet expired, oldest first. With timeouts of 300 ms, attempts took their locks, expired and were repeated.
- A stream stopped being read at 64 MiB of estimated results, so its excess aged where nothing could refuse it.
- Each accepted socket got a handshake, and at the limit a scan of all connections. Those took 28 and 37% of a gateway's CPU time.

## Choice

| Part | Rule | Rejected on paper |
|---|---|---|
| Limit | Each identity and kind of call measures its latency L beside its work in flight W, and may have W × target / L. A quarter of all work is divided anew by weight in each round trip. | One window for all: slow pages would shrink that of transfers. An additive term per weight, as in FAST TCP: it converges in 25 round trips. |
| Stalled calls | They raise W, but L only up to 500 ms and only once they are served, so they displace nothing. That replaces the estimates of congestion and of newly stalled work. | |
| Yielding | A flow yields while its arrivals exceed the rate that it was served at the full limit. Arrivals do not depend on the limit, so the state cannot sustain itself. | Never yielding: a polite identity's p50 then rose from 19 to 223 ms. |
| Queue | In order for up to 1 s. After a drop the newest goes first, and a call that has waited starts only with 1.5 times the mean latency left. | Always the newest first, which would refuse the oldest calls of each failover |
| Streams | A small page reserves its result when it starts, so waiting pages take little memory, and the stream is always read. | Refusing after the stream was paused for 500 ms, which refuses closed loops |
| Go client | It reports the calls that its throttle withholds. | |
| Handshakes | Half of the CPUs, newest first, and 250 a second each while calls wait. A permit ends at the first write, so a slow client cannot hold it. | |
| Bulk writes | Their rate falls in proportion to a reader's backlog divided by its rate, between 3.5 and 7.5 s. | The reader's present lag: at three times its rate, that reaches 15 s although writing stops at 5 s. |

## Results

Six nodes and two gateways shared four CPUs of a busy machine. Each figure is one run with the change, beside two earlier ones without it.

| Case | Calls that failed afterwards, before | With the change |
|---|---|---|
| Transfers at 200% for 6 s, and then at 70%, beside a second identity | 44%, 40% | None after 1 s |
| Timeouts of 300 ms with ten retries, after a pause of 2 s | 78%, 58% | None after 2 s |
| An HTTP/1.1 pool after a pause of 2 s | 79%, 48% | None after 2 s |
| Reads at 160% for 6 s, and then at 50%; earlier 150% and 40% | 64%, 66% | None after 1 s |
| Goodput of reads with `app` at 200%, as a part of the closed loop's | 3%, 1% | 180%, through larger batches |

`kalden bench` on 32 idle cores, in three alternating pairs:

| Load | Before | With the change |
|---|---|---|
| `app` at 30,000/s: p99 in ms; gateways' µs per transfer | 25, 22, 18; 115, 122, 118 | 24, 18, 20; 109, 116, 115 |
| `app` at 40,000/s with a round trip of 6 ms: the same | 75, 70, 76; 83, 84, 86 | 75, 86, 70; 85, 86, 81 |
| `peak` at 600,000/s: transfers/s | 245,000, 254,000, 261,000 | 268,000, 251,000, 265,000 |

Batches beside 12,500 online transfers/s on another gateway, at a round trip of 2 ms and a usual p99 of 25 to 28 ms, **miss** the target of a quarter more:

| Scheduler | Online p99, ms | Transfers/s of the batches |
|---|---|---|
| Before | 64, 41, 45 | 90,000, 86,000, 98,000 |
| With the change | 43, 61, 38 | 83,000, 97,000, 60,000 |
| The same with a target of 1.2 times the baseline instead of 1.6 | 51, 54, 72 | 47,000, 64,000, 93,000 |

In `BenchmarkIsolation`, another identity's batches ran at 72,000 to 98,000/s with the change alone, and at 58,000 to 92,000/s before it, in six runs each.
A later commit, which also had an index that no longer yields, reached only 56,000 to 63,000/s in three runs. That cause is not confirmed.

A soft limit of the heap took a gateway with 9,900 HTTP/2 connections from 1,358 MiB to between 940 and 1,000. The bound of 922 is **missed**: the connections' own
TLS records, frames and stacks take 720 MiB. Deducting 20 KiB for each from the memory budget refused half as many calls again and gained nothing.

## Wrong guesses

- **Cubing the headroom, so that a cluster at 240 ms reaches its load in time.** A slow cluster then overshot to 476 ms. The limit now doubles only while latency has not risen.
- **Capacity as the peak of W / L.** That ratio varies by a factor of two between round trips, so 1.6 times the capacity never counted as excess. It is now the count of results in 600 ms.
- **Probes of the baseline on each gateway's own schedule.** Each measured beside the other's work, and a polite identity's p50 stayed at 100 ms. At multiples of 5 s of the system clock it is 45 ms, against 15 ms without the overload.
- **Pacing by the target latency.** Reads take a fraction of the transfers' latency, so they never filled their window, and it never grew: 10,000 reads/s of 70,000 in the model.
  Pacing large pages by their own latency in turn tripled the p99 of transfers, because their encoding follows their completion.
- **Counting the whole latency of late results.** With half of the calls 2 s late, they lowered the limit, which removed the quick results that would have raised it. A sample now counts up to 500 ms, and stalled calls do not count while others are quick.
- **Receipts as ordinary online calls.** On a saturated gateway their excess stays in the sockets, so they never yielded, and the p99 of transfers was 160 to 187 ms against 58.

## What remains

- A flow yields only once it has measured the capacity, so others are slow for the first 0.4 to 1.5 s of an overload. The surges of the earlier design took 0.2 to 0.3 s in the model, for reads alone.
  Each later measurement costs another second: once after about 2 s if the excess is small, and then about once a minute.
- Where latency rises long before capacity, an identity that yields gets a third of the capacity or less, and one that runs at 70% without an excess triples the latency of the others. Only priorities inside the nodes could separate them.
- With a cold cache and 1 GiB per node, 60,000 transfers/s on separate machines failed 23% of the transfers and 72% of the reads. The nodes refused those reads, and such a quick refusal counts as a result here, so it lowers no limit.
- A timeout counts from a call's arrival at the gateway. Unary calls that exhaust its CPUs still age unread in their sockets.

## Large feed pages in JSON

After the batched read of the log, `TestReadsAtThreeTimesCapacitySpareTransfers/feeds` failed: the p99 of transfers was 251 and 274 ms, against a limit of about 220 and a usual 58.
A page had become cheaper for the pacer, so the test's gateway of one CPU now served 58 pages a second instead of 35, and the scheduler's target for the mean did not bound the p99. Each option ran twice:

| Option | p99 beside feed pages, ms | Beside a stream of statement pages, ms |
|---|---|---|
| d6ad2008 | 75, 71 | 92, 90 |
| The scheduler alone | 82, 73 | 168, 165 |
| A sample above the target weighs 4 times; 12 times | 179, 123; 199, 185 | 157, 147; 146, 146 |
| A target of 1.3 times the baseline; it fails two model tests | 162, 170 | 147, 167 |
| **A large page runs alone,** at 19 pages a second | 76, 74 | 159, 140 |

The last is used for JSON only. A gRPC consumer at 60,000 records/s needs several pages in flight, and an overload by such pages was not measured.
The stream of statement pages remains a regression of the scheduler: its onset has a p99 of 230 to 340 ms instead of 110.
