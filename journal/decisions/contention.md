# Transfers that compete for money

R is a round trip. Unless marked, figures come from `BenchmarkSimulated` in `benchmarks/contention`, with R = 10 ms and one seed.
Variants that should not differ did so by up to 15%. [The last section](#all-scenarios) describes the scenarios.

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

## All scenarios

Each scenario runs for 2 s on 3 nodes and 2 gateways, and then verifies all balances. Random amounts are 1 to 100. The figures are of
commit `fa37293`. The first two columns are simulated, in round trips (R) with the client's. The others are real processes and the Go client:
p50 and p99 in ms, each the median of three to five runs, and the worst p99 in parentheses. The loopback runs of both versions alternated.
**Other work overloaded the machine** (load average 19 to 310), so they show only large differences.

| Scenario | p50; p99, R | Refused | Round trip of 10 ms | Loopback | Loopback, `bfd9a3f` |
|---|---|---|---|---|---|
| 128 debits, sent when their credit is acknowledged | 5.2; 5.5 | 0% | 60; 79 (119) | 8; 18 (182) | 8; 33 (252) |
| The same, sent halfway through the credit | 8.5; 10.5 | 0% | 106; 139 (167) | 14; 38 (64) | 307; 400 (654) |
| 64 clients, 128 postings over 256 accounts, high balances | 5.4; 6.2 | 0% | 113; 346 (374) | 46; 92 (196) | 37; 78 (247) |
| The same, balances of 3,000 | 15.9; 41.6 | 15% | 210; 824 (931) | 103; 286 (560) | 36; 1,612 (2,879) |
| Of 1,000 | 10.1; 48.9 | 84% | 222; 978 (1,464) | 62; 246 (1,946) | 230; 1,614 (5,413) |
| Of 300 | 7.7; 34.4 | 99% | 179; 561 (840) | 58; 127 (2,368) | 73; 796 (1,089) |
| 10,000/s, 10% beyond the balance | 5.5; 6.1 | 10% | 113; 181 (272) | 21; 73 (238) | 12; 34 (176) |
| 30% beyond it | 5.5; 6.4 | 30% | 123; 204 (337) | 18; 53 (206) | 10; 23 (162) |
| 5,000 debits of one account at once | 7.1; 7.6 | 0% | 159; 224 (365) | 79; 121 (269) | 36; 53 (268) |
| The same, with money for half | 11.4; 13.1 | 50% | 206; 333 (429) | 114; 192 (378) | 127; 215 (261) |
| 3,000/s on one empty account, 60% debits | 8.4; 43.2 | 17% | 115; 495 (748) | 37; 185 (390) | 35; 1,383 (1,717) |
| 90% debits | 14.1; 41.6 | 74% | 230; 597 (663) | 47; 146 (409) | 446; 1,927 (2,628) |
| 30,000/s, 60% debits | 7.6; 32.4 | 23% | 1,040; 2,661 (3,658) | 258; 1,126 (4,673) | 87; 2,003 (2,124) |
| 3,000/s among 20 accounts with 500 each | 16.4; 60.9 | 4% | 453; 1,195 (2,363) | 28; 165 (656) | 29; 214 (1,454) |

With 128 postings, high balances gave this multiple of the rate of the slowest low balance: 3.7 in the simulation; 2.2, 2.8, 2.8, 3.5, 3.6 at 10 ms;
2.4, 2.5, 3.1, 14.0 on loopback; and 11.8, 18.7, 21.6 with `bfd9a3f`. The goal is 5.

One empty account at 30,000/s was **not sustained** at 10 ms, nor in two of four runs on loopback; gateways then shed load, and the table omits three runs that
this aborted. Money moves at most once in about 6 R, which the last scenario reaches at 10 ms.
