# Coordinating on several threads of one gateway

## Problem

A gateway's loop saturated before any other thread of a cluster. It took 6 to 8 µs per `peak` transfer and 12 to 16 per `mixed` one, mostly in cache
misses: another thread allocates a call, and the loop visits it about twenty times, with thousands of other calls in between. A backlog makes each visit slower,
so a gateway near its limit either keeps up or loses a quarter to half of its throughput.

## Options

| Option | Shared | Verdict |
|---|---|---|
| More gateway processes | Nothing | Scales best, and needs no code. Each process needs its own key, configuration and clients. |
| Independent loops with their own routers and connections | Admission | Not built. Excluded stores, superseded nodes, revoked keys, changes of the tails and recent outcomes would each need a protocol between threads, and a new loop would detect a dead node anew. At best it equals more processes. |
| One shard for writes and one for reads | Everything but the state of calls | Does nothing for `peak`, and failed one run of three. |
| **Four shards that take 128 calls in turn** | The same | Chosen, but only while the loop is saturated. |

A shard is a `txn.Client` whose loop, sender and oracle are proxies. The gateway's loop runs all shards with `RunParallel` at the end of its batch, and nothing else meanwhile.
It can therefore read their memory for a range recovery, they can read its routes and revocations, and the simulation runs the same code. The shards' operations join the same
requests and frames, so the nodes' batches do not shrink. Only the logs of outcomes and the table of recent reads needed mutexes.

## Results

`kalden bench --gateways 1 --accounts 50000 --entry-details=false` for 2.8 s after a ramp, on an otherwise idle machine with 32 vCPUs (AMD EPYC). The number of shards was fixed, and
the variants alternated. Rates are in thousands per second.

| Load | Variant | Served | p99, ms | Gateways' CPU per transfer, µs |
|---|---|---|---|---|
| `peak`, 160 | The loop alone | **122**, 161, **140** | 1,059, 66, 505 | 20, 15, 18 |
| | Four shards | 160, 160, 160 | 71, 82, 84 | 21, 21, 20 |
| | Two gateways | 160, 160, 160 | 47, 32, 32 | 21, 19, 19 |
| `mixed`, 85 | The loop alone | **44**, 84, 82 | timeouts, 55, 119 | 65, 30, 31 |
| | Writes and reads | 86, 84, **71** | 130, 84, 564 | 36, 36, 41 |
| | Four shards | 89, 85, 84 | 203, 45, 66 | 40, 41, 39 |
| | Four, 64 calls in turn, more threads per step | **71**, 85, 85 | 724, 73, 43 | 55, 41, 42 |
| | Two gateways | 85, 85, 85 | 32, 24, 30 | 51, 51, 49 |

With shards the loop's thread takes 4.7 µs per `peak` transfer, which bounds a gateway at about 210,000/s. So **the limit is raised by a third, and not removed**, and a second
gateway remains the better remedy. Admission, routing, TLS and the hand-over stay serial. Shards also take a third more CPU time than a loop that keeps up.
The first policy therefore used them only after 100 ms in which the loop was 85% busy.

In a whole cluster, with that policy, `peak` at 320,000/s had a p99 of 84, 68 and 72 ms and took 74, 69 and 73 µs with three gateways, which used shards, under a profiler.
With four it had 45, 44 and 51 ms, and took 62, 61 and 63 µs. `kalden bench` therefore starts one gateway per eight cores instead of ten.

With four gateways, default pages and 200,000 accounts for 6 s, all 32 vCPUs are nearly exhausted:

| Load | Shards | Served | p50, ms | p99, ms | Gateways' CPU, µs |
|---|---|---|---|---|---|
| `peak`, 380 | Never | **265**, **321**, 383 | 1,320, 542, 21 | timeouts, timeouts, 82 | 22, 19, 17 |
| | From 85% on | **311**, 383, 383 | 717, 26, 27 | timeouts, 69, 99 | 23, 22, 22 |
| `mixed`, 190 | Never | 190, 190, 190 | 28, 25, 22 | 94, 80, 75 | 43, 44, 45 |
| | From 85% on | 188, 190, 189 | **68, 31, 59** | 136, 88, 136 | 50, 51, 50 |

So that policy did harm where the loop would have kept up: a loop fills its time with smaller batches, and its utilisation says little about its reserve.
The present one also requires that a batch takes 5 ms on average. Its only series ran on a busy host, which withheld 9 to 121 vCPU-seconds from each 30 s, so **that threshold is not calibrated**:

| Load | Served without shards | With the present policy |
|---|---|---|
| `peak`, 190, through one gateway | 124, 116, 140 | 125, 152, 195 |
| `peak`, 380 | 218, 297, 386 | 269, 299, 318 |
| `mixed`, 190 | 137, 187, 191 | 185, 185, 191 |

## Failures and wrong guesses

- We expected a serial part of a quarter. It is nearly half, because each line that one thread writes and another reads costs about 100 ns between these processors' core complexes.
  Proxies that the shard allocated cost the loop 1.5 µs per transfer in results alone. It now allocates them itself and prefetches the lists, for 0.8 µs.
- A step ends only when its slowest thread has. On a host that withheld up to 30 vCPU-seconds from a 27 s series, shards served 98,000 to 150,000 of 150,000/s, and the loop alone 99,000 to 118,000.
- Helper threads that do not poll for the next step save 0.7 to 1.4 µs per transfer. That series could not tell their throughput apart (114,000 to 145,000/s), so `RunParallel` is unchanged.
- Offering far more than the limit with a timeout of 1 s measured only the retries: all variants fell below 55,000/s.

## A race with the reads of evidence

An independent tester, a model, found that shards also started the tasks of feeds, receipts and audits, which use the loop's sealer and router.
The race test had only ledger calls. Such a call now implements `LoopCall`, and always starts on the loop.
