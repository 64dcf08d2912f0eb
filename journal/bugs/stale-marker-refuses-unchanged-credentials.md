# After a crash beside the stale marker, a gateway refuses unchanged credentials

**Found by** the independent test of the credential records, a model, on real processes.

**How it showed.** Each sync of a gateway with 200 credentials took 0.2 s. One credential was created, and the gateway was killed just after that record.
After the restart `/readyz` returned 200, but an unchanged credential got 503 for 9.5 s, or 3.3 s with 48 credentials. The log got 203 needless changes. A stop with SIGTERM had no such effect.

**Cause.** It is a regression of aae1fb5d, the fix for [slow syncs](slow-sync-refused-credential.md). Two syncs exceed `digestWriteTimeout`, so every change creates the marker.
`loadDigests` then makes every digest unknown. All entries share one admission, which follows the last of the sequential records of 24 changes each.

**Open.** No fix has been tried. aae1fb5d stays, because the old bug, a [change without a record](revocation-without-record-after-full-disk.md), was worse than a refusal for some seconds.

**Test.** `TestKnownBugStaleMarkerDelaysUnchangedCredentials` is an expected failure.
