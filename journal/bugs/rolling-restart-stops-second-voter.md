# `rolling-restart` stopped a second voter, and the only running gateway

**Found by** the independent tests of upgrades and of the operator's tools, both models.

**Symptom.** Beside one dead node of six voters, the command restarted the others at once, so one more failure stopped the transfers. With a running gateway named before one that was down, it stopped the running one first.

**Cause.** The command asked only whether a majority remains, which means "no other voter is absent" only with three voters. Named gateways restarted in the given order.

**Fix.** While a node is down, each node of a batch must share no range with it, as the manual says. Named gateways that are not ready restart first.

**Cost.** Beside a dead node, the command waits for the repair or a decommissioning. At cluster version 4, placement may be unable to tell whether ranges are shared, so the earlier rule stays there; the oracle's five voters can then lack two.

**Test.** `TestVoterBesideADeadOneWaitsForTheRepair` and `TestNamedGatewayThatIsDownRestartsFirst`.
