# Incremental audits

A full audit takes five days per year of the bank's history. The log is ordered by time and the tables by hash, so no share of one is a share of the other.

| Option | Result |
|---|---|
| Rotate over intervals of time, with scans bounded by timestamps | Not built. A scan of the archive visits every row, whatever its bounds. |
| Rotate over intervals, with lookups by key | Not built. In year ten that is 420,000 random reads a second, and no lookup finds an added row. |
| Start from a state snapshot | Not built. The auditor would need the backup and would trust its writer, and a snapshot says nothing about old rows. |
| Keep sums of keyed hashes per 256th of each table, and rotate over those | Chosen. Each record is decoded once, and old rows are read sequentially. Only new rows are read by key. |

A second sum weights each fact by its key's hash, so the two differences name a single false account. Terms depend on the order of updates, which sums cannot express.
The audit reads the terms before an update from the cluster and subtracts them; false ones cancel nothing.

## Measurements

| Machine | Accounts, and new transfers | Earlier records | Three audits |
|---|---|---|---|
| 3 shared vCPUs | 10,000 | 30,000 | 2.31, 0.84, 0.84 s |
| 3 shared vCPUs | 10,000 | 500,000 | 2.32, 0.92, 0.85 s |
| 32 idle vCPUs | 100,000 | 300,000 | 17.7, 6.5, 5.9 s |

The first audit of each row probably had about three times the new records, because the full audit before it did not wait for the sealer. The long history on 32 vCPUs timed out.
On the three vCPUs, the p99 of 2,500 transfers/s was 22, 27 and 18 ms alone, and 34, 45 and 26 ms beside an audit on the same cores. That misses the target of 1.25 times. It has not been measured with the auditor on its own machine.
