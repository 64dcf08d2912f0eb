# A range recovery rolled back a commit that a block or a hold needed

**Found by** the independent test of [the fix for garnishments](blocked-amount-with-overdraft.md), a model.

**How it showed.** An update that ended a block had the outcome `UNKNOWN`, and a later closing relied on it. After two disks were lost, `range recover` rolled the update back and reported no loss, which left a closed account with a blocked amount.
It also left a block beside a limit, and a debit of blocked money on an account of b2df62df.

**Cause.** The search for the commits that later records need knew only what a range refuses. That fix had put its rules into the coordinator.

**Fix.** The search extends its solution until each event also obeys the coordinator's rules, which include the status of a hold's credit account. An event that no commit can explain is exempt by itself, because an earlier release may have signed it.
One strict search with a fallback was rejected: a single such record would have disabled the rules for all accounts.

**Test.** `TestRuleOfTermsNeedsCommit`.

**Cost.** A recovery asks for `--accept-loss` in these cases. Its search can evaluate 2^28 more events.
