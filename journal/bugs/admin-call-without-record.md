# Some administrative calls got no record

**Found by** the independent test of access control, a model.

**Symptom.** A second `restore-history` within a minute had no record. Nor had a call that rebuilt the state root with a new cutoff. The one record of the first command was that of a probe, which stores nothing.

**Cause.** A call counted as a continuation by its credential and method alone, and each such call extended the minute.

**Fix.** A continuation has a subject: the interval of a page, or the cutoff that an earlier response named together with `rebuild`. Probes are reads, and each confirmation has its own record.

**Test.** `TestOnlyPagesAndPollsOfOneSubjectShareARecord`.
