# Answers that rested on unsynced state

**Problem.** A node started from a copy of its directory, and waited for the answers of all other voters. One of them had seen the copy's
sync counter only in memory, and crashed. It later accepted the original, which was still trusted, and the two lost acknowledged transfers.

## Storing a peer's start

A counter that supersedes an incarnation now starts a log write at once. The options differ in what waits for that write.
The numbers are the frames of a restart with 1,000 ranges, over eight seeds. They were 44 to 49 before, and a test allows 49.

| Option | Result |
|---|---|
| Count the peer as down until the write | Not built. The peer is already up when it joins, so it would go down again, and its queries would be dropped. |
| Hold the peer's incoming messages | 47 to 52 frames, because the answers no longer shared a frame with the leaders' heartbeats. |
| The same, without one redundant heartbeat | 46 to 50 frames, and it changed failure detection for an unrelated reason. |
| **Hold the messages to the peer** | 47 to 48 frames. They wait in the outboxes of the log batch, like acknowledgements. |

The original could also escape by restarting where nobody knew of the copy, because each start added 2³² to both. The first start on files
that may be a copy now adds 2⁴⁴. The original thus needs 4,096 such starts, and a store can have about a million reboots.
Adding only 1 at a trusted start would remove the first bound, but peers could then not tell a delayed fence request of the previous process from a current one.

## The other answers

| Answer | Finding |
|---|---|
| A node confirms that it has excluded a store | It stored that up to 0.5 s later. The answer now waits. |
| A voter reports its last position to a damaged replica | That replica may then discard its own log. The answer now waits. |
| A voter reports its last position in a round | Safe: an unsynced entry only raises the floor, and a later round lowers it. |
| An observer holds a fence | Safe: an observer that restarts holds none, and the store then waits. |
| A replica announces a conflict or a removal | Safe: both follow from committed entries, and are found again. |

## Two related faults

A vote could wait for a log write while its candidate restarted, and then reach the new process. A deposed leader's vote could also wait inside the
raft library for a long round. Both are now dropped when the peer goes down, so no message needs an incarnation of its own.

An idle range never wrote the commit index of its last membership change, and restarted in the joint configuration. Two fence tests had relied on that.
In one, a restarted voter still watched its former members, and therefore began its one-second wait early.

## Tests that depend on their seed

The extra log write changed every seed, and four simulation tests of range recovery failed. Three of them were run on the previous release with other seeds:

| Test | Failed seeds before | Cause |
|---|---|---|
| `TestSurvivorKeepsNoKeysOfRangeThatMissesSurvey` | 5 of 16 | A bug, now fixed: the second survey discarded the node names of the first. |
| `TestRecoveryReplaysAttemptAcrossClockStep` | 7 of 16 | Its setup assumed that the survivor does not lead. With that arranged, the setup still fails on 4 of 16. |
| `TestLostRangesRecover` | 1 of 18 | A documented refusal, because the test has no backup. It is unchanged. |
| `TestLookupsOfOtherRangesCountForNoUnlistedAttempt` | Not measured | Its setup assumed that the archive is not on the victims. |
