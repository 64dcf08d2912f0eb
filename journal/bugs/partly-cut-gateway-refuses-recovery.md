# A gateway that reached no survivor refused a range recovery

**Found by** the independent test of the credentials, a model, on real processes.

**How it showed.** One of two gateways reached only a lost node that ran again with an empty disk. Most runs of `kalden range recover` then said that no range had lost its majority.

**Cause.** Only a gateway that reached [no node at all](isolated-gateway-stalls-recovery.md) had a higher rank, so the client chose between the two unready gateways at random.

**Failed attempt.** An unready gateway raised its `gateway_rank` for each node that it did not reach. That [sent every command to the gateways of earlier releases](earlier-gateway-took-every-call.md), and was undone.
Their rank says nothing about their links, so no increase compares correctly with it. The bug is open. A refused plan changes nothing, and its error names the silent nodes.

**Test.** The script `partly-cut-gateway-refuses-range-recovery`, an expected failure.
