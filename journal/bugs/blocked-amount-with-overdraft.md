# A garnishment committed and blocked nothing

**Found by** the independent test that followed the manual, a model.

**How it showed.** A blocked amount committed on an account with an overdraft limit or `allow_negative`, and the customer then spent the blocked money. An empty account also closed with the order in force.

**Cause.** The range adds the blocked amount to the account's minimum, which an overdraft lowers and `allow_negative` removes. A closing looked only at the balance and the held amount.

**Fix.** An update that would leave a blocked amount beside an overdraft, or on a closed account, is refused, in either order and within one update. The coordinator reads the terms at the commit timestamp, under the update's exclusive lock, so racing updates cannot both pass, and a key that has committed is still replayed.
On an account that b2df62df has left with both, the block now suspends the overdraft. The range marks the result of a debit's prewrite that needs the overdraft, and the coordinator rolls that lock back.

**Options that were rejected.**

- A stricter rule in the range's `Apply`: replicas of two releases would diverge, so it needs a cluster version, and a restore needs a flag to repeat old records.
- Only the suspension, without a refusal: every block would commit, but a process of b2df62df would let the customer spend it during an upgrade. A marked debit also holds its lock for a round trip and leaves no reservation, so that refused debits can delay others.
- A read before the transaction: two updates through two gateways both pass it.

**Tests.** `TestBlockedAmountExcludesAnOverdraft`, `TestAccountClosesOnlyWithoutABlockedAmount`, `TestOneOfABlockAndAConflictingUpdateCommits`, `TestBlockedAmountSuspendsTheOverdraftOfAnEarlierRelease`, the script `upgrade-enforces-earlier-blocks`, and the mutations `amounts_block_keeps_overdraft` and `amounts_blocked_account_closes`.

**Cost.** One more read in an update that blocks, grants a limit or closes, and one more lookup of a lock in the prewrite of each debit. A program that blocks money must set `overdraft_limit` to 0. The suspension holds only once the gateway and the account's leader are upgraded. An account that has already closed with a block stays closed.
