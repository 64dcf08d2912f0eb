# A repeated credential name outlasted its revocation, and blocked a restore

**Found by** the independent test of the clients and connectors, a model.

**How it showed.** After a manual edit had repeated a name in `credentials.json`, `credential revoke` reported success while the second token still posted. A backup of that cluster passed `backup verify`, but no restore could issue its credentials.

**Cause.** The gateway accepts a repeated name, and every command took the first entry for the only one.

**Fix.** `revoke` removes all entries of the name, and `grant` and `rotate` refuse it. A restore issues each under a numbered name. The first version left the name to the first grant, which the independent test of the fixes, a model, showed can be the wider one. Refusing the file at the gateway was rejected: an upgraded gateway would accept nobody, and existing backups would still fail.

**Tests.** `TestRepeatedNameIsRevokedAsAWholeAndOtherwiseRefused` and `TestRestoreIssuesEachGrantOfARepeatedName`.
