# The console rejected valid request keys

**Found by** the independent client test, a model.

**Symptom.** A key with `/`, `+` or `=` was "not a valid request key". A committed hold or void was described as "The money has moved". A second test, also a model, found "May be negative: no" for an account with an overdraft limit.

**Cause.** The lookup used the syntax of account IDs, and its text predated the other operations.

**Fix.** It uses the syntax of request keys, and says that the request has taken effect. It shows the overdraft limit.

**Test.** The browser test "support staff look up a request key, a transfer and an account".
