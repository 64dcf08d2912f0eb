// Package repair finds damaged rows, and has the replicas that hold them rebuilt. All methods run on the loop.
// A repair has four steps:
//
//  1. Storage locates the damaged keys, and reads them again at intervals.
//  2. Each replica that has such keys, or has failed on a read, stops and asks for a snapshot.
//     If the read errors end first, it is reopened from its own rows and log.
//  3. Once a whole snapshot has arrived, its rows and metadata are deleted, without a tombstone.
//  4. Once no replica has the damaged blocks, they are excised. The snapshots then create the replicas
//     again, with their former IDs and logs.
//
// After a crash in between, the damage is found again, and the replay turns a log without rows into a floor.
//
// # Invariants
//
//  1. A failed replica keeps its rows and its log, which may be the last copy, until a whole snapshot has arrived.
//  2. A snapshot that ends before that log begins is accepted only if running voters have every committed entry
//     of the log, or an operator has abandoned a member.
//  3. No key is excised while the span of a replica contains it.
//  4. A replica that has violated an invariant is not rebuilt unless its rows are damaged too, because a
//     committed entry violates it on every replica.
//  5. An outvoted or superseded replica is never reopened, and the links to its rows outlast the repair, because the quorum could be wrong.
package repair
