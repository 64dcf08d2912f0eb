# One replica's lost rows spread through the archive and the key index

- **Found by:** the independent disks test, a model.
- **How it showed:** after an [excision had dropped rows](excision-drops-intact-rows.md) on one node, replacing its disk did not help. As the leader it had archived its incomplete rows and purged the intact replicas. As a follower it had passed its incomplete key index on.
- **Cause:** a pass read only the leader, and a key index was copied from the first peer that answered.
- **Fix:** before a page is archived, every voter returns a digest of its own rows. The pass continues only if a majority agrees and none differs. A key index is the union of at least two peers, or of two replicas of each cold range; a further prefix costs only a lookup.
- **Test:** `TestPeriodIsPurgedOnlyIfVotersAgreeOnItsRows`, `TestPeerThatHasLostRowsDoesNotPassOnTheLoss`.
- **Cost:** a fourth round trip per page, and one more paced scan of each period on each voter. A new read operation, from cluster version 4 on. With one hot peer down, a missing key index comes from the cold ranges, which are 40 times as large and are now read twice.

## Rejected options and wrong guesses

- **Put the digest into the Raft entry that advances the cursor.** Followers would scan while they apply, and an incomplete leader would stop both intact replicas for good.
- **Continue with the majority.** The purge would erase the only evidence, while the third node's key index stays wrong.
- **Compare replicas before each snapshot.** Left out at first, and [added later](lost-rows-spread-through-snapshots.md).
- **Ask the voters of the cached route.** It is refreshed only when its leader is wrong. Three simulation seeds of 70 never finished a pass after both followers had moved.
- **Send each request once.** Under plain load up to half of the passes timed out, as the independent review of the fix, a model, found. A router dropped the unsent frame
  of a node that it took for idle, which other requests survive by their retries. It now keeps the frame, and repeats the request: `TestHeartbeatBeforeFlushKeepsNamedReplicaRead`, `TestLostNamedReplicaReadIsRepeated`.
