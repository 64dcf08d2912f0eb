# A hung or full disk of a gateway refused its administrative calls

**Found by** the independent code review, a model.

**Symptom.** While transfers committed, every administrative call failed: with a hung sync, or with a disk that had filled after one action was saved.

**Cause.** No wait for a file had a timeout. A saved action had to be saved again with its number before each commit, so a full disk blocked the head of the queue.

**Fix.** A write has a timeout, and nothing waits for a removal. The file no longer needs the number: a process that starts with saved actions compares them with the committed ones, in pages of 256.
The first idea was to save a lower bound of the number once. Each saved action would then have tried every later number in turn, which is quadratic.

**Cost.** A start with pending files reads all recorded actions once, in the background. Each action saves one synced write.

**Test.** `TestHungDiskBlocksNoAdministrativeCall` and `TestPendingActionOnAFullDiskBlocksNoCall`.
