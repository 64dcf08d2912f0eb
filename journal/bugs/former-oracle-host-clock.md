# A former host of the oracle reused its unslewed clock

**Found by** the independent scale test, a model, by reading.

**How it showed.** Only in a unit test. A node that got a replica of the oracle again counted its old copy of the ledger clock as set.

**Cause.** Slewing stops with the replica, but the epoch stayed. As leader it could issue timestamps from that copy for a second, and a lead cannot be undone.

**Fix.** After 20 s without a replica, in which the others can slew by 10 ms, a node copies the clock like a new host.

**Test.** `TestFormerHostDoesNotReuseItsClock`.

**Cost.** None.
