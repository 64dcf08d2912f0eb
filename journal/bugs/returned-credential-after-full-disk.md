# After a full disk, a returned credential posted without a record

**Found by** the independent test of the credentials, a model, on real processes.

**How it showed.** A credential was revoked while the gateway's disk was full, and put back before the next start. It posted, and was revoked again. The log showed two removals in a row.

**Cause.** The removal committed although `recorded-credentials.json` still had the entry, and the next process trusted that file.

**Fix.** A gateway that cannot replace the file before a record [marks it as stale](revocation-without-record-after-full-disk.md), with an empty file. It keeps trying to write it. A process that finds the marker records all entries before it admits them.

**What remains.** A file system that cannot even create the marker keeps the stale file, which then acts like an [old image](credential-used-before-its-record.md).

**Cost.** After such a start, all services wait for that record. If the disk is still full, nothing commits and no node saves a copy, that gateway refuses them.

**Test.** The script `returned-credential-has-no-record-after-a-full-disk`.
