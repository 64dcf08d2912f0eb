# A decommissioning of two nodes never ended

**Found by** seed 9010 of the simulation, which the fixer of storage, a model, ran. Two of six nodes with three voters per range were decommissioned together, and stayed voters of the oracle.

**Cause.** Four remaining nodes give a system range three voters. Its three remaining voters sufficed, so the repair looked for no other. Two of them shared a rack, so it then refused the change, at every run.

**Fix.** If the voters that a shrink keeps give one rack the majority, it also replaces one of them.

**Cost.** One more copy of a system range in that case.

**Test.** `TestDecommissioningOfTwoNodesShrinksTheSystemRanges`, for each pair of nodes in different racks.
