# A batch with one original time on one account timed out

**Found by** the independent test of the core, a model.

**How it showed.** On an idle cluster, 251 of 1,000 transfers committed by the deadline.

**Cause.** An import outside a chain locked its accounts exclusively, and each commit cost every other transfer an attempt.

**Fix.** Such imports use the rule of chains, all at one position, so those with equal times share an account. Nodes of the previous release already have that rule.

**Test.** `TestImportsWithOneOriginalTimeShareTheirAccounts`.

**Cost.** Nine more bytes in their prewrites. Concurrent transfers with different original times on one account still take turns, in no order; `transfers:import` is for those.
