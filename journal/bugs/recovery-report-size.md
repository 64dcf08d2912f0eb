# The report of a range recovery exceeded the message limit

**Found by** the independent outage test, a model.

**How it showed.** With 9,000 missing records of 12 postings, the command printed none.

**Cause.** The list was bounded by count, not by size.

**Fix.** The command fetches it in pages of 3 MiB.

**Test.** `TestLongReportArrivesInPages`.

**Cost.** Each page repeats the analysis.
