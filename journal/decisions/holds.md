# Holds, account updates and reversals

**Problem.** These operations need state that a transfer lacks: a held amount and a status that past reads see, and rows that
change at most once. Hot ranges must not grow with closed holds, and a busy account must stay busy. [The design](../../docs/internals/holds.md).

## Options

Only the chosen options were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| History of `held` and the status | Hidden versions between the entries, which the cache, splits and the archive already handle | Entries of amount 0 would appear in statements. A second key could be split from its account. |
| Holds and links | Cells in shards of the account table | An account per hold stays in its hot range forever. Request rows have no order by expiry, and audits count them. A new table needs placement and a migration. |
| Finding due holds | The deadline is in the key, so a call reads the hold's record first | A second index row costs two more writes per hold. A heap in memory must be rebuilt at each split. |
| Updates of a busy account | A barrier reservation, then the ordinary retry | Taking the lock at once and waiting for older ones needs another state of the attempt. |
| Captures and reversals | Transfers with trailing options, so every reader of postings works unchanged | A record type each |

## Wrong guesses

- A forced debit cannot simply skip the check. An unforced one that was admitted earlier can commit later, below the limit.
- Imports were first compared only with committed entries, so that thousands can lock one account. The checker found imports out of order
  in 3 of the first 24 seeds. Now only the imports of a chain share an account.
- Merges of runs never dropped a tombstone, because no retained row had ever been deleted. Closed holds would have stayed as tombstones.
- The first expirer slept for a second after each round, and started 20,000 a second. Of 20,000 holds that were due within one second,
  4,110 were pending 1.5 s later. With rounds that start a second apart, and 25,000 a second, none is. The two changes were not measured separately.
- The expirer scanned all 32 shards every second. The stores of 9 or 60 idle nodes still went quiet, but in the simulation gateways and nodes exchanged 113, 152 and 208 frames
  a second with 3, 9 and 60 nodes. With scans that look 30 s ahead while the log does not grow, they exchange 76, 111 and 134.

## Measurements

| What | Conditions | Result |
|---|---|---|
| An update of an account with 3,000 transfers/s | `TestUpdatesOfABusyAccountAreNotStarved`, simulated virtual machines | 42 to 47 ms; transfers take 19 ms at the median and 77 ms at most |
| A million holds expire within 60 s, beside 10,000 transfers/s on the same 10,000 accounts | One run. 3 nodes of 4 CPUs and 2 gateways of 2 on one machine, `memory_mib` 2048, load average 56 to 76 | p50 of 4.9-5.9 ms before and 5.8-8.0 ms during, by 10 s; p99 of 13-17 ms and 14-23 ms. None failed, and a sample found no hold pending 8 s after the last deadline. |
| A plain transfer on one replica (`BenchmarkTransfer`) | 10 alternating runs, load average 98 | Median 4.75 µs before, 4.84 µs after; lowest 3.79 and 3.88 |
| Its coordinator (`BenchmarkCoordinator`) | The same | Median 1.50 µs before, 1.67 µs after; lowest 1.01 and 1.17 |

Three replicas and the coordinator thus cost about 0.45 µs more, of about 70 µs per transfer. That leaves out the salt's 16 bytes.
