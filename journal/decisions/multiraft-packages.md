# Splitting the state of multiraft

**Problem.** The restart protocol, snapshots and repair each pointed to the store, and so could reach all its state. They could be tested only in a
simulated cluster, and a rule for six voters would have added one more flag to the rounds.

| Part | Design | Why |
|---|---|---|
| `rejoin` | A state machine that takes a view and returns effects | Its rules are about safety, and need tests of single events. |
| `snapshot`, `repair` | Packages that see a member or a replica through interfaces | They mostly sequence jobs on files. As effects, each job would need a second event, and no rule would become clearer. |

The verification of a snapshot's source and its installation stay in `multiraft`, because they use the checksums, the log and the spans of all replicas.
A replica still exists only with rows. Separating the two serves only voters without rows, which are not planned.

## Adding a rule

A `rule` says whether it applies to the members that are up, and whether the answers satisfy it. A round can have several, and ends with the first that holds.
The floor, the vote and the skipped terms do not depend on the rule. "Five answers of six" is thus one more element of `allRules`.
"Three trusted answers" also needs a field in `Answer`, whose encoding ends with an optional descriptor, so it needs a cluster version.
An operator's confirmation of the disks only has to set `View.IsTrusted`; `testdata/absent_voter` shows that the wait then ends at the next tick.

## Checking that nothing changed

The simulation is meant to be deterministic, so the logs of seeds 1000 to 1119 were compared before and after. All passed, and 115 were identical.

- Seed 1055 differs because a replica that learns two newer descriptors at once now starts one round instead of two.
- Seeds 1017, 1065, 1068 and 1113 end with the degradation `disk_150_iops` or `disk_40_iops`. The first three also differ between two runs of the
  previous release; the fourth was not tried. A guess is that Pebble's number of syncs varies, which that degradation turns into time.

| Benchmark, three alternating runs on a busy machine | Previous release | Now |
|---|---|---|
| `SparseRanges`, ms per operation | 14.7, 14.7, 13.6 | 11.8, 15.5, 14.2 |
| Its allocations | 26,879 to 26,914 | 26,876 to 26,921 |
| `RestartWithManyReplicas`, ms per operation | 769, 855, 686 | 681, 1,043, 895 |
| Its simulated time and bytes per replica | 50 ms, 258 | 50 ms, 258 |
