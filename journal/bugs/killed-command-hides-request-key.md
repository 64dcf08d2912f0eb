# A killed `kalden transfer` had not printed its request key

**Found by** the independent test of the manual, a model.

**Symptom.** An SSH connection ended while the command waited. The transfer had committed under a random key that nobody knew, so the repetition paid twice.

**Cause.** `newOperationCommand` printed the key only with the result.

**Fix.** Every operation prints a random key to standard error before it sends the request, and sends nothing if that write fails. Requiring `--request-key` would have broken the tutorial and every script that follows it.

**Test.** `TestOperatorCommandsPayNothingByAccident`.
