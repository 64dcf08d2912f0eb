# A restart beside waiting history stops transfers (open)

**Found by** the independent test of replication and placement, a model. After a power cut with one dead server, a second node died, and the processes of the two surviving voters of the archive restarted.
All ranges waited, although those with six voters had caught up and committed since the power cut.

**Cause.** That a replica has caught up is known only in memory. One waiting history range keeps its store untrusted, so the restart counts as another reboot. Only two trusted answers remain, and three are needed.

**Not fixed.** `kalden node trust-disks` ends the wait without a loss, and a decommissioning of the first dead server ends the exposure. No fix was built, only these designs were read against the code:

| Design | Obstacle |
|---|---|
| Trust the store once all but its history has caught up | A trusted replica stops waiting after 1 s, so an old image of a history range could resume and lose a period. |
| Record each replica's catch-up, and accept the record if the volatile anchor shows the same boot | It looks right. The record must follow the sync of the catch-up, and pass through splits and snapshots. It needs a format, and a restart of a restored voter in the quorum model. |

**Test.** `TestKnownBugRestartBesideWaitingHistoryNeedsNoOperator`, an expected failure.
