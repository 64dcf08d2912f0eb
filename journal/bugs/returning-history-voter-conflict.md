# A returning voter of a history range reported a false conflict

- **Found by:** the tests of the history check, written by a model.
- **How it showed:** in the simulation and on real processes. After a power cut, a history range resumed on an undetected old image and a lagging replica. Its third voter returned before it was replaced,
  with a committed entry that both lacked, such as the first of a term. The range stopped with a `conflict`, for which the manual demands a restore, although no row was lost.
- **Cause:** only a removed replica asked whether a history check had superseded its log. A member took every contradiction for a loss.
- **Fix:** if the two terms are an era apart, the replicas exchange their term gaps instead of stopping. The one that has missed the check fails like an outvoted replica, and discards its log with its rows once a whole snapshot has arrived.
  That needs no leader, which is why [the removal by a leader](../decisions/six-voter-placement.md#history-beside-a-lost-voter) had failed: the returning voter retires the image at once. A second check then resumes the range without the image.
- **Guards:** a replica that has passed a check of its own since the fork still reports a conflict, because the order of the two histories is unknown.
  It takes a snapshot only from a member whose log has the superseding term, since the lagging survivor may be incomplete. Its old sstables stay linked.
- **A wrong guess:** the first version sent only the gaps of applied entries. The image can be retired before the first entry after the check is committed, so the gaps of the whole log count.
- **Cost:** one new message, which earlier releases ignore. With b2df62df on either side the conflict remains, or the range waits. The rules for voting are unchanged.
- **Test:** `TestUnreplacedHistoryReplicaReportsNoConflict`, `TestHistoryWithACheckOfItsOwnIsNotSuperseded`, `TestSupersededReplicaTakesOnlyASnapshotOfTheSupersedingLog`.
  56 combinations of seed, range, time of the return and a restart during the rebuild also passed once.
