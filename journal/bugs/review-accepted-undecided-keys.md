# A review accepted keys that nothing proved new

**Found by** the developer of the [review](archive-repair-stopped-posting.md), a model.

**How it showed.** In a simulation, an erased node of b2df62df had damaged all cold replicas. A lost key paid again during the review if no replica had an index, or if another archived key had its prefix.

**Cause.** Both cases were accepted on purpose, and nodes built indexes from the unchecked archive, so that an intact ledger would refuse no key.

**Fix.** A review now has the rules of a repair: it refuses such keys, and no node builds an index from the archive before it is complete. An operator who knows that b2df62df has never run gets the former rules with `trust_archive`.

**Cost.** While it lasts, an intact ledger refuses 0.01% of the new keys per year of the bank's history, and the continuation of an import whose last rows are archived. A range that has lost all its indexes accepts no new key.

**What remained.** The review posted before it had checked the indexes. Waiting for the check stops every direct upgrade for 20 minutes per day of history, and
[stop an upgraded gateway](recovery-lost-archive-repair-head.md) until the last node is upgraded, because earlier releases cannot be checked. The earlier release pays such a key again too.

The first attempt below is now the rule. Those releases upgrade after a full stop, so no gateway waits for another node's upgrade, and `trust_archive` lets an operator who knows the history skip the wait.

| Failed attempt | Result |
|---|---|
| Treat a review before its check as an unchecked repair | No gateway of a direct upgrade is ready until the check has ended (`TestOnlyATrustedOrUnexposedIndexServesBeforeItsCheck` fails). |
| Suspend each unverified index, so that a new key must also be absent from every cold replica | After a rolling upgrade from 9867983 with the check held back, batches posted 8,700 instead of 15,400 transfers/s (medians of three, on four shared vCPUs). New keys then need their cold range, and a key that all its replicas have lost would still pay. |

**Test.** `TestReviewRefusesALostKeyWhileNoReplicaHasAnIndex`, `TestReviewRefusesALostKeyWhosePrefixAnotherRowHas`, `TestTrustedReviewPostsWithoutAnIndexAndChecksTheNewOnesOnceItFindsDamage`, `TestOnlyAReviewTrustsTheArchive`, and `TestReviewTrustsNoKeyIndexBeforeItsCheck`.
