# A range without a replica of its own needs a restore

**Found by** the independent tests of lost ranges and of open leads, both models.

**How it showed.** `range recover` is refused with "no surviving replica" although the rows could be derived: three lost nodes of six hold all replicas of a cold range,
or the only copy of a range is in a replica that has missed its split, behind a range that has moved. The refusal precedes every exclusion.

**Cause.** A force continues an existing replica under its own ID, and can only drop the end of its span.

**Not fixed, and no code was tried.** Both need a node to create an incomplete range with a given descriptor, either empty or from the middle of a stale replica. That is a new replicated entry.
Forcing the stale replica with its whole span and splitting it afterwards is unsafe: its raised generation would replace the routes of the intact ranges in between.

**Tests.** `TestKnownBugThreeLostOfSixHoldTheArchive`, `TestKnownBugStaleReplicaContinuesOnlyItsFirstRange`.
