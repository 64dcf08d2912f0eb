# A restore lost captures behind an update of their hold

**Found by** the independent test of the operator's tools, a model.

**How it showed.** An update of a hold to its present amount was acknowledged. Its gateway and its request range then failed before the evidence had the commit. A capture followed seconds later.
The backup kept the update undecided, so the restore had to omit the acknowledged capture.

**Cause.** The backup looked for the commit of an undecided attempt only on its accounts, and such an update locks none. Any other change of a hold, and a reversal, can reach its cell first too. A range recovery already read the cell.

**Fix.** The backup also reads the cell, open, final or archived, without waiting for a lock.

**That was not enough.** The tester's script still failed: a cell keeps only its latest version, and the capture replaced it before the backup's first inspection. A change of a hold now also commits the evidence lock of the version that it has read,
unless that is the first, whose record it has read. A second independent test found that the expiry did not, and that versions over a minute old were skipped; for those it now reads the lock first. It does not wait for that write, which precedes its own record and is repeated like any commit of a secondary.

A later review, by a model, found that a read without an answer counted as an absent lock. The commit is now sent unless the read shows that the lock is gone.

The gateway also gave that commit up after 5 s, so after a longer outage of the evidence range only the request range had the commit timestamp. It now retries, up to 1,024 commits a second, until that range has answered.

Those retries were in memory, and ended if the gateway stopped during that outage.

**Final fix.** From cluster version 6 on, the commit of the next version keeps the timestamps of the replaced one in a row beside the cell. No message has to reach the tail. Deleting the queue of retries was a mistake that a second reader, a model, found: without it, sealing waits for the unreadable primary. It stays.
The row is archived, because an outage can outlast a period. It takes about 45 bytes before compression, and only a hold that changes twice has one. The gateway passes the timestamp, so no replica reads the cell again.
A list inside the cell would have grown without a bound, and a field in the next record would have changed the evidence format.

| Rejected | Reason |
|---|---|
| A substitute timestamp | It would contradict what the client was told, and a range recovery would copy it from the backup. |
| Commit the cell only after the evidence | The hold would stay locked for as long as the request range is down. |
| Replace the version only after the evidence range has confirmed its commit | Built, and run in the simulation. It leaves no such gap, but the void during the outage did not take effect, and the funds stayed held. No hold whose latest version belongs to an unavailable tail could be settled, even if that commit had arrived long before. Each further change of a hold would also wait for one more write. |

**Cost.** Up to five reads per undecided attempt with a cell, in each round while sealing is stalled.

**Tests.** `TestUndecidedAttemptIsDecidedByItsCell`, `TestNextChangeOfAHoldKeepsTheCommitThatItReplaces`, `TestReplacedVersionOfAHoldKeepsItsCommit`.
