# The overview failed while the oldest lock was that of a hold

**Found by** the independent history test, a model.

**Symptom.** `GET /v1/overview` returned "invalid UTF-8", and over HTTP with status 200.

**Cause.** Every key of the account table was taken for an account, also that of a cell. The HTTP status was written before the body was encoded.

**Fix.** A cell has no account ID. The status 200 is left to the first write of the body.

**Test.** `TestOldestLockNamesOnlyAnAccount`, `TestResponseThatCannotBeEncodedHasAnErrorStatus`.

**Cost.** None.
