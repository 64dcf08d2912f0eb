# One replica's lost rows spread through its snapshots

- **Found by:** the independent disks test, a model, as a lead beside [the archive's case](lost-rows-spread-through-archive.md).
- **How it showed:** a leader that had lost a row without an error gave a new replica the same hole. The intact replica was then removed, and two of three lacked the row. A lagging follower lost its own copy in the same way.
- **Cause:** a snapshot rested on its sender alone.
- **Fix:** the leader first runs the audit's checksum round, and sends once another voter agrees. A leader that a quorum contradicts is rebuilt, and its sstables are kept. In a tie nothing is sent. The messages are those of earlier releases.
- **Test:** `TestSnapshotDoesNotSpreadSilentlyLostRow`, `TestSnapshotDoesNotTakeRowFromLaggingFollower`, `TestRepairBesideDeadNodeNeedsTwoEqualReplicas`.
- **Cost:** per snapshot, one log entry and one scan of the range on each live replica, charged at a quarter of the snapshot. The scans of the next snapshots overlap the current transfers. A range whose two live replicas differ is not repaired without an operator.

## What remains

With one voter down and another behind the leader's log, only the leader has rows at any index that it could send. Nothing can be compared, and an intact leader looks the same.
Refusing would stop every such range for one dead node. The receiver now [protects the rows that it has](unconfirmed-snapshot-took-rows.md). `TestKnownBugOnlyCurrentReplicaSpreadsItsLostRow` shows the loss of one that it had not applied.

## Rejected options and wrong guesses

- **Compare before a learner is promoted.** It misses the lagging voter, whose rows the snapshot replaces.
- **Hash during the transfer, and hold back its last part.** The receiver abandons a transfer that stands still, and the log must cover both durations.
- **Wait for all voters.** A follower with lost rows could then not be replaced, and a stopped one would delay each repair by the round's timeout.
- **Let the replica with more rows win a tie.** A lost deletion adds a row.
- **Pace the scan like an audit.** Without budget, a catch-up of 8 MiB took 7.2 s. It is now as urgent as the snapshot would be.
- **Start each snapshot at its confirmation.** 300 small ones then needed 34 syncs of the receiver, where the test allows 29.

**A slow follower.** An independent test, a model, showed that reads of 50 ms on the other follower kept a restarted node behind for over 40 s, instead of 1.5. A scan that exceeded
the round's timeout never confirmed anything; that timeout now doubles (`TestSnapshotIsConfirmedByAFollowerThatIsSlowerThanTheTimeout`). The delay remains
(`TestKnownBugSlowFollowerDelaysASnapshot`): sending without the confirmation would bring the loss back, which is worse.

Sending first and comparing afterwards was considered again, and not built. If only the leader remembers the open comparison, a change of leader leaves two equal replicas that confirm each other.
So the receiver would need a durable mark that names its source, which keeps their checksums from counting as two, and a rule for a slow follower that then dies. It would also have to keep its old rows until then.
That changes the replica's format and the protocol, to shorten a delay during which the range serves from two replicas.
