# A range recovery took a silent or restarted gateway for one without outcomes

**Found by** the independent tests of recovery and of suspected bugs, both models.

**How it showed.** Acknowledged transfers were rolled back or lost with exit status 0: beside a running gateway that had them, with a gateway outside the cluster file, after a restart, or among the backup's undecided attempts.
A paused gateway lost its certificate and went on signing. In the other direction, a recovery was refused although a gateway and the backup had everything.

**Cause.** Gateways were asked only if a tail was lost, each error was dropped, and they remembered only commits. Nothing said for which time a source was complete.

**Fix.** A gateway also remembers refusals, cancellations, the final rows that it reads and its unanswered commits, and states since when. The command expects every gateway of the cluster file, the registry and the active
certificates. An attempt that neither the backup nor all gateways cover is listed, and the ranges stay incomplete until the operator passes `--accept-loss`.

**Test.** `TestRecoveryWaitsForAcceptanceUnlessEveryGatewayRemembers`, `TestRecoveryTakesRefusalsAndCancellationsFromGateway`, `TestRecoveryRemembersGatewayThatHasSupplied`, `TestRecoveryOfTailAndArchiveNeedsNoBackupOfPurgedBound`, `TestLostRangesRecoverUnderFaults`.

**Cost.** 25 ns per transfer instead of 20 (`BenchmarkRecentRecords`, one run), and no round trip or sync. If a gateway has restarted before the command asked it, a second run is needed, also if nothing was lost. The journal table has one more head.

## What no program can do

Take two runs. In one, a gateway commits a transfer on the two doomed replicas of each range, answers, and loses power before the backup's next round. In the other it loses power
just before the commit. Every surviving disk and process is equal in both, so no recovery can tell which happened. Only a further durable copy before the answer could, which is a sync on each transfer.
The command therefore lists the interval, and leaves the choice to the operator. The same argument covers a checkpoint that no attached backup, gateway or `--checkpoint` has.

**Wrong guess.** The loss ID was first a hash of all listed attempts. Under load each run listed a few more, which had only found the ranges incomplete, so 4 of 30 simulation seeds could never accept.
The ID now carries the bound of its report.
