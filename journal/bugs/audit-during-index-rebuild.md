# A rebuild of the search index ended an audit without a report

**Found by** a model, during the development of the index.

**How it showed.** `kalden audit` exited with "has been rebuilt since the first page", and all its other checks were lost.

**Cause.** The rows of the earlier pages were already in the sums of the comparison, so only a failure of the first page could leave the index unchecked.

**Fix.** The facts of the index have their own sums, which count only if its scan ends. A failure of any page gives `NOT CHECKED` and a problem, unless `--allow-unchecked-index` waives it.

**Cost.** 512 KiB of memory.

**Test.** `TestAuditReportsAnIndexThatIsRebuiltMeanwhile`.
