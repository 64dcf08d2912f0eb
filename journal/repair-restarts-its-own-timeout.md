# A repair restarted its own timeout

- **Found by:** the independent test of the operator's tools, a model.
- **How it showed:** one of five nodes died, and its replicas were rebuilt only after twice `replace_after`. In some runs the cycle repeated for over six periods.
- **Cause:** the repair shrank placement to three voters, and could remove its leader. The next leader counted the downtime from zero, abandoned the repairs, and made the removed node a voter again.
- **Fix:** among voters that are otherwise equal, a shrinking system range keeps its leader. That includes the oracle, whose next leader could displace that of placement.
- **Test:** `TestShrinkingSystemRangeKeepsItsLeader`.
- **Open:** any other change of placement's leader still restarts `replace_after`, because downtimes are not replicated. No fix was tried. `TestKnownBugNewPlacementLeaderDelaysARepair` shows it.
