# Reads of a busy account

**Problem.** With 14,400 transfers/s on the merchant, on separate machines, its pages had a median of 400 ms against 38 for other accounts. Transfers then had a median of 65 ms and a p99 of 800.

## Causes

1. **Two limits switched the [short cuts](read-round-trips.md) off when they mattered.** From 2,048 locks on, a read ignored its commit bound and waited for all locks. That limit preceded the
   segment tree, and no longer saved anything. Beyond 512 queued commits, a lock blocked until its commit was applied. The merchant reaches them at latencies of 140 and 35 ms.
2. **A snapshot needs the outcome of every transfer with a lower commit timestamp.** Of about a thousand such transfers, the slowest decides. The median of the read is therefore near the p99 of the transfers.

Simulated `mixed` with uniform customers, 60,000 transfers/s, half of them on the merchant; nine nodes and four gateways. The slow network has a round trip of 10 ms, syncs of 5 ms and pauses of a tenth of the time. Results depend only on the seed.

| p50 and p99, ms | Transfers | Other pages | Merchant's pages |
|---|---|---|---|
| Slow network, before | 94, 135 | 36, 100 | 151, 195 |
| Without the limit of 2,048 locks | 91, 111 | 34, 87 | 115, 141 |
| **Also 8,192 queued commits** | 90, 112 | 33, 90 | **95, 115** |
| `VirtualMachines`, before; after | 26, 41; 26, 42 | 10, 25; 11, 28 | 28, 43; 28, 45 |

A read now subtracts the few queued commits above its timestamp from a running sum, so the higher limit costs it nothing.

## What stands in the way of twice the others' latency

The ratio is now 2.6 to 2.9, from up to 4.2. Another page takes two round trips and no sync. The merchant's takes at least four, with the syncs of a prewrite and of the primary's commit.
These were considered, and not built:

- **A lower timestamp** must still cover the newest acknowledged commit, which on such an account is only one commit's latency old. The slow transfers below it remain.
- **Pushing the slow transfer above the read** is a write to its primary's range, which is usually the cause of its delay.
- **A commit timestamp after the prewrites' results** shortens the doubt by one sync, but adds a round trip to each of those transfers, and the oracle's highest queue number would still cover the slow ones.

The second cause shrinks only with the tail of the transfers.

At full size on separate machines, one run of `bank` at 60,000/s (7,200 on the merchant) then had a median of 86 ms for the merchant's pages, 38 for the others and 55 for transfers. 30,000/s on one account has run only in the simulation.
