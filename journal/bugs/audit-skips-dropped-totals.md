# A full audit passed without the totals that an earlier release had dropped

**Found by** the independent test of money movements, a model.

**How it showed.** After an upgrade of a ledger with 1,100 classes, `kalden audit` exited 0 and said nothing, while `trial-balance` failed.

**Cause.** The scan of the index skipped those totals, and only the incremental audit reported that.

**Fix.** The scan itself reports the index as not checked, and names `kalden search rebuild`. That alone left the script failing: the gateway replayed the newest totals from an intact
stored row, and so hid that they were dropped. It now reports them as dropped.

**Cost.** The audits of such a ledger fail until that rebuild, unless they have `--allow-unchecked-index`.

**Test.** `TestAuditReportsTotalsThatAnEarlierReleaseHasDropped`, and the script `full-audit-passes-with-dropped-totals`.
