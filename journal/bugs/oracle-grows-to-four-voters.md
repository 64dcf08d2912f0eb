# The oracle grew to four voters, and one rack's loss then stopped all transfers

**Found by** the independent test of power cuts and placement, a model.

**How it showed.** Two of six nodes had died and been replaced, which left four nodes in three racks. After a restart of placement's leader, the oracle and placement
had four voters. The loss of the rack with two of them stopped all transfers.

**Cause.** A new leader inherits only the downtimes of stores that have replicas. It therefore counted the two replaced stores as remaining for `replace_after`,
aimed at five voters, and kept the four that it could find.

**Fix.** A system range changes to five voters only if five stores can take them. Otherwise it aims at three. That also covers an added node that dies before the growth,
and the shrink from six voters. An earlier fix had removed only one trigger, the restart of the replaced node's rack. Inheriting more downtimes would have removed only another.

**Test.** `TestNewLeaderBesideReplacedNodesKeepsTheVotersOfTheOracle`.
