# After a full disk, a revocation had no record

**Found by** the independent test of outages, a model, on real processes.

**How it showed.** A credential changed while the gateway's disk was full. The gateway stopped, and a credential of its first start was revoked. The log never showed that removal.

**Cause.** It was a regression of the fix for a [returned credential](returned-credential-after-full-disk.md). The gateway emptied `recorded-credentials.json`, the only list of the names of its first start.

**Fix.** The gateway keeps the file, and creates the empty `recorded-credentials.json.stale`. The next process takes only the names from the file, and records each as present or removed.

**Cost.** The marker needs a free inode, which emptying the file did not. Without one, the file acts like an [old image](credential-used-before-its-record.md).

**What remains.** That cost is an open regression. The independent test of the credential records, a model, showed it on real processes, with `ENOSPC` for the marker's creation.
A credential that was revoked and put back committed a transfer while the log showed it as removed, and its return got no record. The build before this fix passes that case.
Emptying the file when the creation fails has not been tried. `TestKnownBugReturnedCredentialHasNoRecordWithoutTheMarker` is the expected failure.

**Tests.** `TestHungWriteOfTheDigestsDelaysNoRecord` and the script `revocation-has-no-record-after-an-emptied-file`.
