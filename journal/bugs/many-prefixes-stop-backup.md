# Many prefixes stopped the backup

**Found by** the independent review, a model.

**How it showed.** With 84 credentials of 768 prefixes each, every round failed with "trying to send message larger than max", and receipts stopped.

**Cause.** Each round fetches the roles and prefixes of all credentials in one message, and nothing limited their size.

**Fix.** `credential create` and `rotate` refuse prefixes beyond 3.75 MiB in all. For a file that is already larger, the gateway omits the largest grants and logs an error.
Their identities count as retired, so a restore issues no credential for them and they keep their request keys.

**Rejected.** Keeping the identities of the last successful round. A restore would then issue credentials that were revoked or narrowed since. Pages would only move the limit to the manifest, which each round writes.

**Test.** `TestIdentitiesOfABackupStayWithinTheirLimit`.

**Cost.** The operator of such a ledger must create the omitted credentials again after a restore.
