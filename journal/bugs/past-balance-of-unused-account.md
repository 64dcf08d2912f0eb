# A past balance of 0 needed the history

**Found by** the independent test of snapshots, a model. An account without entries at a snapshot's cutoff got its first transfer, and a read before that then failed as unavailable.

**Cause.** `findStoredHead` did not tell a retained row without an entry from one that is newer than the read, so the read went to the cold range.

**Fix.** A retained row without an entry proves that no purged period has one, unless a split has put some of the account's entries in the next range.

**Test.** `TestBalanceBeforeTheFirstEntryNeedsNoHistory`.
