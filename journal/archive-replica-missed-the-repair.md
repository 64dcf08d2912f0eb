# A replica that missed the archive repair makes keys pay again

**Found by** the independent test of the repair's last fixes, a model.

**How it showed.** On a ledger that b2df62df had damaged, a node was paused during the repair and replaced. When it resumed, 33 to 293 of 660 retried keys committed again through a gateway with an old route.
When a range recovery took such a former member as its survivor, 780 and 970 of 1,200 outcomes changed, for good. Each control passed.

**Cause.** Restored rows raise no coverage, and a read of one replica needs neither a quorum nor membership. Once the repair is complete, a gateway takes the first absent row as proof, although the key index has a match.

**Not fixed.** The finder proposes a marker that ends the repair in each cold range's rows. An absent row would count only from a replica that has it, and a survivor without it would count as none.
Keeping the review's rule for good was considered, and not built: it would refuse such keys, but not restore their rows.

**Test.** The expected failure `TestKnownBugReplicaThatMissedTheRepairHidesRestoredRows` shows the first case, with a stand-in for the replica. The recovery has no test.
