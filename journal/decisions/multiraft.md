# Replicas, snapshots and the shared log

## Problem

Most published multi-Raft bugs involve a replica that exists without data: a message for a new range
arrives before the split, the store creates an empty replica that votes, and the split or a snapshot
then overwrites its state.

## Choices

- **No replica without rows.** A store answers "missing", and the sender streams a snapshot. The cost is
  that a missing voter cannot vote. We assumed that a leader would always exist to create it; the
  simulation showed otherwise (`bugs-found.md`), and a candidate may now send the snapshot too.
- **Snapshots bypass the raft library.** A snapshot is committed state, so it is valid in any term.
  Installing it stops the replica, ingests the rows and opens the replica again, through the same
  reconciliation of log and rows as a restart. The library's own restore would have been a second path.
- **Every storage job begins with a flush.** Otherwise a child's snapshot can become durable before the
  parent's split, and the restarted parent replays over it.
- **A log outlives its replica.** A child can vote and acknowledge before its split is flushed. After a
  crash its log waits for the split to be applied again, or for a snapshot.
- **The log is read only at startup.** Retained entries are in memory, so a follower that is far behind
  needs a snapshot, where reading old segments would have served. At 25,000 transfers/s and 4 GiB that is
  after about half a minute (calculated). With thousands of ranges it was [far sooner](many-ranges.md) at first.
- **Commit notifications are omitted** while entries flow, because the next append carries the index. A
  round is 4 messages instead of 8. Splits and membership changes still notify at once.
- **Epochs are checked per entry, not per key,** so this layer needs no knowledge of operations.
- **Bootstrap is a file.** `kalden init` writes a manifest that the first start consumes. A bootstrap
  protocol would have to tell a new cluster from an emptied disk; an absent file does that.
