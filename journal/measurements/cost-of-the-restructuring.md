# What the restructuring costs

**Question.** The operation table of `mvcc`, tagged fields, the `quorum` package and the split of `multiraft` all touch the path of a transfer. None should change its cost.

**Method.** `9867983` and `25a4a42` ran alternately, three times each, on an otherwise idle 32-vCPU EPYC machine: `kalden bench --accounts 200000 --duration 12s`, built without cgo, with default pages.
The changes were measured together, not one by one.

| Load | Measure | `9867983` | `25a4a42` |
|---|---|---|---|
| `peak`, 150,000/s | CPU per transfer, µs | 112, 101, 98 | 102, 101, 100 |
| | p99, ms | 132, 33, 29 | 76, 49, 39 |
| `mixed`, 25,000/s | CPU per transfer, µs | 479, 453, 496 | 472, 474, 485 |
| | p99 of transfers, ms | 57, 64, 17 | 51, 54, 70 |
| | p99 of pages, ms | 495, 471, 19 | 356, 410, 485 |

The host delayed the machine's CPUs during the first pair of runs. The CPU time has not changed. The p99 of `peak` was higher in the two other pairs, but inside the old range.

**A lead.** One run of `9867983` had a page p99 of 19 ms, and the five other runs had over 350 ms. The cause is unknown.

**The first figures of `app`** are in [the manual](../../docs/reference/performance.md#sustained-rates). The cluster saturates at 5,000 to 7,000 pages a second, which is
125,000 to 170,000 reads of evidence records. The target of 60,000 pages would need 1.5 million, so pages must not read records at all.
