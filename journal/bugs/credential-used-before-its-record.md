# A credential worked before its record was durable

**Found by** a model. The manual stated the gap as a limit.

**How it showed.** A gateway with a slow disk accepted a new credential, and crashed. The credential was revoked before the restart, and the signed log never showed it.

**Cause.** A loaded list took effect as a whole, and a goroutine recorded it afterwards, so that a revocation never waited.

**Fix.** The list still replaces the previous one at once, but each entry that it adds or changes waits until the record is committed or saved as a pending action, [of which a node has a copy](credential-record-lost-with-gateway.md). That needs no quorum, so an operator can still issue a credential
during an outage. An entry that is removed and put back waits again. At a start, the entries that `recorded-credentials.json` lacks wait, and all do if a CA certificate has changed.

| Other option | Why not |
|---|---|
| Keep the previous list until the record is durable | A revocation, or the removal of a role, would wait for a disk. |
| Refuse the entry at once | A change applies to calls that arrive 0.1 s later, and an HTTP client may not retry. |
| A timeout for each call | gRPC authenticates in the connection's reader, so the timeouts would add up. All calls share the 2 s of one change. |

**What remains.** A revocation misses its record if the gateway crashes first, and the credential is put back before the next start. That admits nobody whom the log does not show (`TestKnownBugUndoneRevocationHasNoRecordAfterACrash`).
At a start the gateway trusts `recorded-credentials.json`, or its absence, because a wait for the log would lock the operator out during an outage
(`TestKnownBugOldGatewayImageAcceptsACredentialBeforeItsRecord`, `TestKnownBugFirstCredentialsOfAGatewayHaveNoRecord`).

| Attempt for the three | Result |
|---|---|
| Record the whole list at every start, before any entry is admitted | The three tests pass, although the log still does not show the undone revocation. But each start then needs a write, so a gateway with a full disk refuses every service if the running nodes save no copy. A start in an outage also leaves pending actions that nobody has requested, and two existing scripts of administrative records then end without a verdict. Undone. |
| The same, except at the first start | It closes the case of the old image, and those scripts pass. But every service then waits for a write at each restart, so a hung disk stops the gateway's transfers, and an unchanged list gets records, which `TestCredentialLogOmitsNoChange` forbids. Undone. |
| Admit no entry until the gateway has compared it with the log | Not written. The numbers of the actions are spread over the request ranges, so one range that is down would stop all transfers of a restarted gateway. It also does nothing for the first start. |

No fix exists for the revocation alone. It must apply while the gateway's disk hangs and no node answers, and after the crash the files are then those of a gateway whose list never changed.

**Cost.** The first calls of a changed credential wait for about two synced writes and a commit, or 0.5 s in an outage. Other calls on the same gRPC connection wait with them.
A gateway that can neither save, commit nor copy the record refuses that credential with `UNAVAILABLE`, even if the change has only removed a role. [Operators are exempt](recorded-credential-refused-after-full-disk.md).

**Tests.** `TestEntryIsAdmittedOnlyAfterItsRecord`, `TestLookupWaitsForTheAdmission` and the script `credential-is-used-before-its-record`.
