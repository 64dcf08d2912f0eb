// Package adminlog records administrative calls in the signed log, and lists them.
//
// The calls that end an outage must work while nothing can commit. A gateway therefore saves each action in a Store before
// the call runs, and commits it as soon as the cluster allows. The request digest of an action derives from its number, so
// the request table is the index of all actions, and a restore rebuilds it.
//
// Invariants:
//
//  1. A call runs only after its action is durable in the Store or committed.
//  2. An action leaves the Store only after it has committed, or its call has been refused.
//  3. Every retry starts at a number of at most that of the last attempt, and passes a number only if another action has it
//     for good. A new process first compares its saved actions with the committed ones. An action is thus recorded once.
//  4. Two actions never have the same body: their gateways or their request times differ.
//  5. No record is written below versions.Extensions.
//  6. The numbers have no gap unless a range recovery has lost a record. Readers pass gaps below lookAheadCount.
package adminlog
