# Accounts beyond the cache, and their archived entries

## Problem

With three accounts per slot of the account cache, throughput fell to 6 to 25% of the cached rate. A miss read the account row, and
then a block of every level for the newest entry, on all three replicas and often on the event loop. Entries also had to leave the hot
ranges, and they carry the balance. Where the newest entry lives decides both what a miss reads and what a purge costs.

## Where the state lives

Only the last option was built. The others were rejected by calculation.

| Option | A miss reads | Cost |
|---|---|---|
| Entries follow their account row, as in storage format 1 | Two blocks | A purge scans all accounts, and writes a tombstone per entry |
| Rewrite the account row with each entry | One block | A second row per entry. An earlier prototype wrote 938 instead of 618 bytes per transfer and replica. |
| Entries in the period's column, and the account row rewritten per pass | Two blocks after a recent entry | A pass reads the row of each changed account, on each replica |
| **The same, and each hot entry ends with the profile** | One block | 13 more bytes per hot entry, before compression. A pass only writes. |

With the profile in each entry, a change of an account can be an entry too, and a past read then finds the past profile.

A first design kept each account's purged bound in its row, and forbade splits within an account's history. Neither is needed: the entries
that a range still has are a suffix of those in its span, so the first one that a read visits bounds the archived interval.

## Only the leader reads

Sending every prewrite's state would add a message per entry and follower to a ledger that fits in memory. Sending only the leader's misses
fails, because each node caches other accounts: at a hit rate of one third, a follower would still miss 22% of the lookups. A follower
therefore asks while it misses, which also warms the cache of a restarted node. The preload by a scan was deleted, with the epochs that
kept it from storing outdated accounts. The cache probes 32 slots instead of 128, and evicts by second chance.

## What made a miss slow

Profiles are of three nodes under `uniform`, on 32 vCPUs with a load average of 50 to 140, which inflates all times.

| Found | Change | Gain by itself |
|---|---|---|
| Pebble tests a Bloom filter only after it has opened the sstable and its index, once for each of up to 15 runs per tier and column. Loading accounts took 30% of the nodes' CPU time during openings. | The filters of account runs stay in memory, and a view remembers that its base is empty | `BenchmarkAccountMiss`: 70 µs became 28 µs, twice each |
| With filters by account, Pebble took an account's entries for versions of one key, and stored their values in a second block | Runs have no value blocks | 12% of the time of a miss, in the profile |
| A young ledger stayed in period 0, where a miss reads two rows | An account range ends it at 1 MiB | One block instead of two |
| Under overload the memory governor shrank and grew the cache in turn, and each step copied it: 13% of the CPU time | A shrunk cache grows only after it has been replaced once | Not measured alone |

Of the remaining 28 µs, the tests of up to 30 filters take 6, `pread` 4, decompression 3, and Pebble's allocation, block cache and iterators the
rest.

**Wrong guesses.** The first runs used nodes of 128 and 256 MiB, to reach three accounts per slot quickly. They collapsed, and at 128 MiB
the live heap exceeded its limit, so they measured the garbage collector. Threads for read-ahead started after any read of over 80 µs, which slow
filter tests exceeded without any disk read, and 16 threads then contended for Pebble's reference counts. They now start on a mean of over 50 µs.

## First result, through Pebble's iterators

`kalden bench --workload uniform --memory-mib 512` at `bf35d8c`, on three nodes and a quiet machine of 32 vCPUs, in three alternating pairs. The cache has
2.1 million slots, and all reads come from the page cache. A rate is the highest with p99 within 50 ms for 8 s.

| Accounts | Transfers/s | Best probe of 4 s | Peak memory of a node, MiB |
|---|---|---|---|
| 1 million | 43,165; 59,871; 65,437 | 72,000; 100,000; 96,000 | 825; 461; 472 |
| 6.3 million | 28,227; 16,909; 14,435 | 32,000; 32,000; 24,000 | 448; 446; 1,277 |
| Share | 65%; **28%**; 22% | 44%; 32%; 25% | |

The third run with 6.3 million was interrupted while it verified balances; the others were verified. Both rows are far below the rate of nodes with the
default memory, and fall after the overloaded probes of the search. That commit precedes `c7b36c5`, which stops released locks from retaining memory. A later pair
on a busy host gave 38,420/s with 1 million accounts, and timed out with 6.3 million.

In a profile at 512 MiB, misses took 31% of the nodes' CPU time and garbage collection 13%. A miss allocates 9 KB for Pebble's blocks, in a heap
that is at its limit.

## Reading the block without an iterator

| Option | Outcome |
|---|---|
| Build with cgo, so that Pebble's blocks are outside the Go heap | Removes the allocation, but saves only 15% of a miss. Releases are built without cgo. |
| Reuse iterators | Views already do. A `pebble.Iterator` cannot be given a buffer pool, so each block that it reads is allocated for the block cache. |
| **A resident index of 16 bytes per block, one open reader per sstable, and two reused buffers per view** | Built at `a618e4b`; figures below. An account that may span blocks, or any failure, falls back to Pebble. The three parts were not measured apart. |
| Hash the account once for all filters | Not built: the filters hash the run's ID too, so it changes the stored format. Filter tests are now 40% of a miss. |
| A larger share of memory for the account cache | Not built: it changes how many accounts make three per slot, not the cost of a miss. |

`BenchmarkAccountMiss` with resident filters, three times, all four builds at once, at a load average of 52 to 66:

| Build | Before, µs | After, µs | Bytes allocated, before and after |
|---|---|---|---|
| `CGO_ENABLED=0` | 29.2; 27.9; 27.2 | 16.2; 15.0; 15.3 | 9,240; 137 |
| cgo | 25.5; 23.7; 22.9 | 15.7; 14.9; 15.2 | 139; 136 |

`uniform` at 20,000/s for 14 s on one ledger of 6.3 million accounts, with three nodes of 512 MiB and 6 CPUs, in three alternating pairs. Each run
restarted the cluster, so the cache was cold. The profiler was on, and the load average 17 to 36. All runs were verified.

| | Before | After |
|---|---|---|
| Node CPU time per transfer, µs | 574; 814; 730 | 469; 726; 508 |
| Share of misses in it | 31%; 35%; 40% | 15%; 19%; 17% |
| Share of garbage collection | 6%; 13%; 11% | 12%; 10%; 6% |
| p99, ms | 32; 761; 800 | 148; 349; 36 |
| Calls that timed out or were refused | 0; 25,680; 27 | 0; 35,801; 0 |

The overload of the second pair was not diagnosed. Three earlier runs after the change, with fewer transfers in the ledger, took 483, 398 and 387 µs.
**Wrong guess:** removing the allocation did not lower the share of garbage collection measurably.

## Result: the target of 60% is missed

`uniform` at `a618e4b` on `kalden dev --memory-mib 1024 --gateways 3`, on a quiet machine of 32 vCPUs. The cache has 4.2 million slots. A rate is the highest with
p99 within 50 ms for only 2 s. The large ledger was reopened, so its cache was cold, and more than two thirds of its lookups missed.

| Accounts | Transfers/s | Best probe |
|---|---|---|
| 1 million | 77,500; 112,690; 87,226 | 128,000 each time |
| 12.6 million | 37,189 | 48,000 |
| Share of the median | **43%** | 38% |

The large ledger has one run: in two more the script started the load before the cluster was ready. A run with 2 GiB and 25 million accounts timed out
while it opened them. This is not comparable with the first result, whose nodes had half the memory. With 1 million accounts, rates that were
sustained before the overloaded probes of a search failed after them, which is not explained.

## Caches that differ between replicas

Every replica cached every account, although only the leader needs it. A full cache now keeps the accounts of its leaders, and a follower replaces only those of followers. In
`TestFullCachePrefersTheAccountsOfLeaders`, with 2.25 accounts per slot, a leader hits over 98% of the time. Weighted reference counts were rejected by calculation: the
followers' insertions age a leader's account 64 times between two uses. The mark has an epoch, so that the accounts of a former leader lose their protection at once.

`kalden bench --workload uniform --memory-mib 512` with 6.3 million accounts, one whole cluster on each of three machines of 8 vCPUs. A rate is the highest with p99 within 50 ms.

| | `f721b90` | `71f54f2` |
|---|---|---|
| For 8 s, 1 million accounts | 5,500; 15,800; 16,900 | 21,700; 21,100; 19,000 |
| For 8 s, 6.3 million | 1,100; 1,400; 1,800 | 13,000; 2,100; 3,800 |
| Share | 20%; 9%; 11% | 60%; **10%**; 20% |

The target is still missed, and these runs say little. At the low rates the nodes still used over three cores, so background work set the p99, and the search descended while it lasted.
At 512 MiB the governor had also halved the account cache, in the one heap profile.

**Next:** runs at 2 GiB or more on a quiet machine with spare cores; the lookups of lock rows in each flush, which took 5 to 8% of a node's CPU time with a shrunk block cache.

## Checks

The simulation audits the ledger about once a second, with pauses between pages, and the checker compares each audit with the serial execution.
Archiving of entries was switched on after 400 seeds had passed; the last 300 had 2,596 audits. Another 150 passed at `d513ab9`. Each deliberate bug in
`mutations/account_archive.go` is caught by at least one seed in four, or by a targeted test. A scan of accounts that omits period 0 needed one:
only 2 of 90 seeds caught it.
