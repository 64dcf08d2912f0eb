# A delayed call started a restored ledger 24 s ahead

**Found by** a model that reviewed the bounds on the clock sample.

**How it showed.** `backup run --timeout 60s` waited 25 s for a paused gateway, and the cluster was lost after that round. The restored ledger dated its commits 24 s ahead, with correct clocks.

**Cause.** The writer reads its clock before the call, so the delay counted as a lead of the ledger.

**Fix.** If both the call's duration and the lead exceed 5 s, the writer takes the sample from a second call. Reading the clock after the call was rejected: a delayed
reply would hide a true lead, and a restore could repeat timestamps.

**Test.** `TestDelayOfACallIsNoLeadOfTheLedger`.

**Cost.** One more call in such a round. If that is delayed as well, its delay still counts, up to `--timeout`: refusing the round would stop the backup on a slow cluster (`TestKnownBugLastingDelayCountsAsALeadOfTheLedger`).
