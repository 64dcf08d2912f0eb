# A past trial balance silently omitted imported history

**Found by** the independent test of the manual, a model.

**How it showed.** After the import of a payment of 2019, `trial-balance --date 2019-12-31` printed no row and exited with 0, while the statement of that day had the payment.

**Cause.** Totals count a posting from its commit, and statements from its original time.

**Fix.** The head of the index has the spans between the original time and the commit of all imported transfers. The response tells whether its timestamp is in one, and `--date` and the console then refuse.
For an index of an earlier release the answer is "unknown", which they refuse too, until the indexer has read the old records between its steps.
The first version failed the script: a call for a past timestamp does not wait for the index, which had not reached the import. Both now ask for the present first.

**Rejected.** A refusal by the API. The totals at a timestamp are right as a snapshot, and equal the balances at that timestamp, so an import must not make an earlier snapshot unreadable.

**Test.** `TestTrialBalanceTellsWhetherItLacksImportedHistory` and `TestTrialBalanceWithImportedHistoryAndManyClasses`.

**Cost.** `--date` waits one to two seconds for the index. After the upgrade the indexer reads the log once more, as background work.
