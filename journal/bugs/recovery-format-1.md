# A range recovery lost cancellations of storage format 1

**Found by** the independent tests of the archive and of suspected bugs, both models.

**How it showed.** A key that was cancelled before the upgrade paid after a recovery. A survivor that had been down during the upgrade could not be recovered from at all.

**Cause.** Those rows have no copy in the evidence table. The backup fed only evidence ranges, and a restarted gateway took the bound of the copies for 0, so it erased them as uncommitted.
An unconverted directory waited for the lost hosts of the oracle.

**Fix.** The bound comes from the journal and all gateways. The backup's older rows go directly to the request and cold ranges, and without one they are part of the listed loss. The command lets an unconverted survivor convert.

**Test.** `TestRecoveryFromSurvivorOfFormat1TakesItsRefusalsFromBackup`.

**Cost.** Until its first archive pass after that upgrade, the recovery of a request range reads the whole backup.

## A survivor without any head

The script `recover-forgets-format-1-cancellation` still failed 9 of 48 runs on a busy machine. In those, the journal's survivor had stopped before it applied the first head.
The recovery then created the head of a new ledger, which claims that the evidence table has every cancellation, and so ignored the backup's.

Such a head now leaves that bound unknown, as one of format 1 does, and the next round sets it. Ignoring the head only during the recovery was rejected, because a later
backup would have believed it and omitted the old cancellations.
