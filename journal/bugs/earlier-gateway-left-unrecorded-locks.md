# A gateway of an earlier release left the locks of an attempt without a record

**Found by** the independent test of the fixes for holds and recoveries, a model, on real processes.

**Symptom.** A tail and a request range lost two disks after a transfer had committed on them, and the gateway crashed. The recovery ran through a gateway of b2df62df, and succeeded.
The delayed commit then reached the complete account range. Both accounts had the entry without a record or a request row, the client's retry paid again, and the audit failed.

**Cause.** The [refusal of such a gateway](earlier-gateway-skipped-recovery-checks.md) applied only to the attempts of the report. An attempt that only account locks name is in no report,
and only the replay of this release removes those locks.

**Fix.** Without an upgraded gateway the command also refuses the release if an evidence range and a request or archive range are incomplete. The repeated replay of an upgraded gateway removes the locks,
or asks for the upgrade of the nodes. If the commit has arrived by then, it lists a missing record. The refusal is omitted if the leaders of the incomplete ranges show that those cover all accounts,
because the replay of every release drops their locks.

**Cost.** The command cannot see the locks, so it refuses even if there are none. That prolongs the outage by the restart of one gateway and a second replay. The command of an earlier release does not refuse.

**Test.** The script `earlier-gateway-releases-unrecorded-locks`, also with nodes of b2df62df and with a commit before the repetition. `disks-lost-during-upgrade` covers the omitted refusal.
