# A restore took an unreachable cluster for a stopped one

**Found by.** The independent test of the listed bugs, a model.

**How it showed.** After the link to the backup's building had failed, a restore without flags exited 0. The new ledger lacked an acknowledged transfer, and one key committed in both clusters.

**Cause.** `probeGateway` took every dial error, and a closed or reset connection, for "stopped". An empty list of gateways passed too.

**Fix.** Only a refused connection at every address of every gateway counts as stopped, so the probe needs no TLS any more. The list must be attested and not empty. If the root key's file is in the old cluster's
directory, the gateways of its topology are probed too, and replace the attestation. All else needs `--assume-stopped`.

**Second fix.** A firewall that rejects connections still passed for a stopped cluster. The flag is now always required. That was first rejected, because operators would put it into every runbook and lose the check beside a running cluster.
So the flag no longer skips that check, which now fails only for an accepted connection. `--skip-gateway-check` skips it, for a load balancer.

**Cost.** Every runbook needs the flag. A restore waits twice for up to 5 s if the old servers are unreachable.

**Test.** `TestRestoreIsRefusedBesideAnUnreachableOldCluster`, `TestRestoreIsRefusedBesideAnOldClusterBehindARejectingFirewall`, `TestRestoreIsRefusedWhileAnOldGatewayAnswers`.
