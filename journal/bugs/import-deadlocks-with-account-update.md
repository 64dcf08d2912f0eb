# An import call and an account update waited for each other for 2 s

**Found by** the independent test of the core, a model.

**How it showed.** About one in 20 updates of an account under import ended `NOT_ATTEMPTED`.

**Cause.** One update rejected a transfer of the chain. Later ones locked the account and waited for it, while it waited behind the next update, which waited for their locks.

**Fix.** The later transfers of a call release their locks while an earlier one waits, and start again once that has its own.

**Test.** `TestChainDoesNotDeadlockWithUpdates`.

**Cost.** Those transfers take another attempt. A review measured an import at 2 to 5 times the duration beside steady updates of many of its accounts, and at a sixth beside those of one, on a busy machine.
