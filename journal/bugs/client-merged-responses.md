# The Go client merged the responses of two attempts

**Found by** the independent client test, a model.

**Symptom.** 800 results for 400 accounts, or a panic, when the connection closed between a response and its trailers.

**Cause.** `Codec.Unmarshal` did not reset the message, as the standard codec does.

**Fix.** It resets the message, which covers every method.

**Test.** `TestRetryReplacesTheResponseOfThePreviousAttempt`.
