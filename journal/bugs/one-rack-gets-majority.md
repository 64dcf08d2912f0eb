# After a long outage of one rack, another rack acknowledged transfers alone

**Found by** the independent test of the listed bugs, a model. `sites.md` had a caveat for it.

**Symptom.** Rack c of three was down for longer than `replace_rack_after`. Another rack was then cut off, and still answered `COMMITTED`.
After that rack was destroyed, or returned on images of its disks, the transfer was gone. With images the loss was silent, and the audit passed.
A rack with one node was dropped after `replace_after`, whatever `replace_rack_after` said.

**Cause.** `classifyStores` made the whole rack due for replacement. Three voters in two racks give one of them the majority.
`findCandidate` did the same while the rest of a live rack was full, draining or untrusted.

**Fix.** There are two rules, in `scheduler_racks.go`. Both apply while the nodes that are not decommissioned span three racks.

1. A rack that is down is due for replacement only if three other racks are live. The cluster so stays in the state of the first 30 minutes, which all outage tests cover.
2. No move gives a rack the majority of a range in which none has it. A range that already has such a rack, as after a range recovery, is repaired as before.

The first rule also holds until the rack has been back for `replace_after`. Otherwise its first node to return would have received the replicas of all others, whose downtime is long overdue.

**What the first version broke,** as the independent test of this fix, a model, showed. A node that had long been replaced counted as remaining again when the last node of its rack restarted, so the oracle grew to four voters and no longer survived a rack.
Only stores with replicas are now retained. A retained store also still counts as lost for history ranges that wait for it.

**Rejected.** Four voters in two racks give neither a majority, but tolerate no more failures than four live voters of six.
The second rule alone refuses each shrink, but would leave the hot set planned for three voters while the ranges keep six.

**Cost.** Availability. While one of three racks is down, one more failed node stops its ranges, now also after 30 minutes. Final evidence ranges keep their six voters for that time.
With one node in a rack, as in a cluster of four or five, that node is no longer replaced unaided. In both cases `node decommission` ends the wait, and makes a cluster of two racks.

**Tests.** `TestLongRackOutageGivesNoRackAMajority`, `TestRackWithoutDiskSpaceGivesNoRackAMajority`, `TestRandomOutagesGiveNoRackAMajority` and `TestFirstNodeOfAReturningRackGetsNoReplicasOfTheOthers`.
Four earlier tests required the move into two racks. They now decommission the rack, and then assert what they did before; three first require that nothing moves.
The second reader found that the edit of `TestOracleKeepsFiveVotersWhileARangeMayNeedAFence` had weakened it, because the new rule alone then kept the five voters. It now stops nodes of the two larger racks.
