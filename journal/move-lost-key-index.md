# A range that moved faster than its key index refused all new keys

**Found by** the independent test of the archive repair, a model.

**How it showed.** An operator added three nodes and decommissioned the three old ones. Every new key then ended `NOT_ATTEMPTED` for as long as the archive was incomplete, during a repair or before `restore-history`.

**Cause.** A move ended once the new replicas had the range's rows. The index takes far longer to copy, and only members serve it.

**Fix.** Before a leader removes a former voter, it checks its own index. If that has a gap which the archive cannot fill and that member does not refuse to, the member stays a learner, and the move goes on polling.
The voters change as fast as before, and gateways ask the learner's index meanwhile.

| Rejected | Why |
|---|---|
| Delay the promotion of the new replicas | A dead voter would stay unreplaced for hours. |
| Serve retained partitions without a replica | They fall behind, no gateway finds them, and the operator stops a node as soon as it is empty. |
| Keep the member in every cluster | A whole archive answers meanwhile, so decommissioning would take hours for no gain. |

**Cost.** Such a move lasts as long as the copy. Placement plans it again every 30 minutes, and until then starts no other move of that range. If the disks of all replicas lose the index, only a whole archive brings it back.

**Test.** `TestRangeThatMovesFasterThanItsKeyIndexKeepsAFormerVoter`. It replaces an expected failure that deleted the index on all nodes in place of a move.
