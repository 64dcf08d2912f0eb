# After ordinary batch payments, `kalden audit` could never pass again

**Found by** the independent code review, a model.

**Symptom.** After 8,000 transfers to 24 payees whose IDs share a prefix, every audit failed with "message larger than max".

**Cause.** A range ends a page at 1 MiB of stored rows, in which counterparties are prefix-compressed. The gateway expands them, here beyond 4 MiB.

**Fix.** The gateway ends the page by the size of the encoded response, and continues at the key of the first omitted entry. The rest of that range's page is read again.

**Test.** `TestEntryPagesFitTheMessageLimit`.
