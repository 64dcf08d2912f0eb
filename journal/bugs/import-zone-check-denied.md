# An import was denied a transfer that could not be a copy

**Found by** the independent test of imports and audits, a model. No release had the bug.

**How it showed.** With read prefixes and `--time-zone`, an import ended with `PermissionDenied` if its first account had an unrelated transfer with foreign postings some quarter hours earlier.

**Cause.** The check for a copy in another time zone selected entries by their time alone, and read the transfer of each.

**Fix.** It first compares the entry's reference, value date and counterparties. A remaining denial names `--import-id`.

**Cost.** None.

**Test.** `TestZoneCheckReadsOnlyATransferThatMayBeACopy`.
