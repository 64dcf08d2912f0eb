# A renumbered file with another time zone was posted twice

**Found by** the independent test of the importer's fixes, a model. A daily file was imported with `--time-zone Europe/Berlin`, and again with other IDs and `UTC`. The second run exited 0 and posted every row again.

**Cause.** A regression of [the identity that covers the first `id`](import-equal-first-row.md). The check for other formats computed the identities that the file would have with them, and cannot know the earlier file's `id`.

**Fix.** `checkShiftedCopy` also searches the shortest statement of the first transfer's accounts for that transfer at each earlier time that another format gives it. The order check already refuses the later ones.

**Cost.** A new import without `--import-id` whose first time has no zone reads that statement back by up to 26 hours, or to the date with day and month swapped.
An equal row at such a time is refused even if it did not start its file; `--import-id` admits it. The command of an earlier release does not recognize an import that began with an `id` under another format.

**Later.** The independent test of this fix, a model, showed that the check missed a copy whose rows are also joined differently, and refused an honest first row with another `external_id`.
[One rule for copies at any time](import-copy-at-another-time.md) replaced it.

**Test.** `TestImportRefusesAnotherFormatWithOtherIDs`.
