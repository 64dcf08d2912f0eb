# Entries behind a lock in doubt exceeded `memory_mib`

**Found by** the independent test of other testers' leads, a model.

**Symptom.** During the outage of a request range, transfers with long references took a node with `memory_mib` 512 to 697 MiB.

**Cause.** The limits at which an account is spilled counted entries, but each entry has kept its details since statements show them.

**Fix.** Each 80 bytes of details count as another entry. Only the leader decides on a spill, so replicas of different releases still agree.

**Test.** `TestEntriesWithLongDetailsAreSpilledEarlier`.
