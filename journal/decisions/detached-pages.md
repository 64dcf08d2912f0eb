# Balances and pages read the disk outside the round

**Problem.** A page read one block at a time inside the round that applies transfers. With data beyond memory, `app` collapsed at a quarter of the disks' capacity:
an account write waited 80 to 120 ms for its round, against 5.

## Options

| Option | Result |
|---|---|
| Always read ahead within the round | Worse in a prototype. The round still waits, and `scanPrepended` ignored the runs' bounds, so a page read 7 to 9 blocks. |
| Load the accounts of reads before their round | Prototyped. It is only a hint: a flush, a row in the base or a wait for a lock sends the round to the disk again. One miss also delays all reads of its request. |
| **Try the buffers, and otherwise detach the whole read** | Chosen. An account that misses the cache has no lock, so a snapshot determines its answer. One function serves both paths. |

- **Snapshots copy the buffered rows that the read can reach.** A shared view would pin a whole buffer, and for a merchant would copy the index of 100,000 rows in the round.
- **The job fills the cache** only if the account's shard has lost no slot since the snapshot. Any later write has then either left its slot, or still holds a lock.
- **Only a standing queue refuses.** The prototype refused after 20 ms of waiting, which a pause of a virtual machine would trigger. It also refused the reads of holds.
- **Large snapshots are not refusable.** One refusal among 1,000 accounts fails the call, so none would succeed under overload.

## Measurements

Three nodes with `memory_mib` 128, a gateway and the generator shared four vCPUs. `bank` ran at 2,000 transfers/s for 8 s on 30,000 accounts whose entries were still hot, so its pages needed 27,000 file reads a second.
A model in the file system, which is not in the repository, gave each node one queue for its log and its sstables, and cached a block for 150 ms. Commas separate runs, which alternated.

| Operations/s of a disk | Code | Transfers' p50, ms | Their p99, ms | Reads/s, of 6,100 |
|---|---|---|---|---|
| No limit | `d6ad2008`; detached | 8.4; 7.9 | 18; 17 | All |
| 4,000 | `d6ad2008` | 239 | 1,102 | 1,326 |
| | Detached, always 16 slots | 22, 22 | 35, 31 | 5,154, 5,412 |
| | **Slots yield to the log** | **13, 12** | **24, 20** | 4,960, 5,027 |
| 2,000 | `d6ad2008` | Timeouts, at 106 and 484 transfers/s | | 22, 911 |
| | Detached, always 16 slots | 34, 38 | 56, 48 | 4,475, 4,427 |
| | **Slots yield to the log** | **17, 17** | **26, 30** | 4,456, 4,488 |

The detached runs kept the rate of transfers, and their first error was always a refused read. With yielding slots, pages and the log used about 80% of the disks' operations. Without a limit, the nodes' CPU time per transfer was equal within 3%.

- **The first detached version still had a p99 of 200 to 2,000 ms.** Once a second, a range in its first period estimated its size in a round, with 45 reads of index blocks in sequence. That now runs in the background.
- **A log write first counted as late at twice its normal time.** The slots then did not yield at 4,000 operations/s, where one run had a p50 of 25 ms and a p99 of 212.
- **Still in the round:** lookups of request keys and cells, spilled entries, and one search of the base for accounts after each flush.

`TestKnownBugWritesWaitForSlowReads` modelled reads inside the round, which no longer exist. `TestReadsOfAccountsReadNoFileInTheRoundAndIgnoreLaterWrites` and `TestSlowReadsDelayNoWriteAndTheirExcessIsRefusedEarly` replace it.

The script `manual/slow-reads-fail-transfers`, which delays each file read by 2 ms, now passes: two runs had a p99 of 38 and 46 ms, at 6,000 reads/s.

## Open: full size with little memory

On 27 nodes with 180 million accounts, `bank` held 60,000/s without a failed call, at 0.5 file reads per page. With `memory_mib` 1024 and the page cache dropped every 2 s, one run **failed 72% of the reads and 23% of the transfers.**
The machines made 7.1 disk reads per transfer, of which a page took 3.1 file reads, and held 168 elections in 45 s. The slowest transfers waited for their account locks, with a p99 of 1.5 s.

The cause is not established. Transfers load their own accounts, which no slot bounds. The filters and indexes may not have fitted, each election moves a range to a cache that lacks its accounts,
and merges of the recent run and the warming's prefetch do not yield to a saturated disk. The next step is to count file reads by their cause on such a cluster.
