# A hold did not expire while no index decided its key

**Found by** the independent test of the fixes of the archive repair, a model, from the code.

**How it showed.** In a simulation, a due hold stayed pending during a review. On a real ledger that would affect 0.01% of the holds per year of history, until the review's end, and each would keep its shard's scans from advancing.

**Cause.** An expiry has a request key, and was refused like a client's key whose prefix an index has.

**Fix.** An expiry accepts the archive's absence. Its hold was pending, so it has not committed, and the hold's cell would refuse a second commit.

**Cost.** None.

**Test.** `TestHoldExpiresWhileNoIndexDecidesItsKey`.
