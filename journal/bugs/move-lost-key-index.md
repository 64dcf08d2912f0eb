# A range that moved faster than its key index refused all new keys

**Found by** the independent test of the archive repair, a model.

**How it showed.** An operator added three nodes and decommissioned the three old ones. Every new key then ended `NOT_ATTEMPTED` for as long as the archive was incomplete, during a repair or before `restore-history`.

**Cause.** A move ended once the new replicas had the range's rows. The index takes far longer to copy, and only members serve it.

**Fix.** Before a leader removes a former voter, it asks the voters for the last part of the index. If fewer than half have it, and the archive cannot supply it, the member stays a learner, and the move goes on polling.
The voters change as fast as before, and gateways ask the learner's index meanwhile.

**First attempt.** It kept only a live learner, and only while the leader lacked the index. The independent test of these fixes, a model, broke it in three ways:
a restart of the learners removed them, a split made them discard their unverified indexes like joining ones, and a leader that was the only holder died.

| Rejected | Why |
|---|---|
| Delay the promotion of the new replicas | A dead voter would stay unreplaced for hours. |
| Serve retained partitions without a replica | They fall behind, no gateway finds them, and the operator stops a node as soon as it is empty. |
| Keep the member in every cluster | A whole archive answers meanwhile, so decommissioning would take hours for no gain. |

**Cost.** Each removal from a request range takes one more poll. Such a move lasts as long as the copy. Placement plans it again every 5 s; with the usual 30 minutes it delayed the replacement of a lost voter (`TestKeptLearnerDelaysNoReplacementOfAVoter`). If the disks of all replicas lose the index, only a whole archive brings it back.

**Test.** `TestMoveWaitsWhileOnlyOneVoterHasTheKeyIndex`, `TestDemotedVoterKeepsItsUnverifiedIndex`, and `TestRangeThatMovesFasterThanItsKeyIndexKeepsItsFormerVotersAcrossRestarts`. The expected failure `TestKnownBugRangeWithoutAnyKeyIndexNeedsTheWholeArchive` shows the loss on all disks.
