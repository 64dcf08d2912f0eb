# Rows that were appended to an imported file overdrew an account

**Found by** the independent client test, a model.

**How it showed.** Another import had debited the account in between. The continued file took it to -900 with exit status 0.

**Cause.** The check used the lowest running sum of the whole file, and only if that was negative and in a new row.

**Fix.** It uses the lowest sum of the new rows, from the present balance.

**Test.** `TestContinuedImportChecksFundsAfterAnotherImportsDebit`.

**Cost.** None.
