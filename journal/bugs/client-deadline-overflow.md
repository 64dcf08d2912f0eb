# The longest timeout expired at once

**Found by** the independent client test, a model.

**Symptom.** With a timeout of `math.MaxInt64`, calls ended `UNKNOWN` within 10 ms.

**Cause.** Adding the age of the client overflowed.

**Fix.** The timeout is capped at 146 years. `PostTransfers` also gives all its calls one deadline; each had the whole timeout from its own submission.

**Test.** `TestLongestTimeoutDoesNotExpire`.
