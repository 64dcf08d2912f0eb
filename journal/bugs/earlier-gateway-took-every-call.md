# In an outage during an upgrade, a gateway of the earlier release took every command

**Found by** the independent test of outages, a model, on real processes.

**How it showed.** One of two gateways was upgraded, and two of three nodes died. `node trust-disks` and `range recover` failed in all 16 repetitions, because the other gateway lacked the call or was cut off.

**Cause.** It was a regression of the [rank for silent nodes](partly-cut-gateway-refuses-recovery.md). An upgraded gateway also counted the dead nodes, while earlier releases report only the rank of their rack.

**Fix.** That rank is removed. Only a gateway that reaches no node raises its rank.

**Cost.** The older bug is open again. The client chooses at random between the two releases, so such a command can need a repetition.

**Test.** The script `earlier-gateway-takes-every-call-in-an-outage`, also with `--previous`.
