# A damaged replica was never rebuilt by a leader that had joined after its failure

- **Found by:** seed 314 of `TestSeeds`, in a run of the developer of the ledger's fixes, a model.
- **How it showed:** a node with a damaged sstable lacked seven replicas for good. Their ranges stayed at two replicas.
- **Cause:** a failed replica asks for a snapshot only the members of its own descriptor, and ignored Raft messages. One range had since elected a new member, which never learned of the failure.
  The damage is excised only once every replica in it has a snapshot, so the six others waited too.
- **Fix:** a replica that needs a snapshot says so in answer to a Raft message of a member that it does not know.
- **Cost:** none.
- **Test:** `TestDamagedReplicaIsRebuiltByALeaderThatJoinedAfterItsFailure`.
