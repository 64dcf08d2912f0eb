# A power cut at a membership change kept a history range waiting

- **Found by:** the review of the history check, a model.
- **How it showed:** in the simulation. The leader of a cold range committed a change of its members and reported it to placement. The power failed before a follower had synced that commit index, and the leader did not return.
  The range then waited until `node trust-disks`. A split had the same window.
- **Cause:** the history check needs a survivor that has applied placement's descriptor. The survivors had the entry, but nothing told them that it was committed.
- **Fix:** placement's descriptor tells them. During the check, the survivor with the highest log commits up to the entry that proposes exactly that descriptor. The check and the rules for voting are unchanged.
- **Why it is safe:** the survivors are a quorum, so their highest log has every committed entry. If one is an old image, the entry can be an earlier proposal of the same change.
  It is then in the highest log, which the resumed range would commit anyway, and the check of the rows still follows. The quorum model has no history checks, so this rests on the argument.
- **Cost:** one more pass of the check, a second later.
- **Test:** `TestPowerCutAtAMembershipChangeNeedsNoOperator`, and `testdata/highest_log` of package `rejoin`.

| Rejected option | Reason |
|---|---|
| Report a descriptor only once a majority has synced its commit index | Followers, the mover and both sides of a split all report it, and each would need to hold it back. |
| Store the entry's position in the directory | That changes placement's rows, and needs a cluster version. |
| Count an unapplied entry as complete | The other survivor cannot see that entry, and the election could choose its log. |
