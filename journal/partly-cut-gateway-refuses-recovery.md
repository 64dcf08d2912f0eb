# A gateway that reached no survivor refused a range recovery

**Found by** the independent test of the credentials, a model, on real processes.

**How it showed.** One of two gateways reached only a lost node that ran again with an empty disk. Most runs of `kalden range recover` then said that no range had lost its majority.

**Cause.** Only a gateway that reached [no node at all](isolated-gateway-stalls-recovery.md) had a higher rank, so the client chose between the two unready gateways at random.

**Fix.** An unready gateway raises its `gateway_rank` for each node that it does not reach.

**Cost.** While no gateway is ready, clients prefer the best connected one to one of the preferred rack. A load balancer does not see the rank, so behind one the plan can still be refused. That changes nothing, and the error names the silent nodes.

**Test.** The script `partly-cut-gateway-refuses-range-recovery`.
