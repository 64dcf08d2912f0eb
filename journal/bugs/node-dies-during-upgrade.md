# A server that dies during the upgrade needs an upgrade of its peers, and an acceptance (open)

**Found by** the independent test of the membership fixes, a model.

**Symptom.** One node died while another first started this release. Their ranges waited, and `node accept-data-loss` failed, because the gateway still ran `0ed8e51`.

**Cause.** A store of `0ed8e51` has no [anchor in memory](machine-image-is-trusted.md), so it waits for all voters once. The recovery that ends the wait needed calls that only upgraded processes have.

**Fix, in part.** The [gateways may stay on `0ed8e51`](recovery-during-upgrade.md), and keep their records. Of the nodes, the command names those that share the waiting ranges, or lead one that a check must scan.

**What remains.** The script asks for one command and no upgrade.

- No single command can do. In one run the upgraded node has restarted. In another it is an image, and has forgotten a cancellation that only it and the dead node had. The old gateway remembers no cancellation,
  so all running processes are equal in both, and the operator must accept that possible loss.
- An old node cannot take part in the checks: it measures no watermark, cannot scan traces, and ends its own waits unchecked once the store is excluded.

**Rejected.** Trusting a store of `0ed8e51`, or ending its wait unchecked below cluster version 4, would let an image from before the upgrade lose transfers without a report.

**Test.** The script `disks-lost-during-upgrade` has the remedy. `TestKnownBugs/node-dies-during-upgrade` stays an expected failure.
