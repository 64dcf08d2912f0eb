# A repair restarted its own timeout

- **Found by:** the independent test of the operator's tools, a model.
- **How it showed:** one of five nodes died, and its replicas were rebuilt only after twice `replace_after`. In some runs the cycle repeated for over six periods.
- **Cause:** the repair shrank placement to three voters, and could remove its leader. The next leader counted the downtime from zero, abandoned the repairs, and made the removed node a voter again.
- **Fix:** among voters that are otherwise equal, a shrinking system range keeps its leader. That includes the oracle, whose next leader could displace that of placement.
- **Test:** `TestShrinkingSystemRangeKeepsItsLeader`.

## Any other change of the leader

That first fix left the cause: downtimes were not replicated. The leader now writes them twenty times per `replace_after` while a store with replicas is down, and at once when one returns.

| Option | Result |
|---|---|
| Replicate the wall time at which the store went down | One write, but a new leader with a wrong clock would replace nodes early, and a power cut of the whole cluster would count as downtime. |
| Let each node repeat the downtimes in its reports | No new row, but a dead rack of 200 nodes would add 200 entries to 2,000 reports a second. |
| Replicate durations | Chosen. |

The downtime alone does not suffice. The uptimes of the store's rack restart at the election too, so the rack looks as if it had just returned, and `replace_rack_after` applies.
Each entry therefore has both. The rack's uptime is kept per dead store, so that after a power cut the other nodes of a rack still get `replace_after` from the first that returns.

**Tests:** `TestNewLeadersContinueTheWaitForReplaceAfter`, `TestNewLeaderIgnoresAnOutageThatHasEnded`.
