# A gateway that reached no node stalled a range recovery

**Found by** a model, as a lead from tests on real processes.

**How it showed.** One of two gateways ran, but had no link to any node. `kalden range recover` then printed nothing for minutes, or said that no range had lost its majority.

**Cause.** An administrative call waited until its deadline for a node to save a copy of its action. That is 5 minutes for the step that collects a gateway's outcomes, and 24 hours for the others.
A call with a short deadline had no time left for another gateway. And since all gateways are unready in an outage, the client chose among them at random, also for the plan.

**Fix.** A gateway that reaches no node reports the highest `gateway_rank`, by which the Go client already chooses among unready gateways. A call waits for a node for half its deadline, and at most 5 s.
It then fails with `UNAVAILABLE`, which the client repeats elsewhere. The step that only this gateway can run fails with `ABORTED` instead, so the command treats the gateway as silent, as it did after the 5 minutes.
Each retry would have added a pending action, so the gateway accepts no further call until a node answers.

**Cost.** A gateway whose links return after over 5 s no longer supplies its outcomes to that run. The command reports a possible loss, and its repetition gets them.
A load balancer does not see the rank, so behind one the plan can still come from such a gateway. It is then refused, and changes nothing.

**Tests.** `TestGatewayWithoutNodesLeavesTimeForAnotherGateway` and the script `isolated-gateway-stalls-range-recovery`.
