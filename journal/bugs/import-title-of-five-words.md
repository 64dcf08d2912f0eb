# An import refused a title of words and dates

**Found by** the independent test of imports and audits, a model. No release had the bug.

**How it showed.** The title `Report,Transfers,From,2019-03-01,To,2019-03-31` was refused as a possible row.

**Cause.** Nearly any word is a valid currency code, and a date's digits counted as an amount.

**Fix.** Such a title is refused only if a value has a digit and is no date. One with five values and another number is still refused, because it may be a row; the guide now says so.

**Cost.** None.

**Test.** `TestTitleWithoutAnAmountIsSkipped`.
