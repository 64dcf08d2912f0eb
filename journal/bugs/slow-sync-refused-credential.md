# Slow syncs of a gateway refused a changed credential

**Found by** the independent test of outages, a model, on real processes.

**How it showed.** Each sync of a gateway took 2 s. After `credential grant`, a running service got `UNAVAILABLE` for 7 s, 4 s of them after the record had committed. With hung syncs it was refused indefinitely.

**Cause.** It was a regression of the [wait for the record](credential-used-before-its-record.md). The gateway wrote `recorded-credentials.json` before the record and again before the admission, without a timeout.

**Fix.** The admission precedes the second write. The first one counts as failed after 0.3 s, so the gateway [marks the file as stale](revocation-without-record-after-full-disk.md) and continues.
At most one write runs, and the marker is removed only once a finished write has the current digests. A stop still waits up to 5 s for that.

**Cost.** After a crash beside the marker, the next process records all credentials again, and [refuses them meanwhile](stale-marker-refuses-unchanged-credentials.md). A power loss before the marker's sync leaves the file like an [old image](credential-used-before-its-record.md).

**Tests.** `TestHungWriteOfTheDigestsDelaysNoRecord`, and the script `slow-sync-refuses-recorded-credential`, also with `--hang`.
