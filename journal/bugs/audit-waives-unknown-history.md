# An audit took an unknown history for none

**Found by** a review of the fixes, a model, by reading.

**How it showed.** Through a gateway that cannot count an attached history, the audit passed if the status had no `history`. The status also omits that field if its read fails.

**Cause.** An absent field counted as "not restored from a snapshot".

**Fix.** The audit asks `GetHistory`, which fails in either case with its own code. Only `FAILED_PRECONDITION`, or a gateway too old to serve such a cluster, means that there is nothing to check. `--allow-unchecked-history` waives the rest.

**Cost.** That call needs the role `admin`. With `audit` alone, an audit through a gateway of b2df62df needs the flag.

**Test.** `TestUncheckedHistoryFailsUnlessItIsAllowed`.
