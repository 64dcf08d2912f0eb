// Package recovery brings back the ranges that have lost their majority (docs/operations/range-recovery.md). Those that still have it,
// and wait only because their nodes have rebooted, need no more than TrustDisks.
//
// Command sends four steps to the gateways: start (force.go, lossless.go), supply (supply.go), replay (replay.go) and
// release (release.go). The replay has four phases, each of which passes only its result to the next:
// factCollector collects decision.Facts, decision.Decide maps them to a plan, planChecker tests that, and
// planApplier stores it. queries.go reads the further facts that Decide asks for.
//
// Invariants of the protocol, and where each is maintained:
//
//  1. Repetition. A gateway keeps no state between steps. The progress is in the descriptors of the ranges and
//     in the journal (supplied_gateways.go), so the command may be repeated after any interruption.
//  2. Watermark. A survivor has every attempt up to its watermark. Above it, a missing row disproves nothing,
//     and a request row confirms nothing (lacksEvidence, isRowDoubtful).
//  3. Coverage. A gateway that is silent, has restarted or has been removed covers no attempt of that time (coverage.go).
//  4. Order. No decision is stored before all are made and checked, and their loss is accepted (replay.go).
//     Until then the replay writes only fences, copies of evidence rows and rollback marks (facts.go).
//  5. Finality. Once the decisions are stored, no source adds an outcome (requireStoredOutcome), and no attempt
//     that they roll back can commit, not even a single lock (verifyRollbacks, fence.go).
//  6. Log. The recovered log has the root hash of every checkpoint that a source has (log_check.go).
//  7. Derivation. Request rows and entries are read back and compared with the evidence table before their range
//     serves or raises its coverage (verification.go).
//  8. Time. A recovered oracle issues only timestamps above those of all sources (oracle.go).
//  9. Redundancy. A range serves only once it has a second voter (release.go).
package recovery
