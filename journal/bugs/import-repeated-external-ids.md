# An import posted a payment twice despite its external ID

**Found by** the independent test that followed the manual, a model. A salary that two monthly files had with the same `id` and `external_id`, and a corrected time, gave a balance of 401,400 instead of 201,400.
Copies in JSON Lines that were joined with `cat` were posted twice too, although they were equal even in `external_id`.

**Cause.** No check looked at the external ID, and all of them required equal times.

**Fix.** A posting with the external ID, accounts and amount of an earlier one is refused, at any time, unless `--allow-repeated-external-ids` is set. Within the file that is one more key of the duplicate index.
For other files, the importer reads the shorter statement of each posting's two accounts, and fetches the transfers whose ID passes a Bloom filter of the new rows. The entry counts of each write cover a concurrent import.

| Rejected option | Why |
|---|---|
| A search for each external ID | It costs a call for each row even in an empty ledger, waits for the index, and needs a credential without prefixes. |
| Refuse every repeated external ID | A fee or a batch legitimately shares one. |

**Cost.** A first import of its accounts reads its file once more. A later one also reads their statements, so its time grows with their history. A standing order that keeps its external ID needs the flag.

**A copy in another file that has only an `id`** stayed open, until [a form of the last option](import-copy-at-another-time.md) was built:

| Option | Why not |
|---|---|
| A new field of the record | It needs a new cluster version, and does nothing for the histories that are imported already. |
| Store the `id` as the external ID | It changes the fingerprints of a resumed import, and publishes an internal ID on statements for good. |
| A cancelled request key as a marker | Keys belong to one identity, and a marker is not atomic with its transfer. |
| Refuse equal accounts, amount and reference at any time | Every salary matches, so the flag would always be set. |

**Tests.** `TestExternalIDRevealsACopyInTheFile` and `TestImportRefusesTheExternalIDOfAnEarlierFile`.
