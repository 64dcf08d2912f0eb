# A range recovery ignored a commit that only the resolvers had finished

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** A call ended `UNKNOWN`, and its transfer was then read in a statement. A recovery dropped it without a finding. If it was sealed, every run was refused, although the gateway had the record.

**Cause.** The gateway stopped asking for the outcome after 5 s. The recovery discarded an unanswered commit that no survivor confirmed, and knew nothing of reads.

**Fix.** The gateway asks for ten minutes, and remembers when it last read each account, cell and record, and when it last served an audit. An unanswered commit is decided like any other attempt. It is part of the loss if a read may have shown it,
and committed if a checkpoint or a later record needs it.

**Test.** `TestRecoveryOfUnansweredCommitThatLostReplicasFinished`, `TestRecoveryFindsWhichUnansweredCommitsAreSealed`, `TestRecoveryAssumesUnansweredCreditThatWasSpent`,
`TestRecoveryAssumesUnansweredDebitThatLaterRecordNeeds`, `TestAssumedCommitOverdrawsNoPayer`, `TestBackgroundReadsAndScansAreRemembered`.

**Cost.** 384 KiB per gateway, and one checksum per read. [Which of many such commits are sealed](recovery-many-unanswered-commits.md) is a bug of its own.

**Wrong guesses.** The first fix called this case impossible to detect. It is only impossible to decide. The second tried just none and all of the commits, and ignored who had spent them; the review broke both.
The third assumed the oldest credits, whatever their payers had spent since, and forgot reversals, closings and audits.
