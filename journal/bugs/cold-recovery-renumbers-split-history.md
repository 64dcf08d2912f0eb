# A recovery of the archive renumbered the entries of an account

**Found by** the independent check of recorded histories, a model.

**How it showed.** An operator split the archive inside an account's history, at an entry that was not archived yet. One voter missed the pass, and the two others were lost.
`range recover` reported no loss, but the newer part started again at sequence number 1, and a past balance was 50 instead of 150. Only the audit noticed, after the release.

**Cause.** The oldest entry of a cold range continues the first row beyond it. The replay read that row before it started, when the next range still lacked it. The verification compared entries only within one range.

**Fix.** The replay defers the commits of that account to the end of their batch, stores all other steps, and then reads the row, from the oldest part of the history to the newest.
It also looks in the hot range, where the row may still be. The verification now requires each account of a cold range to start at its first entry, or to continue the newest one beyond the range.

A ledger that the previous release has renumbered stays so. `kalden audit` reports it, and a restore repairs it.

**Tests.** `TestRecoveryContinuesHistoryAcrossColdRanges`, `TestRecoveryContinuesColdHistoryFromHotRange`.
