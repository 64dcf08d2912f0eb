# `status` said `STOPPED` while transfers committed

**Found by** the independent client test, a model.

**How it showed.** Behind nginx, with one of two gateways cut off from the nodes, up to 3 of 12 runs reported `STOPPED`. The text did name the gateway.

**Cause.** nginx routes each call by itself, so the client's choice of a ready gateway has no effect.

**Fix.** After the answer of a gateway that reaches no node, the command makes four more calls, and prefers any other answer.

**Test.** `TestStatusPrefersAGatewayThatReachesTheNodes`.

**A cut-off rack.** The next client test, a model, showed the same answer from a gateway that still reached its own rack's node. The command now asks again after any partial status
(`TestStatusPrefersAGatewayOutsideACutOffRack`).

**Cost.** While placement is down, the command takes 0.7 s longer. Without that limit it took up to 3.2 s, as the fix's independent test, a model, showed.
