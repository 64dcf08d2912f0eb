# History waited for a voter that could not join

**Found by** the independent test of the [fix for six voters](voter-that-cannot-join-stops-transfers.md), a model. After a power cut, one node ran but could not join. Its history ranges waited beyond `replace_after`.

**Cause.** Placement had given the node up, because it sent no reports. Its peers saw heartbeats, and began a history check only beside a voter that was down.

**Fix.** Once a round has stalled, a history check counts the stores that placement has given up as down. The replica is then in the state that a cut link to that store produces, so the check, the answers and the skipped era are unchanged.

**Cost.** None.

**Tests.** `TestHistoryResumesBesideAVoterThatCannotJoin` and `rejoin/testdata/history`.
