# Consecutive account updates starved the account's transfers

**Found by** the independent transaction test, a model.

**How it showed.** With two clients updating one account back to back, deposits failed after 5 s while about 1,000 later updates committed.

**Cause.** A prewrite that meets an update's lock leaves no reservation. Its retry needs a snapshot and new prewrites, by which time the next update has the lock.

**Fix.** The range remembers the oldest retry that an update has rejected. An update asks before each attempt, and waits while that retry is older. This is advice in the answer to a read. A reservation that updates respect would have changed how prewrites apply, and so needed new operations and a cluster version.

**Test.** `TestConsecutiveUpdatesDoNotStarveATransfer`.

**Cost.** One read before each attempt of an update, and a map lookup in the prewrite of a retry. Updates through a gateway of the previous release do not wait.

**Many accounts.** A review by another model showed that a transfer to 32 or more accounts, each updated without a pause, still starved: an account forgot the retry once it admitted it, although the attempt failed on another. It now keeps the retry until its commit, or for 500 ms after its last prewrite. If the transfer is refused instead, updates of those accounts wait that long. `TestUpdatesOfManyAccountsDoNotStarveATransfer` fails without this.
