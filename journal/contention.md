# Transfers that compete for money

R is a round trip. Unless marked, figures come from `BenchmarkSimulated` in `benchmarks/contention`, with R = 10 ms and one seed.
Variants that should not differ did so by up to 15%. [Performance](../docs/performance.md#contention) describes the scenarios.

## Problem

A retry locked its debits one at a time, in account order, and an account had one reservation, whose holder repeated its
prewrite every millisecond. That avoided livelock, but each debit cost 2 R, during which the earlier ones rejected everybody else.

| Scenario | Ordered retry | Now |
|---|---|---|
| 128 debits that find their credits locked | 507 R, after one expired deadline | 8.5 R |
| 128 postings from 64 clients at a balance of 3,000, over 3 s; high balances give 1,066/s | 31/s | 250 to 290/s |
| An empty account with 90% debits, p99 | 310 R after 3 s | 44 R after 5 s |

## Design

A model of the commit protocol proposed four rules, and predicted 8 R for the first row, a mean of 23 R for the second and a p99 of 32 R
for the third: release all accounts and retry in parallel; leave reservations that are ordered by age; let the leader hold its answer until
a retry would be admitted; reject credits while the waiting debits exceed all the money. It ruled out wound-wait, in which a waiting transfer
keeps locks that block a merchant's reads, and reservations beyond the balance on a first attempt, with which hopeless debits raised the p99
of `mixed` from 5 to 9 R. No scheme takes a constant time: exact outcomes are a maximal independent set of the conflicts.

Three things differ from the model:

- **The snapshot and the wait are two parallel reads,** not one. The snapshot is the ordinary one, and a retry need not wait for it.
  A wait that proves a refusal is followed by a fresh timestamp, so that no backup holds a refusal without its cause.
- **Reservations expire after 500 ms,** without a check of the primary. The model has no unreachable primary. One stuck lock
  would otherwise keep its waiters' reservations, and with them the whole account, blocked until their deadlines.
- **Credits wait much later.**

## When credits wait

I first rejected a credit as soon as the claims exceeded the money, as the model does. Its latencies were as predicted, but nobody had
counted the refusals. Among 20 accounts that pay each other, a delayed credit also delays its own debit and starves the next account,
and **half of all transfers were refused instead of 4%**. Each refusal was exact, and useless to the customer.

| Factor on the money | Run | Busy accounts: refused | p99 | Empty account, 50% debits: refused | 90% debits: p99 |
|---|---|---|---|---|---|
| 1 | 2 s | 49% | 74 R | 5% | 43 R |
| 2 | 3 s | 28% | 53 R | 0.01% | 38 R |
| 4 | 3 s | 8% | 82 R | 0.01% | 46 R |
| None | 3 s | 3.5% | 81 R | 0.01% | 291 R |
| **8** | 5 s | 6 to 9% | 97 to 122 R | | 44 to 49 R |
| None | 5 s | 6.3% | 129 R | | 455 R |

Eight costs almost no refusals and still bounds the queue. Exempting the credits of retries, at a factor of 1, still refused 37%.

## What each part gains

| Change, by itself | Effect | Kept |
|---|---|---|
| A wait counts the credits whose commit is only queued | Busy accounts: p50 57 to 35 R | Yes |
| Another snapshot, instead of a retry, when a waiting debit loses its cover | 128 postings at a balance of 1,000: 271 to 430/s | Yes |
| The same when that happens during the first snapshot, and nothing else waits | 128 debits: up to 1.2 R slower | No |
| Released debits leave reservations too | No change of rate. Without it, a transfer with two debits loses one account while it waits for the other. | Yes |
| Retries take precedence over all first attempts, whose prefetched timestamps can be 100 ms old | Nothing, also at R = 1 ms. I had expected a gain there. | No |
| A write visits only the first waiter, and reservations are contiguous | An empty account at 30,000/s and bursts: 3.8 to 2.2 s of CPU time in `Apply` | Yes |

## What remains

A debit cannot spend a locked credit, so money moves at most once in about 6 R. Twenty accounts with 500 each and a mean amount of 50
then carry about 3,000 transfers/s at R = 10 ms, and at that rate they queue. Only commits that depend on each other would lift that limit.
