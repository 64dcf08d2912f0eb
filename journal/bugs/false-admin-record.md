# The log recorded actions that the gateway had not accepted

**Found by** the independent test of access control, a model.

**Symptom.** A call that was refused with "has not run it" got a record after the outage. One flipped bit in a pending file made the log name another node. Bytes inside a nested message were recorded verbatim.

**Cause.** A refused action stayed in the queue. The file had no checksum. `formatParameters` looked only at the top level.

**Fix.** A refused action is withdrawn. If its commit is already in flight, nobody can know the outcome in time, and the error says so.
The action has a SHA-256 digest, which later moved to [its own file](forged-pending-action.md). A field with bytes at any depth becomes a digest.

**What remains.** A write that has failed or timed out can still leave its file. If the gateway crashes before it has deleted that, the next process cannot tell it from the file of a call that has run
(`TestKnownBugRefusedActionIsRecordedAfterACrash`). A second write that confirms the first can fail in the same way.

**Test.** `TestRefusedActionGetsNoRecord`, `TestNoFlippedBitChangesASavedAction` and `TestParametersOmitNestedBytes`.
