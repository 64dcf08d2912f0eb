# A past trial balance timed out on large records

**Found by** the independent test of amounts and searches, a model.

**How it showed.** After 2,000 transfers of 128 postings, 12 of 15 calls failed beside 200 transfers/s.

**Cause.** Each page of the replay read 256 records and kept only 1 MiB of them, so it read most records five times, and every page waited for the pacers.

**Fix.** The replay reads each record once, in at most four batches. The same calls took 1.2 to 1.4 s.

**Test.** `TestPastTrialBalanceReadsEachLargeRecordOnce`.

**Cost.** A replay holds up to 512 records in memory, and can read 511 beyond its timestamp.
