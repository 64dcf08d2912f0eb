# The history checker lacked import chains and the feed

- **Found by:** the review of the known bugs, by a model.
- **How it showed:** no seed and no run of `kalden chaos` called `ImportTransfers` or `ReadFeed`, so neither met the faults of a whole cluster.
- **Cause:** the checker knew only calls with a request key.
- **Fix:** the traffic runs imports whose pages overlap, are repeated by another identity, altered and compared, beside another import, a transfer or a close. It reads the feed from cursors, indexes and the end.
  The check `imports` requires a prefix, in order, once, and a reason for each failure. The check `feed` requires each page to be the final log at its cursor, from a release that does not go back.
- **Test:** ten cases of `TestForgedHistoriesFail`. With low thresholds, imports span request ranges.
- **Result:** no bug of the product, also in 200 seeds with 92,000 imported transfers.
- **Wrong guess:** the first check let no call commit anything after a position that has another version, and failed one seed in 150. A call can continue once a later position
  has committed in its own version. The order is by position alone, as `docs/guides/import.md` says, so the check now compares only the preceding position.
- **Not covered:** the simulation has its own handler for the feed, without `wait`. Nothing here uses `StreamFeed`, or a cursor across a restore.
