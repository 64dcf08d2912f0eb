# A range stayed with two voters in one rack

**Found by** a run of 150 new simulation seeds by the developer of the voting rules, a model.

**How it showed.** After a node had changed its rack, one archive range kept two voters in that rack for 90 s, without any move.

**Cause.** The range awaited its partition by weight, and such a range moves only for a repair. Its leader starts a partition only in a tick without a size check.
That node led many growing ranges, so every tick had one. The other ranges had been partitioned only after leader balancing had moved them to another node.

**Fix.** Each fifth tick starts a partition before a size check. The seed then passed.

**Test.** `TestSizeChecksDoNotStarveAPartition`. The bug was shown only in the simulation.
