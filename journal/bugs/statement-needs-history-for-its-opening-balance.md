# A statement after a snapshot's cutoff needed the history

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** After `restore --from-snapshot`, `kalden statement --from` a time after the cutoff was unavailable for every older account, although the API listed those entries.

**Cause.** The command took each balance from the last entry before a bound of the period.

**Fix.** It takes the balance before the first entry after that bound, or the account's balance at the snapshot if there is none. The bounds of a statement from the signed log share that search.

**Test.** `TestPeriodAfterTheCutoffNeedsNoHistory`.
