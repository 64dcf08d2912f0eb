# A distrusted key index of a new store proved keys new

**Found by** the independent test of the repair's last fixes, a model.

**How it showed.** A node with a new disk had copied a bad index, and was cut off from everything but one gateway during the repair. 105 to 130 of 160 retried keys committed again, in three runs.

**Cause.** A node suspended its index without a current status only if it had run b2df62df. The check distrusted the silent node, which never learned of that, and the gateway accepted its verdict.

**Fix.** An index now says whether it is verified, which depends on no clock. A gateway accepts the verdict of an unverified one only in a review before its check.
Every node suspends the lookups of its leaders while it has neither a verified nor a current status.

The same change ends three leads of that test and of the one before it:

| Lead | Change |
|---|---|
| A node that reached only a gateway answered "suspended", and stalled the check. | A suspended index is checked too. One that stays loading or behind counts as silent. |
| A node that returned during the check could adopt a partition that the earlier pages had missed. | A store that joins a range while its index is unverified deletes its partitions of that range first. |
| Equal cold replicas counted as a proof of the indexes, although damaged ones may have been replaced since. | That holds only while a node of an earlier release prevents the check. |

**Cost.** A starting node's leaders ask the cold ranges for new keys until it has read the head, unless its store has the file `keys-verified` from a complete one. A gateway that has posted beside nodes of b2df62df waits for the check after their upgrade.

**Test.** `TestIndexOfACutOffNodeIsCheckedAndThenProvesNothing`, `TestCutOffNodeThatIsBehindDoesNotStallTheIndexCheck`, `TestStoreThatJoinsARangeAgainKeepsOnlyAVerifiedIndex`, `TestRestartedNodeUsesOnlyAVerifiedIndexWithoutTheHead`, `TestEqualColdReplicasProveNoIndexThatCanBeChecked`.
