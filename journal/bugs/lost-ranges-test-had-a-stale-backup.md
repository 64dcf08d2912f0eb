# `TestLostRangesRecover` assumed that its backup was current

**Symptom.** After unrelated changes, seed 2 was refused for one missing record.

**Cause.** The test waits a second after its load, takes a backup, and destroys two replicas of the tail. In this seed an attempt started 6 ms after the
backup's recovery point, and the test then killed a gateway. No copy of the record was left, so the refusal is the documented result.

**Change.** The test repeats the backup if a record was prewritten during its scan. Its seeds, faults and assertions are the same. Of 15 seeds, only this one repeats it.
`TestLostRangesRecoverOrNameRecordsAfterTheBackup` runs the original workload, and accepts a refusal only if each missing record follows the backup and a gateway was killed.

| Other way to notice the attempt | Why it failed |
|---|---|
| The victims' count of proposed entries | It rose during every scan. |
| The gateways' recent outcomes | They lack an attempt that is still in flight. |
| The first three bytes of a prewrite anywhere in a frame | They matched during every scan. |

**Open.** Seed 12, which is beyond the five of CI, fails with another documented refusal: the archive has lost purged rows that no checkpoint covers. That seed takes no backup. It was not examined further.
