# A replaced gateway ran again, and committed for a revoked credential

**Found by** the independent test of the operator's tools, a model.

**Symptom.** A gateway's server froze, was replaced, and resumed. It served without limit, with a `credentials.json` that no operator updates.
It and its replacement overwrote each other's description in placement.

**Cause.** Only nodes had a server generation.

**Fix.** Gateways have one too, as an attribute of their description, which replicas of the previous release store as well. Nodes get the generations with each check-in,
and close and refuse the connections of a gateway with a lower one. It then exits, and meanwhile does not overwrite the description.

A removed gateway returned in the same way. `init remove` now leaves an entry with the next generation, from cluster version 4 on. The API call does so only with `is_permanent`,
because the previous release lets a gateway that was forgotten start again. That removal at first preceded the checks of the nodes in the same command,
so a refused command had disabled the gateway, as an independent review, a model, found. It now follows them, unless they are refused for that gateway's seeds.

Nodes at first kept the generations only in memory. An independent review, a model, restarted all nodes without placement's majority, and the lost server committed again.
They now save them in `gateway-generations.json`, and never lower one.

**Rejected.** A gateway that exits when placement tells it to. After each resumption or restart it would serve until that answer, and for as long as placement is down.

**Tests.** `TestReplacedGatewayThatRunsAgainExits`, `TestRemovedGatewayThatRunsAgainExits`, `TestNodeRefusesAReplacedGatewayAlsoOnAnOpenConnection`.

**Cost.** None per transfer. A gateway of the previous release is refused only once the cluster version has risen,
because a replacement may go back to that release.

## Before the replacement reached placement

**Found by** the expected failures of that fix, and the independent test of it, a model.

**Symptom.** A replaced gateway served until its replacement had described itself. One that was removed before its first start served without limit, also for revoked credentials.

**Cause.** Only a gateway's own description told the cluster a generation.

**Fix.** `init replace` and `init remove` raise the operator directory's generation and send it (`min_server_generation`), so placement needs no earlier entry. A node also takes it from the
handshake of a replacement, which needs no placement. With `--unchecked` and no running replacement, nothing in the cluster has changed, so nothing can refuse the server.

`init remove` of nodes and gateways also removed a gateway if the refusal named that gateway and another process, and then failed. It now goes on only if the refusal names nothing else.

**Tests.** `TestGatewayReplacedWithoutPlacementExits`, `TestReplacedGatewayExitsBeforeItsReplacementStarts`, `TestFixedBugs/removed-unstarted-gateway-serves`, `TestRefusalMustNameOnlyTheRemovedGateways`.

**Cost.** Two fields of `RemoveGateway`, used from cluster version 4 on. A node syncs one small file before it first serves a new generation.
