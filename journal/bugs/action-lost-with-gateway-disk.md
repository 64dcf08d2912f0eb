# An action of an outage was lost with its gateway's disk

**Found by** the review of the documents, a model.

**How it showed.** An administrative call took effect while nothing could commit. If the gateway then lost its disk, or somebody deleted the pending file, the signed log never got the action.

**Cause.** The gateway's disk had the only copy.

**Fix.** An action that has not committed within 0.5 s goes, signed, to every known node, which syncs it outside Raft. The call starts only after that. Nodes offer their copies to the gateways that talk to them,
and any gateway commits them. Every committer of a copied action, its author included, compares all lower numbers before each attempt, and one number admits one record. So the action is recorded once without any lease.

The copy has a new frame type, but needs no cluster version: release b2df62df drops the frame, and its answer to an empty recovery query shows that it is running and holds nothing.

| Other option | Why not |
|---|---|
| Refuse an action whose record cannot commit, unless it can end an outage | Nearly every method can. |
| Save a copy in a range that still has a quorum | `trust-disks` and a range recovery run when none may have one. |
| Refuse the call if the nodes that answer save no copy | An outage during an upgrade, or one of full disks, could then not be ended. Such a call still has only its gateway's copy, until a node can take one. |
| A ping of all known nodes once a minute, so that a node which no gateway uses can offer | Written first. It kept waking every node of an idle cluster. Such a node now asks the oracle's hosts to send it a gateway. |
| Unsigned copies | A node could make a gateway sign any action. |

**What remains.** Beside nodes that save no copy, the gateway's disk is still the only one (`TestKnownBugActionThatNoNodeCanSaveIsLostWithItsGateway`). A node of an earlier release stores nothing for a gateway outside Raft,
and gateways have no connections to each other, so no other process can take the copy. A refusal would also stop the commands that upgrade those nodes.
It was tried, and undone: `TestCallStartsBesideNodesThatSaveNoCopy` then fails, because no call can end such an outage.

**Cost.** During an outage a call takes one more round trip and sync, and the first one 0.25 s more if fewer than three nodes answer. Beside nodes of b2df62df each takes 0.75 s more.
After an outage the committer reads all earlier actions, 256 at a time.
If a range recovery has left a gap in the numbers, two simultaneous committers could choose different numbers. Both records would have the same gateway and request time.

**Tests.** `TestPendingActionOutlastsTheGatewayDisk` and the others in its file, and the script `action-outlasts-gateway-disk`. The former expected failure stopped all nodes, and then required a record of an action that no process
but the lost gateway had seen. Such a call now never starts, which `TestCallDoesNotStartWhileNoNodeAnswers` requires.
