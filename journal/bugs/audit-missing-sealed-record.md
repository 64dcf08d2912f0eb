# The audit printed no report for a missing sealed record

**Found by** the independent test of the operator's tools, a model.

**How it showed.** After a loss, `kalden audit` ended with `NotFound`.

**Cause.** Any error of a page of the log ended the audit.

**Fix.** That error is now a problem in the report, which also says that the tables were not compared.

**Test.** `TestEachInconsistencyIsNamed`.

**Cost.** None.
