# The console's test paused nodes that had left the oracle

**Found by** CI, once, on a busy machine.

**Symptom.** The step that pauses a majority of the oracle never saw "The oracle has no leader".

**Cause.** The step before pauses two hot nodes for about 5 s, after which placement replaces them in the oracle. The test read the oracle's voters while that move
was due, and paused a minority of the new ones. The diagnosis was right. With first pauses of 4.6 to 6.4 s, 2 of 12 clusters showed it, at 5.1 and 5.2 s.

**Fix.** The test reads the voters once the cluster is healthy. If the failure is not shown and the voters have changed, it pauses the new majority instead.
With unchanged voters the limit is the same, and a timeout now prints the diagnosis.

**Test.** "the first screen and kalden status explain each failure".

**Cost.** None.
