# The console rejected valid request keys

**Found by** the independent client test, a model.

**Symptom.** A key with `/`, `+` or `=` was "not a valid request key". A committed hold or void was described as "The money has moved".

**Cause.** The lookup used the syntax of account IDs, and its text predated the other operations.

**Fix.** It uses the syntax of request keys, and says that the request has taken effect.

**Test.** The browser test "support staff look up a request key, a transfer and an account".
