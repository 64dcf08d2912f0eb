# Ranges kept waiting after the replacement of a node that never started

**Found by** the independent test of the membership fixes, a model.

**Symptom.** One server of a new cluster never started. After `init replace`, its six ranges stayed unavailable, and `init remove` never ended.

**Cause.** Each range of a new cluster waits once for all its voters. The replacement had an empty data directory, and so another store, which is no voter.

**Fix.** If placement lists an unnamed store at the node's address, the replacement keeps the first data directory. That is safe even if the lost server did
start, because it is then an old copy like any other. With another address, or without that directory, the command refuses while ranges wait, and names the two remedies.

**Rejected.** Ranges that give up on a voter which no other voter has seen. Two voters could then commit without the third, and one of them, restored to its first
directory, would later form a majority with that third. Keeping the first directory with `--unchecked` too: three such replacements would create an empty range unnoticed.

**Test.** `TestFixedBugs/replaced-unstarted-node-cannot-be-removed`.

**Cost.** None.

## While placement waits too

In a cluster of three, placement is among the ranges that wait, so the command needs `--unchecked`, and the replacement was empty.

**Fix.** The status needs no placement. Until the cluster has a version, it also surveys the nodes that wait, and sets `is_first_start` if none of their ranges with the awaited store has an entry.
If two nodes show that, the replacement keeps the first data directory. Empty replacements show nothing, so three in a row still create no empty range. The diagnosis no longer suggests a loss there.

If no gateway answers, a node that never started looks like one that has lost its disk, so its replacement stays empty, and the diagnosis names the remedy.
The script now waits for the gateway's first answer before it runs the command.

An independent review, a model, left two nodes of one range unstarted. Their `no_majority` wait counted as proof that the node had run. It now has `is_first_start` too, and
if only one node waits, the command refuses instead of retiring the store (`TestFixedBugs/unchecked-replacement-beside-second-unstarted-node`).

**Rejected.** A marked first directory that the node itself adopts or discards. The previous release would ignore the mark, and run it as an old copy.

**Test.** `TestFixedBugs/unchecked-replacement-of-unstarted-node-waits`, `TestWaitIsAFirstStartOnlyIfNoSharedRangeHasRun`.

**Cost.** One field. `init replace --unchecked` of a node takes up to 5 s, or one `--timeout`, longer.
