// Package adminlog records administrative calls in the signed log, and lists them.
//
// The calls that end an outage must work while nothing can commit. A gateway therefore saves each action in a Store before
// the call runs, and commits it as soon as the cluster allows. The request digest of an action derives from its number, so
// the request table is the index of all actions, and a restore rebuilds it.
//
// An action that cannot commit is also copied, signed, to the CopyHolder of each node. Nodes offer their copies to all gateways,
// which adopt them, so the action outlasts the disk of its gateway.
//
// Invariants:
//
//  1. A call runs only after its action is committed, or durable in the Store and on a node, if any that answers can save it.
//  2. An action leaves the Store or a node only after it has committed, or its call has been refused.
//  3. Every retry starts at a number of at most that of the last attempt, and passes a number only if another action has it
//     for good. A saved or copied action is compared with the committed ones before each attempt. It is thus recorded once.
//  4. Two actions never have the same body: their gateways or their request times differ.
//  5. The numbers have no gap unless a range recovery has lost a record. Readers pass gaps below lookAheadCount.
package adminlog
