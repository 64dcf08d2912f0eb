# Separate JSON lines became one transfer

**Found by** the second independent client test, a model.

**Symptom.** Entries of +500 and -500 became one of 0, with exit status 0.

**Cause.** Consecutive rows with one `id` are one transfer. The `id` of a posting, and the alias `account_id`, counted as that of the transfer.

**Fix.** The `id` of a posting is ignored, and `account_id` is refused in a transfer.

**Test.** `TestOnlyTheIDOfATransferJoinsLines`.
