# State snapshots in the backup

A restore and a verification replayed the log from its first record, at about 1,100 core-hours per year of the bank's history.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| What is stored | The verifier's account state, and the signed leaves of open holds and reversals. Their events seed the verifier's existing partitions, so there is one replay. Partial reversals and hold updates arrived afterwards and needed no change of the tables. | The rows of `logapply.Staging`: they tie the backup to a storage format, and the verifier cannot continue from them. |
| Who signs | A gateway's checkpoint key, for the role `backup` | A certified key of the writer. It would lie beside the credential, so it trusts the same machine, and every existing credential would need the root key. |
| Balances | The newest entry is stored outside the tree's edge, so the state root proves the balance | The plain edge, beside which a false balance passes |
| Reversals | One table sorted by the reversed ID, with copy-on-write chunks | A run per day: a lookup would read one run per day of the transfer's age. |
| The reversed transfer | A binary search of the log by commit timestamp | An index of all transfer IDs, which is larger than the key index |
| Sorting changes | Spill files and a heap | `scratchdb` was written first. It ends the process on a full disk, which would stop receipts. |
| Removal of files | Each chunk names the cutoff that wrote it, so only the neighbours of a dropped snapshot can share one | Subtracting the files of all kept snapshots, which grows with history |

A request digest that repeats one before the snapshot is not detected, because that would read every run each day. The full verification detects it.

## Measurements

All are three runs, on three shared vCPUs unless stated.

| Measure | Short history | Long history |
|---|---|---|
| `BenchmarkSnapshot`, 0.3 and 3 million records | 3.88, 3.75, 3.90 s | 3.69, 2.93, 3.34 s |
| `backup run --once` with a snapshot, 30,000 and 500,000 records; user CPU time | 0.8, 0.8, 0.8 s | 1.0, 0.9, 1.0 s |

The p99 of 2,500 transfers/s was 22, 27 and 18 ms alone, and 29, 18 and 31 ms beside a writer on the same cores. The noise is as large as the difference, so this does not establish the target of 1.25 times.
A run on 32 idle cores took 3.8 to 4.0 s per `--once` at 0.3 million records. It timed out before its long history, whose first state root alone took 191 s.

## Wrong guesses

- The bytes of a build were expected to be equal within 5% at ten times the history. They rose by 30% in a log of 20 bundles, presumably through the further steps of the binary search.
- The first test on SeaweedFS never attached. The suspected cause is that its bucket was the fifth on a server of 32 volumes. It passed alone with 64.
- The catalog of a revoked key was signed again beside the rounds. A writer that stopped after the round with the revocation left a backup that `backup verify` refused. That round now has it signed itself, or omits it.
