// Package decision decides the attempts whose evidence rows a range recovery lacks (docs/operations/range-recovery.md).
// Decide maps Facts to a Plan. The first of these rules that applies decides an attempt:
//
//  1. A source confirms its outcome: a request row that was committed, an account, a cell, the sealed log,
//     a gateway, or a later link of its chain.
//  2. A source disproves any outcome. It is rolled back.
//  3. All gateways cover it, so no client has an outcome. It is rolled back, and listed.
//  4. It is listed as part of the loss. It gets the outcome in the survivor's request row, if that can be
//     stored, or the commit that a later record or read needs, or is rolled back.
//
// Invariants, and where each is maintained:
//
//  1. Purity. Decide performs no I/O, reads no clock and does not change its argument, so equal facts yield an equal plan.
//  2. Absence. A fact that has not been collected never counts as an absent row. Decide returns a Query for it instead.
//  3. Disclosure. Each attempt that is rolled back is disproved or listed (checkDisclosure).
//  4. One outcome. Two confirmed outcomes of one request are an error, and one disproves its other attempts (decideRequest).
//  5. Chains. An undecided transfer of an import commits only beside its predecessor or its successor, and in their order (chains.go).
package decision
