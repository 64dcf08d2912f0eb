# A restore took an unreachable cluster for a stopped one

**Found by.** The independent test of the listed bugs, a model.

**How it showed.** After the link to the backup's building had failed, a restore without flags exited 0. The new ledger lacked an acknowledged transfer, and one key committed in both clusters.

**Cause.** `probeGateway` took every dial error, and a closed or reset connection, for "stopped". An empty list of gateways passed too.

**Fix.** Only a refused connection at every address of every gateway counts as stopped, so the probe needs no TLS any more. The list must be attested and not empty. If the root key's file is in the old cluster's
directory, the gateways of its topology are probed too, and replace the attestation. All else needs `--assume-stopped`.

**Rejected.** Always requiring the flag would also cover a firewall that rejects connections. But operators would then put it into every runbook, and lose the check beside a running cluster.
That case remains: `TestKnownBugOldClusterBehindARejectingFirewallPostsAfterARestore`.

**Cost.** A restore after the loss of the old servers needs the flag. So does one beside a load balancer.

**Test.** `TestRestoreIsRefusedBesideAnUnreachableOldCluster`, `TestRestoreWithoutAttestedGatewaysNeedsAssumeStopped`, `TestRestoreIsRefusedBesideAGatewayThatFailsTheHandshake`.
The first replaces an expected failure that passed `--assume-stopped`, and so never reached the probe.
