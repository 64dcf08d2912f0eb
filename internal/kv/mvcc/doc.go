// Package mvcc is the state machine of one range of the request, account, evidence or journal
// table: its locks, committed versions and waiting reads. It has no notion of money: an account is a
// bounded counter with an opaque guard value. docs/internals/transactions.md specifies the protocol and the row
// formats, and operation_code.go lists all operations.
//
// Invariants of the protocol, and where each is maintained:
//
//  1. Determinism. The replicated state depends only on the applied writes. Clocks, caches, queued writes and
//     waiting reads never change it. A follower that has an account stops if the leader's differs (account_load.go).
//  2. One outcome. A final request row has no lock and never changes. Only the holder of the primary lock, or a
//     cancellation, makes it final, and an attempt that has lost that lock never regains it (request_table.go).
//  3. Escrow. Whichever locks of an account commit, its balance does not overflow, and only a forced debit
//     takes its available amount below the minimum (admission.go, assertEscrow).
//  4. Entry order. The sequence numbers of an account follow the order of its commit timestamps, and an account
//     without locks has numbered all its entries (assertNextEntry, assertSettled).
//  5. Snapshot. A read at a timestamp first waits for each earlier prewrite of its keys, queued or applied, that can
//     still commit by that timestamp (queue.go, read.go).
//  6. Closed bound. The bound of an evidence range only rises, and no new lock starts at or below it (evidence_table.go).
//  7. Archive. A range purges a period only after the archive has all its rows (period_pass.go). A cold range
//     rejects a read that needs a period beyond its coverage (archive_table.go).
//  8. Recovery. An incomplete range executes only privileged operations and reads of the archive (recovery.go).
//     Only a replay, which needs an incomplete range and its epoch, is exempt from invariant 2 (replay.go).
//  9. Missing history. After a restore from a snapshot, a range never reports a row as absent, and completes no scan, unless
//     it has every row of those timestamps (missing_history.go).
package mvcc
