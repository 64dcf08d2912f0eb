# The record of a credential that had posted was lost with its gateway's disk

**Found by** the independent test of the credentials, a model, on real processes.

**How it showed.** A credential was created while all nodes were down. It posted as soon as they returned, and the gateway's disk was then lost. The log never showed the credential.

**Cause.** The gateway admitted an entry once its own disk had the record. It sent one copy to the nodes, awaited none, and repeated the copy only after 5 s.

**Fix.** An entry is admitted once the pending records have committed or have a holder, by the rule for administrative calls. That wait has its own goroutine, so a later revocation is still saved at once.
After a restart, the entries of the saved records wait in the same way.

**Cost.** During an outage the first call of a changed credential waits up to 0.25 s longer, or 0.75 s beside nodes that save no copy. While no node answers, only an operator's calls work with it.

**Tests.** `TestReplicatedActionOutlastsTheGatewayDisk`, `TestEntryWithAPendingRecordWaitsAfterARestart` and the script `credential-record-is-lost-with-the-gateway`.
