# Periods do not age while the ledger is ahead

- **Found by:** the independent archive test, a model.
- **How it showed:** with the ledger an hour ahead of the wall clocks, no range was archived by `period_duration`, and `status` showed a purged bound of under a second.
- **Cause:** the archiver subtracted a ledger timestamp from the wall clock.
- **Fix:** it extrapolates its latest timestamp from the oracle, and fetches one if that is older than the period.
- **Test:** `TestPeriodsAgeWhileLedgerIsAheadOfWallClock`.
