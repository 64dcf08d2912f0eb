// Package statesnapshot builds and reads the state snapshots of a backup. A snapshot is the state of the ledger at the
// cutoff of a state root, from which a restore or a verification continues without the earlier records. docs/operations/snapshots.md
// describes the format.
//
// Invariants, and where each is maintained:
//
//  1. Validity. A snapshot is the result of package verifier on its predecessor and the signed records since, and
//     its accounts have the state root of the log (build.go, accounts.go).
//  2. Authenticity. Each file is named by its hash, and is reached by hashes from a catalog that a checkpoint key has
//     signed (catalog.go). A snapshot counts only for a log that has its tree and its state root (snapshot.go).
//  3. Determinism. The files depend only on the log and on the refusals and cancellations, so a repeated build
//     writes the same ones, and a verification can recompute them.
//  4. Completeness. The key runs together have a prefix of every request digest with an outcome up to the cutoff.
//  5. Cost. A build reads the accounts, the open holds and the new records. Of older history it reads only the reversed
//     transfers, and it rewrites only the chunks that change (leaf_table.go, log_search.go).
package statesnapshot
