# The index check missed a node that returned later, and a review stopped a range that had moved

- **Found by:** the independent test of the archive repair, a model. Both are defects of the [index check and the review](archive-repair-stopped-posting.md).
- **How it showed:**
  1. A node with an index that lacked keys failed, and its replicas were replaced. It returned after the repair, got a request range back, and reused its old index. Keys paid again.
  2. During the review of an intact ledger, an operator replaced all three nodes. The ranges moved faster than their indexes, and refused new keys until the review had ended.
- **Cause:** the head named only the stores that had failed the check, so a store that was never checked counted as good. And a review refused each key without an index, while no node could build one.
- **Fix:** the head names the stores that had the request replicas at the end of the check, and every other store discards its index once.
  A review accepts a key that all cold replicas lack if no replica has an index, and lets nodes build indexes. Its first sign of damage ends that, and restarts the check.
- **Cost:** after a sign of damage, a review checks the indexes twice. During a repair of an exposed ledger, a range that loses all its indexes still accepts no new key, because nothing else proves one new.
- **Test:** `TestStoreThatTheIndexCheckHasMissedIsDistrusted`. The review's exceptions were [removed later](review-accepted-undecided-keys.md).
