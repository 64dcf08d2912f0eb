# One voter that ran but could not join stopped all transfers

**Found by** the independent test of replication and placement, a model. After a power cut, one node of six hung in the write of its anchor, or reached only two of its peers.
The five others had intact disks and did not resume, although they do if the sixth is dead. The status named no awaited node.

**Cause.** A store that has not joined exchanges heartbeats, and drops all messages. Its peers saw it as up. A [partial round](../decisions/six-voter-rules.md) began, and a wait was reported, only beside a voter that was down.

| Option | Verdict |
|---|---|
| A store appears down until it has joined | Rejected by reading. The survivors of a lost oracle cannot join, and would name each other as absent, which a recovery refuses. |
| A watchdog for the anchor | It misses the cut links. |
| A round without all answers after 3 s is stalled, and partial rounds follow | Chosen. The voters that have not answered a stalled round are reported as awaited. |

**Why it is safe.** The answers that complete a round have not changed, only when a partial one begins. The model in `internal/testing/quorummodel` has no notion of a
voter being down: `visitRoundSteps` may begin a partial round in every state, so its search already covers this.

On real processes, one rack returned on old images after a power cut, beside a lagging rack and one or two hung anchors. In all three runs the peers detected the images,
no balance was served until `trust-disks`, and nothing was lost. Images that stay undetected were tested only in the simulation.

**Cost.** If a voter is merely so slow that it does not answer within 3 s, each range of the rebooted node has one more election. History ranges beside such a voter [wait for `replace_after`](history-waits-for-voter-that-cannot-join.md).

**Tests.** `TestSixVotersResumeBesideVoterThatCannotJoin`, `TestImagesLoseNoEntryBesideVotersThatCannotJoin` and `rejoin/testdata/silent_voter`.
