# A restore from a snapshot posts before it has its history

A restore replayed the log from its first record: by the measured rates, over two hours once the bank's ledger is two months old.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Who knows what is missing | Each evidence, journal and cold range has a bound in its replicated state, and lowers it only over pages that it has applied. The progress in `status` decides no read. | One flag for the cluster. A range that loses a page in a recovery would then answer "not found". |
| Old request keys | The restore writes the key index from the snapshot's runs. A hit needs the cold range, and so is unavailable. | Restoring the request rows, which are 40 times as large |
| Reversal links | They are history. The absence of a link is unavailable down to the ID of its transfer. | Seeding them from the snapshot. A reversal needs the old record too, so it would not work sooner. |
| The state of `restore-history` | None. It asks the ranges what they lack. | A file of positions, which a range recovery would falsify |
| The first backup | A partial one that starts at the cutoff, with manifest format 3 so that earlier releases refuse it | Releasing no receipt until the history is attached |
| The recovery of a cold range | It starts at a watermark that each archive page carries. | Reading a snapshot, which would make a recovery need a backup |

## Measurements

The first version, with pages of 128 KiB, on 32 cores. These are three alternating runs each, with 100,000 accounts:

| Measure | 2.1 million records | 20.1 million |
|---|---|---|
| First transfer | 9.1, 8.6, 8.2 s | 13.7, 13.9, 13.4 s |
| p99 at 25,000 transfers/s, alone | 61.9, 11.3, 11.5 ms | 12.6, 11.6, 12.4 ms |
| The same in the first 9 s of `restore-history` | 61.3, 17.9, 17.4 ms | 20.4, 19.0, 20.8 ms |
| In its third 9 s | 15.4, 12.9, 11.4 ms | 12.6, 13.4, 12.1 ms |

The ratio of the medians of the first transfer was 1.59, above the target of 1.5. A profile showed that the growth was the decoding of key runs into rows of 32 bytes, not their merge.
They are now decoded into keys. On four shared cores, with 1,000 accounts and three alternating runs each:

| `restore --from-snapshot` | 0.4 million records | 4 million |
|---|---|---|
| Into rows | 0.58, 0.65, 0.74 s | 2.23, 2.54, 2.88 s |
| Into keys | 0.46, 0.47, 0.55 s | 0.86, 0.92, 1.12 s |

With 100,000 accounts, the first transfer then took 3.42, 3.47 and 3.48 s at 1.1 million records, and 3.98, 3.90 and 4.14 s at 10.1 million: a ratio of 1.15. The run with 20 million was not repeated.

The p99 misses its target of 1.25 times while the command shares the cluster's machine: about 1.6 times on 32 cores, and about twice on four. It was not measured with the command on another machine.
The target of one hour in the bank's tenth year is not shown. The slope of 0.06 µs per record is 18 hours on four cores that write three replicas, and `--parallel` was not measured.

## Failures and wrong guesses

- The progress stood at 200,000 records for 20 s on 32 cores, which was taken for a slow attachment. That was a wrong guess: it counts whole intervals, and the second one had 1.9 million records.
- The change that this prompted helped all the same. A page had 128 KiB, and waited in the pacers twice: for the survey of its range, and for its write. With pages of 512 KiB, and the survey outside the pacer,
  four shared cores at 8,000 transfers/s completed eight intervals of 100,000 records in 28 s instead of four. Their p99 was 77 to 94 ms instead of 50 to 104. That is one run each, and the two changes were not measured apart.
- `backup verify --from-snapshot` passed with a damaged bundle at the right edge of the snapshot's tree, which the restore reads for the hashes of later receipts. A test now damages each file, and compares both verdicts.
- The restore procedure revokes the old checkpoint key, which had signed the catalog of the base. That made the partial backup unrestorable. Its attestation now has a digest of the snapshots that the restore accepted.
- The binary search of a range recovery in a partial backup hit a missing bundle. It now starts at the base.
- A leader without a key index normally asks the cold ranges. Without history it cannot, and it keeps the leadership. Copying from one peer instead of two was rejected, because a peer that has lost rows
  would let a request pay twice. Handing the leadership over needs placement to know of the index, and was not tried.
