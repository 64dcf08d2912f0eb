# With `--allow-equal-rows`, a corrected first row posted the whole file again

**Found by** a model, as an unproven lead.

**How it showed.** A file of one day was imported with the flag. After a change of its first amount, the same command posted every row again, with exit status 0.

**Cause.** The first transfer is the default identity, so the file was a new import. Only the check that the flag disables recognizes such a file.

**Fix.** The flag needs `--import-id`, under which a changed row is refused. The error names the default identity, so an import that began without the flags can continue.

**Test.** `TestImportWithEqualRowsRefusesAChangedFirstRow`.

**Cost.** One more flag.

**What remains.** Without `--import-id`, a file whose times were all edited to follow each account's last entry is posted. It equals the next file of a standing order, so no check can refuse it.
Another `--time-zone` is [refused](import-other-time-zone.md), also for one row.
