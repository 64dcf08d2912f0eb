# An operation threw an exception if its deadline had passed

**Found by** the independent test of the client libraries, a model. A caller that passed its remaining time of 0 got an exception from Java and TypeScript, although an operation always yields a result.

**Cause.** The timeout of a call was validated like an option.

**Fix.** Zero or less ends the call as `NOT_ATTEMPTED`, or with `DEADLINE_EXCEEDED`. A timeout above 24 days is shortened. In TypeScript, one that is no number makes the call invalid; a string used to be appended to the deadline.

**Test.** `TestOperationPastItsDeadlineIsNotAttempted`.
