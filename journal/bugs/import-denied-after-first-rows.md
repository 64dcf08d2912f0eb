# A denied import committed its first 4,096 rows

**Found by** the independent test of access control, a model. Row 5,001 debited an account outside the credential's prefixes. `--dry-run` passed, and the import posted the first batch.

**Cause.** The comparison with the ledger ends at the first new row, so the gateway saw no later one before the writes.

**Fix.** The last check sends one posting for each account and side as a comparison, and each new opening without its currency. Neither can write, and the gateway denies them as it would the writes.

**Cost.** Up to two lookups for each account.

**Test.** `TestAPI/account_prefixes/denied_file`.
