# The workload `bank`

**Problem.** Every headline figure came from 200,000 accounts in memory, whose pages spanned seconds, without a backup. A bank's page spans weeks of archive periods,
its data exceeds the memory, and a backup, searches and the feed read every record.

## Scaling down

`kalden bench --workload bank` posts 12 transfers per account over 150 s, and sizes the periods so that they fill 48. Each row is one run on four cores of a busy machine,
with three nodes, 200,000 accounts and a backup. The cluster was ready for the load after 157 s.

| `period_mib` | Periods of the account range with the fewest | Data ÷ memory | Transfers/s | p50; p99, ms | Disk reads per page | p99 of the lags: backup, index, feed, ms |
|---|---|---|---|---|---|---|
| 3 (100 bytes per entry assumed) | 37 | 5.1 | 2,000 | 23; 64 | 8.2 | 1,913, 2,115, 2,026 |
| 2 (75 bytes) | **53** | 5.0 | 1,500 | 10; 34 | 4.5 | 1,733, 1,931, 1,778 |

The second run also had other changes of the server, so the rows do not compare periods.

- **The tenfold ratio is missed with the default accounts.** Each node stores 650 MiB and gets 128 MiB. By the same size per entry, 400,000 accounts reach ten, and need 32,000 transfers/s while they age.
  The nodes' peak resident memory was 247 to 249 MiB in all three full runs, so the setting did not bound them. When and why was not examined.
- **The archiver limits the speed of aging.** A node starts one pass a second, and request ranges need passes too. Hence three ranges per table, and a paced load.
  Periods by size were chosen over periods by time, because the hot entries per account then do not depend on the rate of the run.
- **The page cache is evicted five times a second,** because a memory limit on it needs a cgroup, and so privileges.

## Many machines

Each generator has its own accounts, and all share the merchant. One set of accounts for all would leave no generator able to compute a balance. The price is one head of the Zipf distribution
per generator: with three, the busiest customer has a third of its traffic, which is far below the merchant's either way.

Aging 180 million accounts would take hours, so `--aged-accounts` selects the first ones. A page of a customer who has just paid but is not aged goes to its number modulo that count.
Drawing again until a customer is aged was rejected: with one account in nine aged, two thirds of those pages would be of Zipf customers instead of one fifth, and would be cached.
The replacement is harsher on the caches, but does not wait for the lock of a transfer.

## Lags

A lag needs no second clock. The generator samples an acknowledged commit every 5 ms, and each reader records when it has reached which timestamp: the feed by its pages, the index by ten fresh searches a second,
and the backup by the released checkpoint, which an attached backup has stored. Polling adds up to 100 ms to the index and 50 ms to the backup. The lags of `kalden status` were not used: they are ages of a checkpoint, and each call surveys the cluster.

The duration of the fresh searches was not used either, because they time out once the index is 5 s behind. A failed one is followed by a stale search, which still tells the index's timestamp.
