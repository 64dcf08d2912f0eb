# A request range that a recovery started empty ignored the cancellations of the archive repair

**Found by** the developer of the same [fix for restores](restore-forgot-substitute-cancellations.md), a model.

**How it showed.** In a simulation, a request range lost all replicas. After a recovery without an error, a key that a [substitute row](lost-cancellation-of-first-release.md) had cancelled paid.

**Cause.** The recovery gives the empty range the backup's substitutes, but only a cold range applies one to its prefix. No gateway asks the archive until the range has purged a period.

**Fix.** Until then, a recovered range marks a prewrite or lookup as provisional if it has the substitute of the key's prefix. The gateway then asks the archive, which has that row too.
Only the result changes, so replicas store the same rows as before. From the first purge on, the key index has the prefix.

**Rejected.** An archive pass before the release: a repeated replay would then find its rows purged, and the cold ranges can be incomplete themselves.

**Cost.** One more row read per prewrite and lookup, only in a recovered request range that has purged no period.

**Test.** `TestEmptyRequestRangeKeepsCancelledLostKeys`.
