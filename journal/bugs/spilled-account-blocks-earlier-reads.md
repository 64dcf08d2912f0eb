# A spilled account blocked reads from before its lock in doubt

- **Found by:** an independent test, a model, whose balance reads at a past time failed once.
- **How it showed:** a read between the account's newest numbered entry and the start of the lock in doubt waited until the spill had ended, or failed at its timeout. Before the spill, the same read succeeded.
- **Cause:** the [lock of a spill](lock-in-doubt-stops-its-account.md) blocked every read above the newest numbered entry.
- **Fix:** a read that only this lock blocks proceeds if no spilled entry and no queued commit is at or below its timestamp. Its answer is that of a read at the newest numbered entry.
- **Rejected:** a comparison with the start of the lock in doubt alone. An entry can commit below that start and still lack a number, and the balance would omit it.
- **Tests:** `TestReadBelowAllSpilledEntriesDoesNotWait`. `TestReadOfSpilledAccountWaitsForEachEarlierCommit` fails without either condition.
- **Cost:** one seek in the lock column for such a read. Scans of the range still wait, and so does a read that needs a spilled entry, or that first had to wait for another lock.
