// Package multiraft runs the Raft groups of one store: elections, replication, reads, splits and
// membership changes. It knows nothing of what the operations mean. docs/internals/replication.md describes the protocol.
//
// A Store takes frames and ticks on its event loop. They change only memory, and once per batch of the loop
// scheduler.runStep turns them into one frame per peer, one log write and one round of execution per replica.
// Three protocols have packages of their own, which see the store only through the files beside them:
//
//	rejoin     when a restarted replica may vote again     rejoin.go
//	snapshot   the transfer of rows and later entries      snapshots.go, snapshot_installation.go, snapshot_backlog.go
//	repair     damaged rows and failed replicas            repair.go, failed_replica.go
//
// # Invariants
//
//  1. A vote or an acknowledgement, also a replica's own, counts only once its log record is durable
//     (logBatch.holdResponses). A replica may apply a committed entry before that.
//  2. A restarted store sends no Raft message until it has durably raised its sync counter (handshake), and gets none
//     from a peer until that counter is durable there (frameSender.holdMessages). Every peer that has answered it
//     therefore refuses each earlier copy of its disk, also after a crash.
//  3. A Raft response reaches only the process that sent the request (frameSender.dropMessages).
//  4. A replica that may have forgotten a vote or an acknowledgement is passive until its rejoin.Machine activates it.
//  5. A replica whose log has lost entries neither campaigns nor votes for a log that ends before them (floor.go).
//  6. A replica that finds another committed history stops, and keeps its own (conflict.go).
//  7. For a running replica, flushedIndex <= applied index <= commit index <= last index, and it applies each
//     entry once and in order (applier.buildMetadata, advancePosition).
//  8. Rows are stored atomically with their applied position and descriptor, and the durable log has every
//     acknowledged entry after that position (flusher, logWriter.truncateLog).
//  9. The spans of a store's replicas never overlap, in memory or in storage. A stopped replica keeps its
//     span until its rows are replaced or deleted.
//  10. A removed replica never returns, because its tombstone is stored with the deletion of its rows.
//  11. At most one job uses a state machine at a time, and code in a shard changes only that shard (shard.go).
//  12. After a failed write or sync of the log or the rows, the store sends nothing more (Store.checkIO).
package multiraft
