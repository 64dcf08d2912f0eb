# A restart admitted all credentials while only the gateway had the record of a new CA

**Found by** the independent test of outages, a model, on real processes.

**How it showed.** A gateway started twice with a new CA while all nodes were down. It served a read when they returned, and then lost its disk. The log had no record of the CA.

**Cause.** After a restart, only the entries that a [pending record](credential-record-lost-with-gateway.md) names waited for a node's copy. The digest of a CA matches no entry.

**Fix.** If a pending action records a CA, every entry waits, as at the first start with that CA.

**Cost.** After such a restart, the first calls wait for one node's answer.

**Tests.** `TestEveryEntryWaitsForThePendingRecordOfAnAuthority` and the script `authority-record-is-lost-after-a-restart`.
