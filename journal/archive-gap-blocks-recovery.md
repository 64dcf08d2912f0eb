# A gap in the archive blocked the recovery of other ranges

**Found by** the independent test of the repair of such gaps, a model.

**How it showed.** After a wrong `trust-disks`, a cold range had its majority and lacked a purged period. The hot ranges then lost their majority.
`range recover` excluded the lost stores, and each run ended with "a cold range lacks a purged period". The ledger stayed down. No answer was wrong.

**Cause.** The plan [looked for gaps](cold-range-gap-needs-a-restore.md) only if no range was lost or incomplete, and the replay of a request range reads the archive.

**Test.** `TestKnownBugArchiveGapBlocksRecoveryOfLostRanges`.
