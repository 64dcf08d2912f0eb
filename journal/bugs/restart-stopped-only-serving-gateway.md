# A rolling restart stopped the only gateway that served

**Found by** the independent operator test, a model.

**Symptom.** The other gateway had an invalid `credentials.json` and refused every call, but was listed as ready.

**Cause.** Only `/readyz` checked that file. The announcement runs on the event loop, which may not read files.

**Fix.** A job samples the file every 250 ms, and announcements, streams and metrics use the result.

**Test.** `TestRollingRestartRespectsDecommissioningAndInvalidCredentials`.

**Cost.** Four `stat` calls a second.
