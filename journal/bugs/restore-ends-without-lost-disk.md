# A parallel restore ended although a node had lost its store

**Found by.** The independent backup test, a model.

**How it showed.** A node lost its disk while the coordinator waited for another. All others exited, and the new cluster had unavailable ranges.

**Cause.** The coordinator asked each node once.

**Fix.** It asks all nodes until two consecutive passes find the same stores, the second without a retry. A node checks for its files before each
answer.

**Test.** `TestParallelRestoreWaitsForANodeThatLostItsStore`.

**Cost.** One more request per node.

**Rejected, and what remains.** A disk that is lost after the last pass equals one that is lost after the restore.
