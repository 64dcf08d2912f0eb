# Status and drain ignored a cut link between two voters

**Found by** the independent replication and recovery tests, both models.

**Symptom.** With the link between two followers cut, no range counted as under-replicated, and the leader's drain was accepted. Its stop halted the ledger.
During that outage `status` said `MOVING`, with no unavailable range.

**Cause.** Placement knew which stores report to it, and each leader's view of its followers, but nothing about other links.

**Fix.** Each report lists the peers that are not up. A quorum now needs one voter that reaches a majority, and any cut between voters counts as under-replicated.
The existing list of degraded links would not do: it needs traffic and a third node, and outlasts the cut by 5 to 80 s.

Two related mistakes were fixed with it. A status that became partial after its summary could report 0, and over 20 unavailable cold ranges gave `PARTLY_MOVING`.

**Test.** `TestCutLinkBetweenTheLastTwoVotersIsAnOutage`, `TestUnconfirmedReplicaIsUnderReplicatedAndBlocksDrains`, `TestStatusThatBecomesPartialAllowsNoStop`.

**Cost.** A rolling restart waits while a link between two voters is cut.
