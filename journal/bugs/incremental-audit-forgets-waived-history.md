# Incremental audits forgot a history that was not checked

**Found by** the independent test of imports and audits, a model.

**How it showed.** After one audit with `--allow-unchecked-history`, the next one passed without the flag through the same old gateway, and reported all history as checked.

**Cause.** Only the first, full audit counted the records that `kalden restore-history` stores, and the state did not keep the waiver.

**Fix.** The last audit of each cycle counts them. After a waiver, the state has `is_history_due`, and each audit tries again.

**Cost.** One count of a restored history per cycle.

**Tests.** `TestEachCycleCountsTheHistory` and `TestHistoryStaysDueAfterAWaiver`.
