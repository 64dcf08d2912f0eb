# A recorded credential was refused after a restart with a full disk

**Found by** the independent test of the credentials, a model, on real processes.

**How it showed.** An operator's credential was created while the gateway's disk was full. Its record committed, and it worked. After a restart in an outage, even its `status` failed.

**Cause.** It was a regression of the [wait for the record](credential-used-before-its-record.md). A start knows only `recorded-credentials.json`, which was stale, and a new record could be neither saved nor committed.

**Fix.** If the gateway cannot save a record of credentials, a node's copy suffices. And once the wait of 2 s has expired, an entry without a record may still read the status and use the roles `admin` and `monitor`.

**Cost.** While a gateway cannot record an entry, the reads of those two roles leave no trace in the log. Each change has its own record, with the credential's name. A failed attempt can repeat a record.

**Tests.** `TestUnrecordedCredentialOnlyObservesAndRepairs`, `TestCredentialThatIsRevokedDuringAnExpiredWaitIsNotReturned`, `TestNodeSavesAnActionThatItsGatewayCannot` and the script `recorded-credential-is-refused-after-a-full-disk`.
