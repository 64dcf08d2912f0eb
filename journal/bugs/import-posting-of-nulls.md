# A transfer whose posting had only nulls opened an account

**Found by** the independent test of the client libraries, a model. The import opened a permanent account named after the transfer's `id`, and exited 0.

**Cause.** `convertRow` took any row without a `type`, accounts and an amount for an opening, even an element of `postings`.

**Fix.** Such an element is always a posting, so its missing fields are errors. A row of the type `account` with `postings` is refused.

**Test.** `TestFaultNamesItsLineAndCause`.
