# An orderly restart of a gateway erased the only copy of records

**Found by** reading, a model, while fixing the [recovery during an upgrade](recovery-during-upgrade.md).

**How it showed.** Two disks were lost beside a lagging survivor, and the gateways were restarted before `range recover`. The transfers since the backup's last round were lost.

**Cause.** A gateway's recent outcomes were only in memory.

**Fix.** After SIGTERM the gateway writes them to a file, with the cluster's ID and a checksum. Its successor loads and deletes it.

**Test.** `TestAllRangesRecoverFromLaggingSurvivorAndRestartedGateways`, `TestOutcomeFileIsUsedOnceAndOnlyIfIntact`.

**Cost.** One synced write of up to 40 MiB at each stop, and records of the ledger on the disk of a stopped gateway.

**Rejected.** Extending the gateway's coverage by the file would save the acceptance. But an image of the stopped machine, or a run of the previous release in between, leaves the same file, and the loss would then be silent.
