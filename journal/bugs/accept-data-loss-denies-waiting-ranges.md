# `accept-data-loss` reported that every range serves while some had no leader

**Found by** the independent test of open leads, a model.

**How it showed.** Within half a second of the first complete status after a power cut, the command exited with 0, and the archive went on waiting for the named node.

**Cause.** A replica reports its wait only after some time without a leader. The command took the absence of a wait for proof that there is none, and so did the plan of `range recover`.

**Fix.** A plan without ranges fails if a range of a named node has no quorum that knows a leader. `accept-data-loss` asks for that plan before it reports that nothing waits.

**Cost.** During an election of such a range, either command must be repeated.

**Test.** `TestPlanDeniesNoWaitThatIsStillToBeReported`.

**A needless refusal,** which CI found in `TestSixVoterRangesRecoverWithSearches`: after an interrupted lossless recovery, two voters that had missed a split were still waiting for their snapshots, and the repeated command was refused
just before that range elected a leader. The plan now waits up to 5 s for a leader or a reported wait. The test and its seed are unchanged.
