# CPU time of the gateway and the client

## Problem

A gateway used about 50 µs of CPU per transfer and `kalden bench` about 9. At 300,000 transfers/s that is 18 of
32 cores. The aims were 15 and 4 µs. [Batch signatures](batch-signatures.md) removed the largest part.

Unless stated, the figures are from `kalden bench --accounts 50000` for 3 to 8 s, with 3 nodes and 2 gateways on an
otherwise idle virtual machine with 32 vCPUs (AMD EPYC). Variants alternated, and every run is listed. CPU times are
µs per transfer. Most variants were temporary switches in one binary. The nodes changed between tables, so compare
only within one.

## Most of the rest is thread wake-ups

| `peak` at 150,000/s | Client | Gateways | Nodes | p99, ms |
|---|---|---|---|---|
| 4 gateways | 6.5, 6.7, 6.5 | 28.4, 30.3, 29.8 | 75, 76, 76 | 79, 47, 56 |
| 2 gateways (now the default on 32 cores) | 5.3, 4.9, 4.7 | 20.1, 19.0, 17.9 | 77, 71, 68 | 47, 40, 53 |
| 1 gateway | 4.0, 3.8, 3.8 | 14.7, 14.1, 14.3 | 61, 58, 58 | 83, 78, 113 |
| 2, without the batch interval | 7.1, 6.0, 5.7 | 22.5, 24.2, 22.1 | 101, 81, 76 | over 4,000, 47, 57 |
| 2, batch interval of 2 ms | 5.1, 4.5, 4.7 | 18.7, 17.2, 17.6 | 70, 64, 65 | 65, 58, 61 |
| 2, client with 32 threads | 6.3, 6.0, 5.8 | 19.8, 18.9, 18.1 | 77, 72, 69 | 44, 48, 76 |
| 2, with `GOMAXPROCS` 2 | 5.1, 4.9, 5.1 | 17.9, 16.9, 17.2 | 75, 70, 72 | 51, 53, 55 |
| 2, huge pages for the gateway's and client's heaps | 5.4, 5.1, 5.3 | 19.7, 19.0, 19.2 | 77, 73, 73 | 47, 58, 45 |

The first three rows fit 0.73 cores per gateway plus 9.5 µs per transfer. One gateway carries 150,000/s, but
not within the latency target. With two, 200,000/s cost 18.5 to 19.7 µs in the gateways and 5.7 to 6.0 in the
client, so **the aims are missed** at the rates that the cluster reached.

- **Batch interval (chosen: 1 ms, only with 1,024 calls in flight).** It saves 17% in the gateways and 10% in the
  nodes, which get fewer frames, and raises p50 from 16 to 23 ms. The table's threshold was 512; it was doubled, so
  that the bank's peak stays below it. A fixed interval gains little there: `mixed` at 25,000/s on one gateway had
  p50 10.8 ms and 78 µs without one, and 11.6 ms and 74 µs with 250 µs (one run each).
- **Client threads (chosen: 2, and one per 200,000 calls/s)** save 1 µs.
- **Huge pages** gained nothing, although cache and TLB misses lead the profile of the loop. Not kept.
- **Signing up to three signatures on the loop (kept).** `mixed` at 25,000/s: the gateways used 145, 143, 145 µs
  before and 143, 127, 141 after; p50 was 10.6, 9.1, 9.8 ms before and 10.3, 10.4, 10.4 after. I expected lower latency
  and did not get it.
- **One allocation for a balance read in the coordinator, and one map entry per message in the client (kept).** Each
  was over 5% of a profile taken under overload. Together they gain nothing measurable on `mixed` at 70,000/s: gateways
  50.8, 51.3, 51.4 µs before and 52.4, 51.2, 51.6 after; client 22.4, 22.6, 22.5 and 22.7, 22.3, 22.6.

A profile of a saturated machine misleads twice: wake-ups are cheap when no core is idle, and the long queues of
overload cause cache misses that a sustained rate does not have. Per-process `perf record` also inflates every
context switch; record by CPU instead.

## Latency

[latency.md](../measurements/latency.md) continues this, and replaces the fixed batch interval.

The target of p50 <= 3 ms for `mixed` at 25,000/s is missed: it is about 10 ms, and 7 ms with the data in memory. A
transfer on an idle cluster takes 3.3 ms, of which two syncs explain 0.4. A lookup, which is three round trips on
loopback, takes 0.7 ms. The rest is wake-ups, at each goroutine hand-off in every process.

Go's timers round up to 1 ms in an idle process, which delays the load generator and the client's linger. A precise
timer without linger, with one thread each for the client and the gateway and two per node, gave p50 10.2 ms against 10.5
(one run each), and raised the client's CPU time from 17 to 29 µs. Not kept.

## The admission window caused a collapse

I looked for a window that was too small, and found one too large. A cluster that carried 200,000/s delivered far less
once it was overloaded, with 200 ms of work in flight. With a temporary limit on the calls in flight, at 300,000/s offered
(one run each):

| Limit per gateway | None | 8,192 | 8,192, no batch interval or thread limit | 4,096 |
|---|---|---|---|---|
| Transfers/s | 146,000 | 223,000 | 226,000 | 206,000 |
| Nodes, µs | 85 | 73 | 74 | 70 |

The window now has a maximum of 8,192. Unlike the temporary limit it exempts stalled calls, and it has not been
measured again in that form. Why throughput falls with more in flight has not been found. The price is a limit of
8,192 calls per latency, such as 80,000/s per gateway at 100 ms.

## The sealer fell behind

It read one page of about 4,000 records per round trip. Nine seconds into a run at 200,000/s, the sealing lag was 3.3
and 3.2 s (a third run collapsed for the reason above). With eight concurrent pages once 400 ms of backlog exist, it
was 1.9, 2.2 and 1.9 s, with p99 of 80, 100 and 64 ms against 96 and 80. Under overload it still lags by 5 to 7 s at that
point. Longer runs have not been measured.

## Other calls

`benchmarks/calls` found two gaps that were cheap to close. The times before are from a busy machine, one run each.

- **A receipt** took 20 ms, because it read one bundle per round trip, some of them twice. A 16-ary search and one read
  for all hashes of the proof give 6 ms on the idle machine, where a round trip is about a fifth shorter.
- **Encoding 10,000 results as JSON** took 49 ms with `protojson`, and takes 10 ms with a loop over the field
  descriptors, which a property test compares with it.

Decoding such a batch still takes about 50 ms. Splitting it for parallel decoding takes 18 ms by itself, and a second
parser would have to repeat all of `protojson`'s rules for bad input, so it stays.
