# Searches and totals from the released log

**Problem.** A customer's accounts, a payment by its external ID and a trial balance each needed a scan of the ledger, about 12 minutes at the bank's size, or a copy of the feed.
Transfers that use no new field were allowed to cost 5% more CPU time, and those with an external ID 20%.

## Options

Unless a row has figures, its rejected option was judged by reasoning, and neither built nor measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the progress stored? | Each range has a position, and a write compares and sets it. | With only one cursor, a range that was recovered from a lagging replica would lack rows unnoticed. |
| How does a page keep its snapshot? | The current members, and an undo log by commit timestamp | With versioned tombstones, listing an account's holds would read all its closed ones. |
| Totals at a past timestamp | All totals every 2,048 records, and a replay of the rest. This limits the rows to 1,024. | A sum per quarter hour leaves millions of records to replay. A row per class needs a read before each write. |
| Reading that replay | Point reads, one bundle at a time, until the timestamp: p99 of 23 to 27 ms on three vCPUs | A scan of the tail had a p99 of 53 to 89 ms. After a bulk load it passed the 48,000 transfers that were in flight with the 2,048. |
| Reading the log for the indexer | Scans of the tails, ordered by the journal and verified by `logreader` | Point reads run on the only thread of the tail. |
| Where does `logreader` run? | In a job that yields to other jobs, over leaves that the loop has fetched | In a task it would hash every record on the loop. |
| Is the indexer on by default? | Yes. A profile at 20,000 transfers/s had it at 2.3 µs per record: 1.4 µs on its gateway and 0.9 µs on the tail, together 2.3% of the servers' CPU time. | A switch, or a process of its own, would make searches fail on a default cluster. |
| How does the audit check it? | It reads all rows, and adds them to its sums of hashes. It compares totals by interval, as weights modulo 2^64, so that it can read the log in any order. | Calling each search would not find a row that should not exist. |
| What is the lag in the metric? | The age of the index's timestamp, so the alert also fires when sealing or the backup stops searches | The distance to the released log is zero during those outages. |

## Measurements against the goals

[The guide](../../docs/guides/search.md#measurements) has the figures. The host of the 32-vCPU machine was busy: in the run that measured the lag, its vCPUs waited 725 s for the host in 175 s.

| Goal | Result |
|---|---|
| A p99 of 50 ms with 5 million accounts and 20 million records, and at most 1.5 times that of a tenth | Not measured: the run reached its limit of 270 s while loading. A tenth had 4 to 30 ms. On three vCPUs, going from 6,000 to 60,000 accounts multiplied the p99 by 0.7 to 1.5, and by 2.2 for an external ID (1.7 to 3.8 ms). |
| A lag of 1 s at 100,000 transfers/s | **Missed:** a median of 5.7 to 9.6 s, and a p99 of 7.0 to 10.5 s. The likely cause is the pacer, whose lowest rate is twice that of the online writes. That was not confirmed. |
| 5% more CPU time without new fields | Not resolved by the runs. At 25,000/s the medians differ by 6% and the means by 2%, while the runs without the index vary by 19%. At 100,000/s they are equal, but the index was behind. A profile had 2.3%. |
| 20% more with an external ID | 9, 21 and 16% in three pairs; the medians differ by 12%. |

**Reading without the pacer** while the index is under 10 s behind was tried on three saturated vCPUs, at 28,000 transfers/s with a backup, in two runs each.
The p99 of transfers was 785 and 825 ms, against 339 and 553 ms with the pacer, and 306 and 448 ms without an index. The index was no fresher, because it waited for the backup. Transfers come first, so the reads stay paced.
They share the pacer's class with the backup, whose lag at the end of those runs was 6.0 and 9.3 s without an index, and 10.2 and 10.5 s with it.

## What went wrong

- `range recover` sends a reset step to every range of the journal table, and a range of the index answered that it was malformed. Every recovery that included one would have failed. Reading the recovery found it, and `TestLostIndexRangeRecovers` covers it.
- One write held a whole batch of 32,768 records, by calculation up to 20 MB for account updates. Writes now end at 512 KiB.
- Every waiting search read the head ten times a second, from the range that the sealer uses. They now share one read.
- Each step listed all ranges of the index one after another. It now uses the states that its last writes returned.
- The two splits that create the index came a second after a new cluster was healthy, and a test that counts ranges failed. They now come first, and a local cluster waits for them.
- The first benchmark took the lag as the difference of two timestamps, and reported a p99 of 2 s. That was the interval between the checkpoints of an idle log. It now times each checkpoint until the index has it.

## Limits that remain

Every step writes to every range of the index, and undo rows are never deleted. One gateway derives all rows, also in a rebuild.
The ordinary seeds of the simulation run without the indexer, so that their traffic is unchanged. `TestSearchesMatchTheLogUnderFaults` runs the same scenarios with it.
