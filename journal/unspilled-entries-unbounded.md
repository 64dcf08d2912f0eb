# The entries behind many locks in doubt had no common bound

- **Found by:** reading the [fix that spills an account](lock-in-doubt-stops-its-account.md), as an unproven lead.
- **How it showed:** twelve accounts with a lock in doubt each kept 12,000 entries in memory, and none was spilled. With thousands of such accounts, memory grew with every transfer of the outage.
- **Cause:** the threshold of 16,384 entries applied to each account alone.
- **Fix:** the resolver sums these entries over the ranges that its store leads. Above 131,072 it spills the accounts that exceed an equal share of half that number.
- **Test:** `TestUnspilledEntriesOfManyAccountsAreBounded`.
- **Cost:** in such an outage, small accounts are spilled too, so their reads below the lock in doubt wait. A follower holds the sums of all its leaders' stores.
