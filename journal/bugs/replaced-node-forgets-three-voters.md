# A replaced node made the ranges grow to six voters

**Found by** the independent test of upgrades, a model.

**Symptom.** An operator had kept three voters by the changelog's step. After `init replace`, the new node led placement, and every range grew.

**Cause.** The step changed each node's configuration, but `init` takes the setting from `operator/topology.json`. Placement follows its leader alone.

**Fix.** The step names the topology too. `init add` and `init replace` refuse a `hot_voter_count` that no node of the directory has. They cannot see a file that was edited only on its server; `status` reports that difference once the node runs.

**Test.** `TestNewNodeMustHaveTheHotVoterCountOfTheOthers`.
