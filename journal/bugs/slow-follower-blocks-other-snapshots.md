# A slow follower delayed the snapshots of ranges that it does not hold

- **Found by:** the independent test of the core, a model, as an untried lead.
- **How it showed:** while four large ranges waited for one follower's [confirmation](lost-rows-spread-through-snapshots.md), their leader's store sent no snapshot of any other range.
- **Cause:** a store runs four large comparisons at a time, and one that only waited counted like one that ran.
- **Fix:** 2 s after the leader's own scan, a comparison counts against a limit of the voters that it waits for.
- **Test:** `TestSlowFollowerDelaysOnlyTheSnapshotsOfItsOwnRanges`.
- **Cost:** a slow follower can have up to twice as many scans under way.
