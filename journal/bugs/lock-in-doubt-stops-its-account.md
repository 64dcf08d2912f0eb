# One lock in doubt stopped its account after 131,072 entries

**Found by** the review of the documented limits, a model.

**How it showed.** While the request range of one lock was down, a merchant at 3,000 transfers/s refused all transfers after 44 s, although they did not need that range.

**Cause.** Entries cannot be numbered while an earlier one may still commit. They waited in memory, so their number had a bound.

**Fix.** The resolver spills such an account (`account_spill.go`): its unnumbered entries stay only in the lock column, where a flush had put them anyway. Admission needs only their totals.
A lock of no attempt, placed before all others, gives the rest without new rules: reads wait for it, updates of the account wait for it, and it collects the bound up to which entries may be numbered.
The numbering takes steps of 8,192, each a replicated write, so that replicas agree and no write is unbounded. Both writes need the cluster version.
Keeping the first entries in memory, for the reads below the lock in doubt, was rejected: it needs reads that merge three forms.

**Tests.** `TestLockInDoubtDoesNotStopItsAccount` and the others of its file, `TestResolverSpillsOnlyOnceTheClusterVersionAllows`, and
`TestRandomExecutionsWithSpilledAccountsMatchModel`, which spills at random moments.

**Cost.** A commit on a spilled account reads and writes one more row. Until the numbering ends, at about 300,000 entries/s, the account's reads [that need a spilled entry](spilled-account-blocks-earlier-reads.md) and all scans of its range wait, also those below the lock in doubt.
Opening or splitting the range reads all spilled entries. An account with over 43,000 transfers/s still stops until it is spilled, 3 s after the lock was taken.
