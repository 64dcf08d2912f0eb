# A repeated range recovery kept a part of a transfer

**Found by** a model that reviewed [an earlier fix](recovery-applied-delayed-commit-in-part.md). A simulation then showed it.

**How it showed.** A delayed commit reached one account while the release rolled the attempt back. The command asked for a restore, but a repetition exited 0, and the balances did not add up.
A release that was interrupted between two locks left the same danger without any error.

**Cause.** The release removed all locks at once, including the evidence lock with the record, and nothing recorded that it had begun. The next replay either did not know the attempt,
or committed it although some of its locks were gone.

**Fix.** The release first adds the attempts to the head of journal 33. It then removes the locks of the accounts, looks for a commit, removes the evidence lock, looks again, and deletes them from that head.
Each release begins by repeating that for the attempts that the head lists, so it fails for as long as one has a commit. The replay refuses to store such a commit.

| Rejected | Reason |
|---|---|
| Add the missing entries | A complete range has numbered and served later entries of that account. |
| Compare the accounts only for the commits that the replay decides | A delayed commit of the evidence lock needs no decision. |
| Complete a listed attempt that still has all its locks | A rollback of the interrupted command can be on the network. |
| Make the complete ranges incomplete during the rollback | An interruption would stop ranges that have lost nothing. A leader of an earlier release ignores that request. |

**Cost.** One read of the journal per replay and release, two writes per 256 attempts, and one more search for a commit per attempt.
After such a commit the lost ranges never serve, even if it has reached all its locks. [A gateway of an earlier release](earlier-gateway-skipped-recovery-checks.md) ignores the head.

**Tests.** `TestNoRepetitionReleasesAPartOfATransfer`, `TestRepetitionCompletesAnInterruptedRollback`.
