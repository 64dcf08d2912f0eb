# The 1,025th class disabled the trial balance for good

**Found by** the independent test of the manual, a model.

**How it showed.** With account IDs such as `4711:savings`, every trial balance failed with `FAILED_PRECONDITION`, also after a rebuild.

**Cause.** The totals are one value in the head of the index, and were dropped once they exceeded 1,024 rows.

**Fix.** Later pairs share a row with the class `*` per currency, and beyond 2,048 rows later currencies share one row. Every row that names a class stays exact, and each currency still sums to zero.
The audit assigns the log's postings to the same rows, and accepts `*` only beyond the limits. An index whose totals an earlier release has dropped needs `kalden search rebuild`, which the error names.
The independent test of this fix, a model, found that the previous release's audit took the rows `*` for damage. Such totals now carry `exceeds_limit` too, so it skips them as before.

**Rejected.** Refusing the posting would put a global count on the path of every transfer. An automatic rebuild would stop all default searches unasked, and repeat while an old gateway indexes.

**Test.** `TestTotalsSumTheClassesAndCurrenciesBeyondTheirLimit` and `TestTrialBalanceWithImportedHistoryAndManyClasses`.

**Cost.** A class that begins after the limit has no row of its own. The head can have three times as many rows.
