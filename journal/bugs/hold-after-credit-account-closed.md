# A hold committed after its credit account had closed

**Found by** the review of the documents, and reproduced by the independent test that followed the manual, both models.

**How it showed.** Of 320 holds that raced with the closing of their merchant's account, 2 to 4 had a commit timestamp above that of the closing. Their captures were refused, and the payers' money stayed held. The history checker exempted this case.

**Cause.** The prewrite for the credit account takes no lock, so an update could commit between it and the hold's commit timestamp. No other record uses such a prewrite.

**Fix.** The attempt reads the credit account's status at its commit timestamp, and stores a refusal if that is frozen or closed. The checker's exemption is gone. The verifier and the restore keep theirs for the records of earlier releases.

**Options that were rejected.**

- A lock on the credit account: the resolver would commit it as an entry of amount 0, and a new kind of lock needs a cluster version.
- Repeating the prewrite after the commit timestamp: it misses a freeze that has ended again.
- An ordinary read: it waits for all locks, so holds from A to B and from B to A deadlock. The new read waits only for the lock of an update.

**Tests.** `TestHoldNeverCommitsAfterItsCreditAccountClosed`, `TestHoldDependsOnTheStatusAtItsCommitTimestamp`, `TestHoldWaitsForTheLockOfAnEarlierUpdate`, `TestOppositeHoldsDoNotWaitForEachOther`, `TestRecordsThatOnlyEarlierReleasesSignPass`, and the mutation `hold_ignores_later_credit_status`.

**Cost.** One more read of a leader for each new hold, while the hold has its locks. If a gateway is upgraded before the nodes, two opposite holds can wait for each other for about a second.

`kalden bench` ran for 10 s with 200,000 accounts on 32 idle vCPUs, three times alternately with b2df62df. Every run verified. The figures include all other fixes up to 6c311ecd, and only `cards` has many holds.

| Workload, per second | p99 of b2df62df, ms | p99 now | Gateway CPU of b2df62df, µs | Now |
|---|---|---|---|---|
| `cards`, 25,000 | 29, 24, 30 | 29, 30, 26 | 81, 80, 84 | 92, 97, 97 |
| `mixed`, 70,000 | 35, 25, 23 | 23, 24, 28 | 81, 79, 78 | 79, 80, 80 |
| `app`, 40,000 | 28, 24, 31 | 30, 30, 28 | 122, 122, 129 | 121, 127, 125 |
