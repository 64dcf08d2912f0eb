# Range recovery decides an unanswered commit by the state that its accounts have kept

**Problem.** Seed 5 of `TestLostRangesRecoverUnderFaults` was refused after new operations had changed the traffic. Seeds 54 and 76 of an earlier build had been too.
The tail, the journal, the archive and both account ranges were lost. A gateway had the record of one unanswered transfer, whose commit timestamp was
1 s above the newest checkpoint and 18 ms below a purged bound. The [check for purged commits](recovery-gave-up-purged-commit.md) treated that attempt like one with an unknown record,
which can be on any account and can have closed any hold. It therefore refused, although the record named three accounts and no hold.

| Option | Result |
|---|---|
| Let the test expect the refusal | Rejected. The sources had the answer, and the operator would have had to restore a backup. |
| Purge only what a checkpoint covers | Not built. A stalled sealer would make every hot range grow, nodes would depend on the journal, and the checkpoint can be lost with the journal. |
| Refuse only if an account of the record has archived a later commit | Not built. Each busy account has one. |
| Derive those accounts from the first record on, and compare | Chosen. It costs nothing outside such a recovery. |

**Design.** An account keeps the balance, the terms, the entry count and the commit timestamp of its newest archived version. The search for needed commits
treats that version as a constraint, so it assumes the unanswered commits that the account has. A hold whose open cell is gone has been closed. If no record
continues the version that an unanswered commit names, and no other attempt names it, that commit is assumed too. A separate check then derives the same accounts
from the plan, and refuses on any difference. The earlier refusal remains for commits whose record no source has.

**A second defect.** The recovery's reads ignore the coverage of a cold range. The search for needed commits therefore started from a stale state if a survivor
had purged past its watermark. It now derives that state too.

**Wrong guess.** The first tests dropped only the writes of the checkpoint. The sealer's memory then confirmed the commit, and the new code did not run.

**Tests.** `TestRecoveryDecidesUnansweredCommitByPurgedState`, `TestRecoveryDecidesUnansweredVoidByPurgedCell`, `TestRecoveryGivesUpNoLockedAttemptThatAccountsHavePurged`.

**Cost.** Up to two further scans of the whole evidence table. A recovery with such a gap already replays all of it. They were not timed.

**A wrong answer that this introduced.** An independent test froze an account, lost the commit's answer, read the status and reopened the account. The purged state is the same
without the freeze, so the recovery rolled it back. It reported no loss either, because a gateway counted only its reads of incomplete ranges as having shown a commit.
With an incomplete archive it now counts the reads of every range, so the operator must accept that loss (`TestRecoveryReportsLossOfPurgedUpdateThatWasRead`).

**Limit.** Finding which of many unanswered commits on one account yield its state is a subset sum, and the search gives up after 2^28 steps. It therefore first tries the commits whose keys
the key index of a complete request range has (`TestRecoveryFindsPurgedHalfOfManyUnansweredCommits`). That is only a guess, which the same checks test. If the request range is lost too, the recovery is refused.
A better search would not help. In the test, 2^56 sets of 30 commits share fewer than 2^35 balances, so a set that fits is almost never the one that arrived, and would give those keys wrong outcomes.
Only prevention remains: a gateway could look up its unanswered commits before their rows are purged. That was not built.

**The test of the read.** The reopening reads the account too, so that test passed without its explicit read. `TestUnansweredCommitIsPartOfTheLossOnlyIfItWasRead` has a control, and a mutation.
