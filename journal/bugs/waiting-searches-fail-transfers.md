# Abandoned and excess searches failed the transfers of other identities

**Found by** the independent test of overload, a model.

**How it showed.** 2,000 clients that cancelled their searches and repeated them left 100,000 goroutines in a gateway. 10,000 searches with `allow_stale` in a ledger of 1,000 classes delayed transfers by up to 4.7 s.

**Cause.** A search waits for the index outside admission control. That wait ignored its caller, whose memory was released at the cancellation. Each search also read the head, with all totals, on the connection of the transfers.

**Fix.** The wait ends at its next poll after the cancellation, and the call keeps its reservation until then. Concurrent searches share one read of the head, which starts after all of them, and those reads take at most 8 MiB/s.

**Test.** `TestWaitForTheIndexEndsWithItsCaller` and `TestConcurrentSearchesShareTheirReadOfTheHead`. The two scripts then had 5,007 goroutines, and no transfer over 0.64 s.

**Cost.** With 1,000 rows of totals, a search can wait 12 ms longer.
