# Run-time checks

## Problem

The invariants of accounts, entries and timestamps were comments. An escrow sum that wrapped around would
have admitted any debit. The few checks were panics, and a committed entry that panics ends the process on
all replicas, again at every restart, together with all their other ranges.

## Options

| After a violation | Result |
|---|---|
| End the process | One entry stops the cluster. |
| Skip the entry | Replicas differ if the cause is local, and an acknowledged commit is lost if it is not. |
| Undo the entry | Needs an undo log for locks, caches and rows on every transfer. |
| Rebuild from a snapshot | Deletes all three copies if the cause is in the log. |
| Stop the replica and never flush its buffer | Chosen. It costs two deferred calls per round, and the log keeps every entry. |

The chosen option has one exception. After a split that is not yet flushed, the intact side's flush ends
the replay of the entries that both sides share, and the stopped side's earlier rows would be lost. Each
side therefore keeps a constant-time view of its buffer as of the split, and flushes that view if it stops.

## What is not checked

A check must hold for every input, or a gateway could stop a range. The balance after each entry in commit
order depends on the timestamps that a gateway sends, so it is no check of the state machine. For the same
reason the leader replaces an operation with an unknown code by an empty one, which is refused. Only an
unknown code in a committed entry, which a newer binary proposed, is a violation.

In a gateway, a failed check of netting, of a commit timestamp or of the sealing order fails that call or round.

## Cost

`BenchmarkTransfer` in `mvcc`, alternating on a busy host: 7.0, 6.7, 7.2 and 7.0 µs without the account checks, and
6.0, 6.4, 6.4 and 5.7 µs with them. The cost is below that host's noise.
