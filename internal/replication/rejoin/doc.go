// Package rejoin decides when a replica that may have forgotten votes and acknowledgements, as one
// on an old copy of a disk has, may take part in Raft again. Every replica of a restarted store
// goes through it. docs/operations/disk-recovery.md describes the protocol for operators.
//
// A Machine does no I/O and reads no clock. Each event comes with a View of the replica and returns
// the Effects that the caller must perform. The replica passes three phases:
//
//	passive ──(a complete round)──▶ active, with a floor ──(it applies the floor)──▶ caught up
//
// In a round, the replica asks the other members for their terms and last positions. The rules in
// rules.go, partial_rounds.go and history.go say which answers complete it.
//
// # Invariants
//
//  1. A passive replica does not vote, acknowledge or confirm a read. Only an Activation ends that.
//  2. The answers that complete a round were all given in that round, for one descriptor, while no
//     member went down or came up. Otherwise one voter could answer, and the leader then commit an
//     entry with it, lose the entry in a crash, and answer too.
//  3. Those answers cover every vote and acknowledgement that the disk can have forgotten. A majority
//     of three would not do, because an absent leader may count a forgotten acknowledgement.
//     In a history range they need only cover a complete member.
//  4. After a round, the replica treats its vote in the highest term of the answers as cast.
//  5. After a round, the floor is the highest last position of a voter. The replica neither campaigns
//     nor votes for a log below it. A later round can only lower it: the floor can be an unsynced
//     entry that its only holder has lost since.
//  6. Only a replica with View.IsTrusted becomes active without a complete round.
//  7. A replica that becomes active without the answer of some voter skips terms, unless an operator has
//     abandoned that voter. With partial rounds, the voters that answer skip them too, and do so before they answer.
//  8. An untrusted replica with an abandoned voter becomes active only by partial rounds or beside a live leader,
//     because otherwise only that voter could show that no entry is lost.
//  9. A replica with a conflict stays passive.
package rejoin
