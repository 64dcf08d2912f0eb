# The recent run: two reads for an old page

**Problem.** A page of the bank's ledger spans 40 archive periods or more. With tiers of ten it read six or seven runs, and a second block in a third of them.

## Options

`BenchmarkRecentRun` ages one cold replica for 400 periods. A page spans 42, and each of three replicas serves a third of the pages. One run each.

| Policy | Reads per page | Times that merges write an entry |
|---|---|---|
| Tiers of ten, reading two adjacent blocks at once | 5.0 | 1.9 |
| Merge daily into a run of up to 32 days (an earlier prototype, with its own benchmark) | 2.0 to 2.3 | 20 |
| Merge the newest runs when their extra reads have paid 4 KiB each | 2.4 | 13 |
| Also stop at three times the age of a median page | 2.1 | 11 |
| **Also keep the smallest runs in memory:** two periods; six | **2.0; 1.8** | **9.5; 6.9** |

- **A fixed schedule** needs the size of a day, and costs as much where nobody reads pages. Paying by reads needs no setting, and bounds the added writes by the bytes that the pages have read.
- **Paying by reads alone overestimates the gain.** After all runs have merged, the next flush makes the large run an extra read again, so it was rewritten until it held 400 periods. With one page per transfer
  on a single replica, the bound on its age cut the writes from 30 to 19 times, at 1.9 reads in both.
- **A run with exactly the newest 32 entries of each account** would give one read. The older runs would then have recent timestamps too, so a reader would have to trust that newer runs have newer entries.
  Attached history and repairs break that. Not built.
- **A cache of the archived part of each page** was calculated, and not built. Accounts that are read often have their whole page in the [leader's cache](../../docs/internals/reads.md#cached-pages). At 180 million accounts and
  60,000 pages/s, 256 MiB keep a page for 3 s, and would answer under 0.1% of the archive's reads. The same memory for small runs saves a read of most pages. Such a cache would also outlive a range recovery.

On three real nodes, `bank` with 100,000 aged accounts at 3,000 transfers/s took 7.9 to 8.7 file reads per page, hot ones included, in three runs of 10 s. After a restart with this policy
the same ledger took **7.6, 1.2 and 1.1:** the first run paid for the merges.

The counters of extra reads are not stored. After an upgrade or a restart, the first merge needs about one page for every 25 KB of the runs that it merges.
