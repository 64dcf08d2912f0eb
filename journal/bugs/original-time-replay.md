# The retry of a committed import was `INVALID` after a clock step

**Found by** the independent transaction test, a model.

**How it showed.** After a gateway's wall clock went back two days, the retry of a committed transfer with an `original_time` got `INVALID_FIELD`, and a repeated opening 400.

**Cause.** The check against future times used the gateway's wall clock, and preceded the request row.

**Fix.** It uses the oracle's timestamps, which never go back. A time out of range is rejected only if the request has no final outcome, so whatever an earlier release accepted still replays.

**Test.** `TestOriginalTimeIsBoundedByTheLedgerClock`, `TestFinalOutcomePrecedesTheRangeOfOriginalTime`.

**Cost.** A request with such a time needs the oracle and its request range to be rejected.
