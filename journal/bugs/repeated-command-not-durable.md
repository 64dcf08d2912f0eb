# A repeated command took existing names for durable ones

**Found by** the independent durability test, a model.

**Symptom.** After a failed directory sync, a successful repetition and a power loss, the directory of a client or node, or the key of a new CA, was gone.

**Cause.** `durable.MkdirAll` synced only what it had created itself, and `rotate-ca` skipped a file that existed.

**Fix.** `MkdirAll` syncs each name before it creates the next, and also the last one that exists. Every command first syncs the operator directory.

**Test.** `TestRepeatedMkdirAllSyncsWhatTheFailedCallCreated`.

**Cost.** One more directory sync per call.
