# A restore lost captures behind an update of their hold

**Found by** the independent test of the operator's tools, a model.

**How it showed.** An update of a hold to its present amount was acknowledged. Its gateway and its request range then failed before the evidence had the commit. A capture followed seconds later.
The backup kept the update undecided, so the restore had to omit the acknowledged capture.

**Cause.** The backup looked for the commit of an undecided attempt only on its accounts, and such an update locks none. Any other change of a hold, and a reversal, can reach its cell first too. A range recovery already read the cell.

**Fix.** The backup also reads the cell, open, final or archived, without waiting for a lock.

**That was not enough.** The tester's script still failed: a cell keeps only its latest version, and the capture replaced it before the backup's first inspection. A change of a hold now also commits the evidence lock of the version that it has read,
unless that is the first, whose record it has read. A second independent test found that the expiry did not, and that versions over a minute old were skipped; for those it now reads the lock first. It does not wait for that write, which precedes its own record and is repeated like any commit of a secondary.

A later review, by a model, found that a read without an answer counted as an absent lock. The commit is now sent unless the read shows that the lock is gone.

**Remains.** The gateway gives that commit up after 5 s. If the evidence range is unavailable for longer, only the request range has the commit timestamp (`TestKnownBugReplacedVersionOfAHoldMissesAnUnavailableTail`).

| Rejected | Reason |
|---|---|
| A substitute timestamp | It would contradict what the client was told, and a range recovery would copy it from the backup. |
| Commit the cell only after the evidence | The hold would stay locked for as long as the request range is down. |

**Cost.** Up to three reads per undecided attempt with a cell, in each round while sealing is stalled. One lazy write per change of a hold that follows another within a minute, and else one read.

**Tests.** `TestUndecidedAttemptIsDecidedByItsCell`, `TestNextChangeOfAHoldKeepsTheCommitThatItReplaces`, `TestReplacedVersionOfAHoldGetsItsEvidence`.
