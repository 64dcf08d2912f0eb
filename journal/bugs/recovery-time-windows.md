# A range recovery assumed that attempts and locks are short

**Found by** the independent test of suspected bugs, a model, after the design had listed the assumption.

**How it showed.** A transfer with a receipt was `NOT_FOUND` after a clock step during its attempt. A statement lacked an entry whose lock had lasted two hours. A second recovery of a cold range served a balance of 5 for 1,005.

**Cause.** The replay read the evidence table, which is ordered by start timestamp, from one minute before the survivor's commit timestamp, or one hour for the archive. Nothing enforces either.
A cold replay from the middle of a history also numbered rows from a missing predecessor.

**Fix.** The sealed log translates a commit timestamp to the lowest start timestamp: its bundles list the transfer IDs, and its head bounds the unsealed ones. A cold range is replayed from the first record.
Each range is then read back and compared with the evidence table.

**Test.** `TestRecoveryReplaysAttemptAcrossClockStep`, `TestRecoveryOfColdRangeReplaysEntryOfOldLock`, `TestRecoveryKeepsRangeIncompleteThatDiffersFromEvidence`.

**Cost.** The recovery of a cold range that lacks a period reads the whole evidence table four times, through one gateway. At the bank's size a restore is probably faster.
A tester saw 109 s for 310,000 records. On four shared cores, with all entries in one cold range, the whole command took 18 s for 100,000 transfers, 30 s for 300,000 and 192 s for 900,000.
Of the last, about 150 s went at a constant rate into one seek per entry, which reads several blocks once the range exceeds the cache. It is no wait and no quadratic step, and the size of a range bounds it.

**Wrong guess.** A cold survivor's coverage looked like a bound, but a lock can outlive any number of periods. A bound needs the oldest lock of each freeze, which no range stores.
