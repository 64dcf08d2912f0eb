# An import decides by permanent IDs

**Problem.** An import posted a row twice if a second file had it with a later time and another reference. It also refused an ordinary second day's file in which a customer paid the same fare, although each row had a unique `id`.
Both came from [comparing content](../bugs/import-copy-at-another-time.md): an edited copy and the next payment can be the same bytes, so each further rule moved the error from one side to the other.

**Decision.** The record has a new tagged field, `source_id`, and so do the entry's details. A new row must be comparable with every entry of another import in its accounts: both have an `id`, or both an `external_id`.
Otherwise the file needs one waiver. The rules on amounts, references, value dates, time zones and date orders are deleted, with their filters.

| Option | Why not |
|---|---|
| Store the `id` as the `external_id` | A row can have both, an external ID need not be unique, it has only 35 characters, and customers see it. |
| Look IDs up in the search index | Its time would not grow with the history, and it would find an ID in any account. But the index lags, needs a credential without prefixes, and is not covered by `entry_counts`. It also cannot tell whether an earlier release imported rows without IDs, short of a rebuild. |
| Read only the shorter statement of each row | It misses a copy whose payee was corrected. |
| Leave `source_id` out of the fingerprint, so that an interrupted import of an earlier release continues | A changed ID at a committed position would pass. The comparison instead tries each batch with and without its IDs. |
| Store the `id` as it is spelled | A file that a spreadsheet has saved again would not resume. |
| Let the waiver also cover rows in the second of another import's entry | Two overlapping daily files without IDs share exactly that time, and the flag's earlier meaning refused them. |

The independent test, a model, found a copy that passed: it had the same `external_id` and a corrected payee. Any two external IDs had counted as comparable, but were compared only for equal pairs of accounts.
An equal one in a single account now needs the waiver, unless both rows have an `id`.

**What remains.** An export that generates new IDs for old rows defeats the check; the earlier rules caught some of those by their content. An ID is compared only within the accounts of the file.
A file reads the whole statements of its accounts, now also the longer one of each row, so many small files take quadratic time. An index of source IDs would end both limits.

The entry's details had one free flag. It now announces a `varint` of further flags.

**Tests.** `TestImportAcceptsOnlyARowThatAPermanentIDShowsToBeNew`, `TestWaivedImportCannotShareASecondWithAnother`, `TestImportContinuesOneThatStoredNoIDs`.
