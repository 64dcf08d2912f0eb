# A restore lost captures behind an update of their hold

**Found by** the independent test of the operator's tools, a model.

**How it showed.** An update of a hold to its present amount was acknowledged. Its gateway and its request range then failed before the evidence had the commit. A capture followed seconds later.
The backup kept the update undecided, so the restore had to omit the acknowledged capture.

**Cause.** The backup looked for the commit of an undecided attempt only on its accounts, and such an update locks none. Any other change of a hold, and a reversal, can reach its cell first too. A range recovery already read the cell.

**Fix.** The backup also reads the cell, open, final or archived, without waiting for a lock.

**Remains.** A cell keeps only its latest version. If the next change replaces it before the backup's first inspection, no row has the commit timestamp: `TestKnownBugNextChangeOfAHoldHidesAnUndecidedCommit`.
A substitute timestamp would contradict what the client was told, and a range recovery would copy it from the backup. The next change could commit its predecessor's evidence lock, at one more write per change. That was not built.

**Cost.** Up to three reads per undecided attempt with a cell, in each round while sealing is stalled.

**Test.** `TestUndecidedAttemptIsDecidedByItsCell`.
