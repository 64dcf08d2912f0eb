# Ranges kept waiting after the replacement of a node that never started

**Found by** the independent test of the membership fixes, a model.

**Symptom.** One server of a new cluster never started. After `init replace`, its six ranges stayed unavailable, and `init remove` never ended.

**Cause.** Each range of a new cluster waits once for all its voters. The replacement had an empty data directory, and so another store, which is no voter.

**Fix.** If placement lists an unnamed store at the node's address, the replacement keeps the first data directory. That is safe even if the lost server did
start, because it is then an old copy like any other. With another address, or without that directory, the command refuses while ranges wait, and names the two remedies.

**Rejected.** Ranges that give up on a voter which no other voter has seen. Two voters could then commit without the third, and one of them, restored to its first
directory, would later form a majority with that third. Keeping the first directory with `--unchecked` too: three such replacements would create an empty range unnoticed.

**Test.** `TestFixedBugs/replaced-unstarted-node-cannot-be-removed`.

**Cost.** None. With `--unchecked` the ranges still wait: the expected failure `TestKnownBugs/unchecked-replacement-of-unstarted-node-waits`.
