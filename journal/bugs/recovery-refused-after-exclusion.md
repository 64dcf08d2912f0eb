# A range recovery was refused after it had excluded the last intact disks

**Found by** the independent test of lost ranges, a model.

**How it showed.** Three nodes held one evidence range and placement's majority, and a replaced node ran again with a replica from before two splits.
`--dry-run` listed only lossless ranges. The command excluded the three stores, and was then refused with "bring back one of its disks".

**Cause.** Without the directory, the plan requires some replica for each key. It counted the old bounds of the stale replica, although that can continue only the range with its ID.

**Fix.** The plan surveys all descriptors, drops those that a higher generation has superseded, and ends each replica at the next range that has replicas.
That survey also works with nodes of earlier releases, which had skipped the check.

The same mistake was in two more refusals: a silent gateway was refused only after the lossless forces, and a revoked signer of the backup after all forces.
Both now precede the first force. `--dry-run` had sent only the first step. It now opens the backup, asks the gateways, and runs the same checks.

**Failed attempt.** `--dry-run` first requested the plan a second time in every case. Each waits for the dead nodes, so with `timeout_scale` 21 it took over a minute. It now does so only if a gateway is silent.
It also failed for a silent gateway, which broke a script that waits for the plan and then expects the refusal. That refusal costs no data, so `--dry-run` prints it and lists the ranges.

**The choice of a backup.** The journal's survivor now describes its heads in the survey, so the two refusals that ask for `--backup` or `--without-backup` precede the exclusion too.
The first version also refused early if the lost nodes already ran with empty disks. That broke a script which forces the ranges in this way, and protected no disk.

The independent test that records calls, a model, later saw that refusal follow the exclusion in a restored cluster, whose old signing keys were still active. The plan now counts such a key too
(`TestChoiceOfBackupPrecedesTheExclusionBesideUnknownSigner`). A revoked key can still make it late, which a flag or the backup then resolves without the lost disks.

**Moved later.** [Missing records and a possible loss](recovery-found-missing-records-after-exclusion.md).

**Cost.** One more survey, of all replicas, if placement is unavailable.

**Tests.** `TestStaleReplicaHidesNoRangeWithoutSurvivor`, `TestChoiceOfBackupPrecedesTheExclusion`.
