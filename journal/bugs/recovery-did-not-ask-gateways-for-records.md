# A recovery called records missing that a gateway had

**Found by** a model, by reading. A test of the command against a mock gateway then showed it. The independent test of the operator's tools, a model, found it separately on real processes.

**How it showed.** A tail's survivor lagged, and a gateway had restarted or evicted older outcomes. The command stopped before the exclusion with `committed transfers lack their signed record`,
and advised a restore, although a gateway had those records.

**Cause.** The command replaced each request for a gateway's description with an empty one, so the gateway never got the transfer IDs to look for. The simulation sends its steps without that code.

**Fix.** The command sends the request unchanged.

**Cost.** None.

**Test.** `TestRecoveryAsksTheGatewaysForMissingRecords`.
