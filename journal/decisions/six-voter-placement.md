# Six voters in placement, final ranges, and history that resumes

**Problem.** Three voters stop at two deaths, and wait after a power cut with one. Six voters for all data would double the disks.

## Voter counts

| Question | Choice | Rejected option |
|---|---|---|
| A dead node has no replacement in a rack with room | Shrink to three after `replace_after` | The five live voters of six survive one more node but not either full rack, and the status would never be healthy again. Three voters in one rack would void the [resume rule](six-voter-rules.md). |
| Growth and shrinking | Rules of their own, in one joint change | As repairs, they could stop at four or five voters for lack of candidates. |
| The capacity of a hot copyset | Three leaders' load, for both sizes | With six leaders' load, each member would apply twice the writes. |
| Nine nodes | One hot copyset, whose members also hold tail voters | Counting room in whole copysets gave no hot set below 12 nodes. The lower peak load of one copyset has not been measured. |
| Full evidence of an upgraded cluster | It never grows, and becomes final in place | Growing every range that is not final would copy most of the data. |

Simulated at 25,000/s with twice the nodes, one run each, p99 rose from 34.3 to 35.7 ms with two copysets, and from 32.0 to 41.5 ms with three.
The second misses the goal of 1.25 times. Frames between nodes tripled, and syncs doubled.

Clusters with three voters keep five for the oracle, and its rules for shrinking, because their fences depend on them.
`judgeLinks` and `requireSurveyedRanges` needed no change: the first asks the real quorums, and two nodes are still a majority of a history range.

## Finality

The leader proposes the mark once the range is closed up to its end and has no lock. Both conditions are permanent, so the entry needs no check when it is applied.
A machine that a split has just opened restores its locks only in its next round, and the first version would have taken that for having none.

A replica answers ordinary reads once it has applied the mark, and the router keeps whichever replica has answered. Sending them as `KindReplicaRead` would have lost their batching.
The copy of a refusal is stored even without a lock. An instrumented run of the simulation's tests and 40 seeds found no such copy that was new below a closed bound.

## History beside a lost voter

Two untrusted survivors resume once one has placement's descriptor and the periods that the hot ranges rely on.

- **They wait for `replace_after`.** Reads need no quorum, so an earlier start gains little, and a server that only boots late would return to a forked log.
- **Only completely copied periods count.** Requiring every recorded page would stop each range whose last commit index was lost with the power. A purge [reads the coverage again](archive-gap.md), which covers the others.
- **History ranges sync each commit index,** because a survivor can prove only what it has applied.
- **They skip an era of terms.** The replaced voter then deletes its replica on its return, instead of reporting a conflict about entries that nothing needs.

**A failed attempt** also let the leader remove a voter that returns with such entries before its replacement. In the test, that voter had observed the image's sync counter
and retired it at once, which left no quorum for the removal. The code was deleted. That voter now [rebuilds its replica](../bugs/returning-history-voter-conflict.md).
