# A slow forwarded path failed again and again

**Found by** the independent scale test, a model, from the code. Only a unit test has shown it.

**Symptom.** With a round trip above 100 ms, each request to placement ended in a disconnect, so nodes could not report.

**Cause.** Any acknowledged probe restored a forwarder, however late, and the next request timed out on it.

**Fix.** Only a probe that is acknowledged within 50 ms does.

**Test.** `TestSlowPathFailsOnlyOncePerForwarder`.

**Cost.** Nodes keep a direct connection to a host for as long as it is that slow.
