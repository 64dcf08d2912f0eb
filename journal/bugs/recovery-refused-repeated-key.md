# A key with two outcomes blocked a range recovery

**Found by** a model, while it read the replay from the first record that an empty replica needs.

**How it showed.** In a simulated ledger that had paid a key twice, the recovery of a request or cold range was refused after the exclusion: "differs from the evidence table".

**Cause.** The verification expected a request row for every outcome in the evidence table, but a key has one row.

**Fix.** After a difference, it reads the row of each outcome, and no longer expects one whose key has another. Both must precede the stored head of the log, so a second outcome that the recovery has caused still fails.

**Cost.** One more scan, and a read per outcome, only after a difference.

**Test.** `TestKeyWithTwoSealedOutcomesBlocksNoRecovery`.
