# A recovery of the journal could lose what the archive repair had found

**Found by** a model, from the code.

**How it showed.** In a simulation, the journal's survivor had missed the repair. After the recovery the head was empty, and the gateway still took the repair for complete.
A node that the lost head had distrusted would keep a key index that lacks keys, and such a key would pay again. No run has shown that payment.

**Cause.** A gateway stops reading the head once it is complete, and trusts the last one that it has read.

**Fix.** If the survivor's head is not complete, each gateway that may have seen a later one forgets its state, also on disk, and follows the head again. The head then states that an index may lack keys,
because the rows that have shown that may be restored already.

**Failed attempt.** The first version did so for any incomplete head. In the middle of an upgrade no repair has begun, and the upgraded gateway then posted nothing until the last node was upgraded.
The script `disks-lost-during-upgrade` showed it.

**Cost.** In an upgraded cluster, no gateway posts from then until the indexes are checked again.

**Test.** `TestRecoveryOfJournalRepeatsArchiveRepairThatItHasLost`.
