# The entries behind many locks in doubt had no common bound

- **Found by:** reading the [fix that spills an account](lock-in-doubt-stops-its-account.md), as an unproven lead. The independent test of the core, a model, then took a node to 676 MiB at a bound of 512, and stalled a split for 5 s.
  Its scripts now show 444 MiB after 6.9 million entries, and 0.2 s.
- **How it showed:** twelve accounts with a lock in doubt each kept 12,000 entries in memory, and none was spilled. With thousands of such accounts, memory grew with every transfer of the outage.
- **Cause:** the threshold of 16,384 entries applied to each account alone.
- **Fix:** the resolver sums these entries over the ranges that its store leads. Above 131,072 it spills the accounts that exceed an equal share of half that number.
- **Test:** `TestUnspilledEntriesOfManyAccountsAreBounded`.
- **Cost:** in such an outage, small accounts are spilled too, so their reads below the lock in doubt wait. A follower holds the sums of all its leaders' stores.
