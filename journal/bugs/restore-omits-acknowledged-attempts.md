# A restore claimed to be complete beyond omitted attempts

**Found by.** A model that listed the limits which the documents stated.

**How it showed.** If a request range is lost with a gateway, the restore omits that gateway's last outcomes. It still said "complete up to" the later
recovery point, so their clients would not repeat them.

**Cause.** A client is answered when only the request range has the outcome.

**Fix.** The report has `complete_timestamp`, before the first undecided attempt, and tells from when requests must be repeated.

**Test.** `TestSingleRunStoresUnsealedTransfersAndDatesTheUndecidedOnes`.

**Cost.** None.

**Rejected, and what remains.** The loss itself stays: `TestKnownBugRestoreLacksTheOutcomeOfALostRequestRange`. The surviving locks are the same
whether the attempt committed or its client was told `CANCELLED`, so rolling forward can pay a cancelled key. Answering only after the evidence row is
final would add a round trip to every transfer, and only move the loss to the failure of two disks of the tail as well; that was not built.

**Later: a warning was no fix.** A script lost 21 of 40 acknowledged transfers with exit status 0. The restore now needs `--accept-loss LOSS_ID`, like `range recover`
(`TestRestoreWithoutTheOutcomeOfALostRequestRangeNeedsItsLossID`, which replaces the expected failure). The ID hashes the undecided start timestamps, so a plain flag cannot
be left in a runbook. `--sealed-only` and `--allow-fork` need no ID: each already accepts a larger loss, and the ID of a rehearsal's growing backup could change between two runs.
