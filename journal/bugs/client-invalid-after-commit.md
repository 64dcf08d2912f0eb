# The Go client returned INVALID for a committed transfer

**Found by** the independent client test, a model.

**Symptom.** 128 of 256 forced debits committed and got `INVALID`, while a new role had reached only one gateway.

**Cause.** `INVALID` ended a call even after an attempt with an unknown outcome.

**Fix.** After such an attempt only `REQUEST_KEY_REUSED` does. The client repeats the others, and ends with `UNKNOWN`.

**Test.** `TestInvalidDoesNotSettleAnAmbiguousAttempt`.
