# Concurrent updates of one account starved each other

**Found by** the independent test of the core, a model.

**How it showed.** With 64 clients updating one account, 9% of the updates timed out while up to 465 later ones committed.

**Cause.** An update that meets another update's lock leaves no barrier, and so had no precedence by age.

**Fix.** The account remembers the oldest rejected update as it does [a transfer](updates-starve-transfers.md), and younger updates wait for it.

**Test.** `TestConcurrentUpdatesOfOneAccountDoNotStarveEachOther`.

**Cost.** If that update is refused or its gateway dies, the others wait for up to 500 ms.
