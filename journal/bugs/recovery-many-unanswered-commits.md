# Many unanswered commits blocked a range recovery

**Found by** the independent review of the recovery's fixes, a model.

**How it showed.** A gateway lost its links with 60 commits in flight, and the resolvers finished half. After the loss of the journal every recovery was refused as a fork, although the gateways had all records.

**Cause.** Only a root hash told which of those commits were sealed, and the search among their subsets ends at about 20.

**Fix.** A gateway remembers the IDs of the last 2^20 records that it has sealed. Each reports which unanswered commits are among those, or in the partial bundle of its head.

**Test.** `TestRecoveryFindsSealedHalfOfManyUnansweredCommits`.

**Cost.** Up to 8 MiB in a gateway that seals, and one store per record.

**Not enough.** The partial bundle alone names at most the last 255 leaves, which is 10 ms at the peak rate.

**What remains.** If the sealing gateway has restarted too and the commits are in a full bundle, every source that is left has only hashes over them. Choosing among 2^60 subsets by a SHA-256 is a preimage search,
so the recovery refuses: `TestKnownBugRootHashAloneDoesNotTellWhichCommitsAreSealed`. A backup that has the checkpoint avoids it.
