# An import posted a copy whose time had changed

**Found by** the independent tests of the manual and of the importer's fixes, both models.

**How it showed.** A salary without an `external_id` was posted twice after the next export had corrected its time. So was a whole file that was imported again with another `--time-zone` and without `--join-rows`.
The check for other zones also refused a standing order although its `external_id` differed.

**Cause.** Every check took a later time as proof of a new row, and each patch excepted one more way in which a time can change.

**Fix.** Time and `id` prove nothing. A posting with the accounts and amount of another import's is new only if both have an `external_id`, a value date or a reference, and these differ.
`--allow-recurring-rows` waives that, under an `--import-id`. The statement scan for external IDs does the work, and `checkShiftedCopy` is deleted.
A run with `--allow-equal-rows` now keeps its write condition if it checks external IDs: two such runs had posted one ID twice.

| Rejected option | Why |
|---|---|
| Store the `id` as the external ID | It reaches customers' statements for good, and row numbers that restart in each export would prove a copy new. |
| A new field of the record | It needs a cluster version and new verifiers, and does nothing for what is imported already. |
| Refuse only within a window of time | A swapped day and month moves a row by up to 11 months, and an edit by any time. |
| Ignore the value date and the reference too | Every salary then matches, so every file needs the flag, which protects nothing. |
| Delete `checkOtherFormats` too | An export that generates its external IDs would be posted twice under another zone. It now runs only for a first row with an external ID, and refuses it only if an import began with that row. It reads the statement instead of probing 210 identities, which missed a renumbered file. |

The independent test of this fix, a model, found two side effects. Two new rows, of which one matched the amount and the other the fields of a million earlier transfers, kept them all in memory; a filter of whole rows now drops them
(`TestFilterKeepsNoTransferThatMatchesOnlyPartsOfDifferentRows`). And a credential with prefixes is refused if it cannot read a transfer that may match. That stays, with a message that names the remedy: an entry shows only the sum of its postings.

**What remains.** A copy whose reference, value date or `external_id` was changed as well looks like the next payment (`TestKnownBugImportRepeatsAnEditedRowWithoutExternalID`).
That holds even if both files give the row the same `id`. The ledger has only the first row's, hashed into the import's identity: a request digest covers the position, and a fingerprint the stored fields.
These further options were examined, and none was written:

| Option | Why not |
|---|---|
| Put the `id` into the request digest | A resumed import finds its rows by their positions, also in imports of earlier releases, so it would post them again. |
| Cancel a request key that derives from the `id`, the accounts and the amount, as a marker | It needs no new format, but it is not atomic with the row: a marker that is written first refuses a row that was never posted, and one that is written later is missing after a crash. Markers are scoped by identity, stay forever, and do not exist for earlier imports. |
| Any stored `id` | Exports that number their rows from 1 give a standing order the same `id` each month. It would be refused, and the flag that accepts it waives the check for the whole file. |
| Refuse a row with an `id` and no `external_id` | Every such file would fail, also a ledger's only one, and `--join-rows` needs that column. An operator who copies row numbers to `external_id` to pass would make each copy look new. |
| Refuse such a row only if an earlier import has its accounts and amount | That is each salary of the second file, as in "Ignore the value date and the reference too". |

**Cost.** Files whose standing orders have neither external IDs nor value dates need the flag. A file for accounts with history reads the shorter statement of each row,
and the transfer of each entry whose three fields may match.

**Tests.** `TestImportRefusesARowThatOnlyItsTimeTellsApart`, `TestResumedImportTellsItsOwnRecurringRowsFromThoseOfAnotherFile`, `TestConcurrentImportsWithEqualRowsPostAnExternalIDOnce`, `TestImportRefusesAnotherFormatWithOtherExternalIDs`,
and the scripts `import-with-other-zone-and-joining-posts-twice` and `import-refuses-standing-order-with-another-external-id`.
