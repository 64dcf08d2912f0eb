# A backup had an opening that never committed

**Found by.** The independent test of suspected bugs, a model.

**How it showed.** Two attempts opened one account, and the request range was lost. The restore had the record of the attempt that had failed. `range
recover --backup` supplied both, which stopped sealing.

**Cause.** An account row does not name its attempt, so every locked attempt with its settings counted as committed, and the last stored record won.

**Fix.** The cluster marks such records as inferred. One is used only if no other has its commit timestamp. Of several, a restore takes any if their
bodies are equal, and is otherwise refused until one is omitted; a range recovery gets none.

**Test.** `TestInferredOpeningDoesNotReplaceTheCommittedOne`, `TestUndecidedAttemptIsDecidedByAnyOfItsAccounts`.

**Cost.** A field in `ScanUnsealedResponse`. Unsealed segments are read once more.

**Wrong guess.** Whether openings are marked was first a property of the manifest, but a new writer continues the segments of an old one. Each segment
now says it. The model that reviewed the fix found that.

## An attempt of a revoked key

**Found by.** A model that reviewed the fix, as a lead. A test confirmed it.

**How it showed.** Of two inferred attempts with one body, the restore took the first, although its key had been revoked before the commit. The intact backup was
then refused as `NOT VERIFIED`.

**Fix.** Such an attempt cannot have committed, so it is not a candidate. The restore looks for revocations among the unsealed records, and in the log back to the attempts' start.

**Test.** `TestInferredOpeningOfARevokedKeyIsNotSelected`.
