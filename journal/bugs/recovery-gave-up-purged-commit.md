# An accepted loss left purged transfers in the balances

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** The survivor of the tail, the journal and the archive had missed ten transfers, which the complete account ranges had archived and purged. The gateway had crashed.
After `--accept-loss` the keys were `NOT_FOUND`, the balances kept the transfers, and the repetition paid twice. With one account in a lost range, the ledger no longer summed to zero.

**Cause.** The checks look for rows without a record, and no table had a row of those transfers. `0ed8e51` refused whenever the purged bound exceeded the backup. That was dropped because the bound
is not the time of any row, and can be far later.

**Fix.** A commit can be given up only after `unverified_timestamp` or as an undecided attempt, and none under a checkpoint, because the records must reproduce its root hash. If the archive lacks a purged period
whose bound is later than that, the recovery reads the time of each account's newest archived commit from its retained row. It is refused if one is later too. The check only adds a refusal, before any decision is stored.

A purged cell leaves no row. A lost void could therefore close a hold whose account is rolled back, so beside a lost account range the bound alone refuses.

**Tried.** Looking up only the newest archived commit misses a lost one before it. Comparing balances misses holds and changes of status.

**Test.** `TestRecoveryGivesUpNoCommitThatAccountsHavePurged`, `TestRecoveryGivesUpNoVoidWhoseCellIsPurged`.

**Cost.** In that situation the recovery needs a backup or a checkpoint from after those commits, even if it has all their records. Nodes have one more kind of scan.
