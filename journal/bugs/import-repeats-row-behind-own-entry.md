# A cumulative file repeated another file's rows behind its own entry

**Found by** the independent client test, a model.

**How it showed.** Two files of one day, without times, were imported. The second then got the first appended, and posted it again with exit status 0: a balance of 504,707 for 254,807.

**Cause.** Without `--import-id`, a last entry of the same import ended the check. [The earlier fix](import-repeats-row-behind-later-entry.md) listed the entries of that time only with the flag.

**Fix.** The command lists and compares them in both cases.

**Test.** `TestImportFindsACopyBehindItsOwnEntry`.

**Cost.** A resumed import reads the entries that share the time of an account's first new row.

**Wrong guess.** At first, one failed page restarted an account's listing, and 1,024 ran at once, so a large file of one date could not resume on a slow link. The model that reviewed the fix found that.
Each page is now retried alone, 8,000 entries are in flight at most, and an account that has only this import's entries is not listed (`TestResumedImportRetriesEachPageAndSkipsItsOwnEntries`).

**Later.** At 500 kbit/s a rerun still failed if an earlier file had posted to its accounts, until [pages followed the link](import-resume-on-slow-link.md).
