# An import skipped rows that preceded a wider header

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** An export without a header preceded one with a further column. Its five transfers were skipped as titles, with exit status 0.

**Cause.** [The check of titles](import-row-above-header.md) examined only lines with at least the header's number of fields, and only in its order.

**Fix.** It examines shorter lines too, and refuses any title with a currency code among five values, whatever their order and separator. Refusing every title with a currency code was rejected: `Account;4711;EUR` is a usual one.
The first version knew only codes of three letters, and so still skipped rows in USDT, as the independent test of money movements, a model, showed.
The first test also noted that references in two Unicode forms were not compared as equal; they now are.

**Cost.** Such a title must be removed.

**Test.** `TestRowOfAnExportWithOtherColumnsIsNoTitle` and `TestSpellingOfAReferenceHidesNoOverlap`.
