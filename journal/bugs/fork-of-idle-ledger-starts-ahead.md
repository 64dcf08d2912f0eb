# A fork of an idle ledger started in the future

**Found by.** The independent test of the operator's procedures, a model.

**How it showed.** After `restore --allow-fork`, transfers were dated 27 to 29 s ahead.

**Cause.** The start was above the manifest's `release_limit`, which is up to a minute ahead. Only a restore without that flag waits until it has passed.

**Fix.** A fork takes the lower of that limit and the old cluster's present time, above which nothing can have been released yet. Waiting instead would delay each rehearsal by up to a minute.

**Cost.** None.

**Test.** `TestForkOfAnIdleLedgerStartsAtThePresentTime`.
