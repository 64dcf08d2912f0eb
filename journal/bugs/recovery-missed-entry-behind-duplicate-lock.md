# A range recovery applied half of a transfer behind a duplicate lock

**Found by** the independent test that records calls, a model.

**How it showed.** A transfer ended `UNKNOWN`, and only its payer had the entry when its request range was lost. A stalled copy of the prewrite then locked the payer again.
The recovery rolled the transfer back without a loss. The balances summed to -100, and the retry debited again.

**Cause.** The replay took a lock as proof that the account had no entry of that attempt. The backup's inspection of undecided attempts did the same.

**Fix.** Both search the entries beside a lock too. Only an absent lock still proves a rollback. The backup cannot continue an earlier search there, because the commit can follow it with a lower timestamp.
It searches from the attempt's start whenever the attempt's age has doubled.

**Cost.** One search of the entries per locked account of an undecided attempt, and for the backup at most twice the work of its last one.

**Tests.** `TestRecoveryFindsEntryBehindDuplicateLock`, `TestUndecidedAttemptIsDecidedByEntryBehindDuplicateLock`.
