# A voter that had missed a split kept a range of six waiting

**Found by** a tester, a model. One of six nodes was down while the evidence tail split. A power cut followed, from which another node did not return.
Five voters were up with intact disks, and transfers did not resume.

**Cause.** The returning node got the left side as a snapshot, so it never applied the split, and had no replica of the right side. The other four needed
[five answers](../decisions/six-voter-rules.md), and the answer of a voter without a replica does not count. Only a leader or a candidate sent snapshots, and a passive replica is neither.

| Option | Verdict |
|---|---|
| Count the empty answer | Rejected. That voter has raised no term, so a paused leader could create its replica later and complete a forgotten quorum. |
| Let a store record a term for a range that it lacks | Not built. It needs a log without a replica, a rule for deleting that log, and a new model. |
| Wait for `trust-disks` | Rejected. One dead server after a power cut is promised to need no operator. |
| A passive replica sends the voter a snapshot | Chosen. No rule of the rounds changes. |

**Why it is safe.** A snapshot has only committed state, so one from a passive replica or an image equals one that a leader sent earlier and the network delayed.
The new replica keeps any log that its store has of the range, and is passive unless the store is trusted. If the store is no image, it has forgotten nothing, and its answer is an ordinary one.
If it is an image, it is one of the two that five answers allow for. The exhaustive model has no snapshots, so this is an argument and not a search.

**Cost.** Without a leader no checksum entry can commit, so no second voter confirms the rows of the snapshot, as for that of a candidate. The replica therefore offers one only
after 1 s without a complete round, and never beside a live leader. Each of the other voters offers its own.

**Results.** The simulated range resumes 2.0 s after the start of the nodes. A large range takes as much longer as its snapshot does.

**Wrong guess.** The first test wrote 10,000 keys at once after the split. The restarted leader still had the split in its log, so the test passed without the fix.

**Tests.** `TestSixVotersResumeBesideVoterThatMissedSplit`, `TestSnapshotOfImageLosesNoEntry`, and the script `power-cut-after-missed-split-stops-transfers`.
