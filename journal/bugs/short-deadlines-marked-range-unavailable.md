# Deadlines below the round trip made a healthy range unavailable

**Found by** the independent outage test, a model.

**Symptom.** Three lookups of one client, 0.6 s apart, made 17 of 90 transfers of another fail with `UNAVAILABLE`.

**Cause.** The router ignores the answer to an expired request, so the three counted as a second without an answer.

**Fix.** A request that expires unanswered starts a probe of its range.

**Test.** `TestDeadlinesBelowTheRoundTripDoNotMakeRangeUnavailable`.

**Cost.** At most one empty read in flight per range.
