# A gap in the archive blocked the recovery of other ranges

**Found by** the independent test of the repair of such gaps, a model.

**How it showed.** After a wrong `trust-disks`, a cold range had its majority and lacked a purged period. The hot ranges then lost their majority.
`range recover` excluded the lost stores, and each run ended with "a cold range lacks a purged period". The ledger stayed down. No answer was wrong.

**Cause.** The plan [looked for gaps](cold-range-gap-needs-a-restore.md) only if no range was lost or incomplete, and the replay of a request range reads the archive.

**Fix.** Each START step also compares the coverage once the forced ranges answer, and makes the cold ranges with gaps incomplete before the replay.
A repeated command does the same, so it also ends a recovery that is already blocked. The comparison is skipped while a range that is not lost lacks its quorum.

**Cost.** One read per cold range, and two per pair of a hot and a cold range, in each recovery. Beside lost ranges, the refusals for an unnamed absent node
and for an unattached history follow the exclusion.

**Test.** `TestRecoveryFillsGapInColdRangeBesideLostRanges`.

**A later review,** by a model, found that the repair of a gap excluded the named stores without looking for a `conflict`, which that would have ended. It is now refused like a force (`TestRepairOfAGapIsRefusedBesideAConflict`).
