# A restore with slow clocks can issue timestamps again

**Found by.** A model that listed the limits which the documents stated.

The old cluster runs for an hour after the last round. The clocks of the restoring machine and of the new nodes are 50 minutes behind. The new
cluster then issues timestamps that the old one has issued.

**What was fixed.** The first argument overlooked two clocks. The backup's file server or S3 dates the file with which a restore checks its write access, and a restore whose
clock is over 5 s behind that is now refused until `--start-time`. The new oracle also [asks its gateways and the other nodes](wrong-clocks-after-outage.md) before its first epoch. A wrong
clock of the store thus costs a flag. With `--allow-fork` nothing is written, so the store is not asked.

**What cannot be fixed.** If those clocks are behind too, as with a local disk, every input of that restore equals that of one with correct clocks, ten minutes after a cluster that stopped with its last round.
There, a start an hour ahead would misdate signed records for good. A larger margin has the same fault. A ceiling that the old oracle renews through
the backup would close it, but would stop transfers whenever the backup stops. A mandatory `--start-time` would only move the trust to the clock that
the operator reads. A clock that is behind the last round is refused, and `--checkpoint` raises the start.

**Test.** `TestRestoreIsRefusedIfItsClockIsBehindThatOfTheStore`, `TestRestoredOracleChecksItsSlowClockAgainstTheGateways`, and `TestKnownBugRestoreWithASlowClockStartsBelowOldTimestamps`, an expected failure.
