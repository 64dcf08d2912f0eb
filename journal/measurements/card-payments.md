# Card payments, and the checks of the new records

## The rate of `cards`

The goal is 40% of the rate of `peak`, with a hold and its capture counted as one payment. A payment is two transactions, so 50% is the
bound. A capture also read the hold's record and then its cell, which made eight round trips instead of five.

The machine had 32 vCPUs and a load average of 60 to 130 from other work. A first search found 127,000/s for `peak` and 31,000/s for `cards`,
but the load had doubled between the two. Latency ended the search, not CPU time.

| Simulated, 3 nodes on virtual machines | p50; p99 at 20,000/s, ms | First capture, ms | Later captures, ms |
|---|---|---|---|
| `peak`, or a hold | 20.0; 30.4 | | |
| Read the record, then the cell | 30.4; 46.8 | 24.0 | 23.4 |
| Assume the cell's first version | 26.4; 36.8 | 20.2 | 34.5 |

The compare-and-set of the cell makes the assumption safe, also for a refusal, but a wrong one costs a whole attempt. So only a final capture
and a void assume; a capture that keeps the rest is probably one of several.

| Real processes, three alternating runs of 5 s | p50, ms | p99, ms | CPU per payment, µs |
|---|---|---|---|
| `peak` at 120,000/s | 16, 21, 12 | 48, 92, 44 | 107, 112, 104 |
| `cards` at 48,000/s, reading the cell | 44, 30, 30 | 94, 75, 134 | 295, 283, 296 |
| `cards` at 48,000/s, assuming it | 33, 28, 28 | 67, 80, 63 | 274, 273, 287 |

Those runs missed the goal. The gateway's profile is flat. On nodes, cell writes take 17% of the CPU time, and 11% is the lookup of a cell's
present version, which for a new hold searches the retained column and every period on each replica. A bound on the record IDs that a shard has seen could skip that; it was not tried.

## On a quiet machine

`peak` at 150,000/s, in three alternating runs of 15 s, took 109.2, 109.6 and 110.1 µs of CPU time before holds (`97e7137`), and 109.1, 107.9 and 105.7 µs with them
and other changes (`ca4bf61`). The limit was 3% more. In runs of 20 s, `cards` had a p99 of 38 ms at 60,000/s and 72 ms at 80,000/s;
[the rate between them](../../docs/reference/performance.md#sustained-rates) held for a minute.

## Verifying

`evidence.AccountState` and `HoldState` define the rules once. The verifier's events for a hold, and for a reversal, are keyed by the transfer ID that they
refer to, so they meet the original record in one partition. A transfer keeps only a randomly keyed 64-bit hash of its reversal's postings.
CPU time per record was 8.2 and 7.8 µs before, and 7.6 µs twice afterwards, on 400,000 records.

## Auditing

The audit sums hashes of facts in constant memory, and reads the log in no order. Not all new state is additive:

| State | Method |
|---|---|
| Held amount | The amount is the weight of one fact per account. |
| A hold's newest record | Each record adds its own fact and cancels its predecessor's. |
| A pending hold's content | A record does not show that it is the last, so the stored versions are scanned first into a temporary table. |
| Status and limit | The last write wins, so a temporary table sorts the writes. A map would have taken about 60 bytes per changed account. |

A first version derived the expected rows with the restore's code. The audit then could not have found a fault in it, so it derives them from the records itself.

## Roles

`post` can already open an account that may go negative, but must not lift a court order, so updates need `manage`. In a stream, a missing role
gives one item `INVALID`: ending the stream would fail every other call of that client, and `NOT_ATTEMPTED` would be retried.
