# Lock resolution

## Problem

A gateway can die holding locks for 2,000 transfers, some on an account that takes 3,000 transfers/s. The
locks must be gone within 300 ms. Escrow locks block no writer, so the usual Percolator trigger, a writer that
meets a lock, never fires. The search must cost nearly nothing while all gateways are healthy.

## Options

The alternatives were rejected by reasoning, not built.

| Option | Verdict |
|---|---|
| Readers resolve the locks that they meet | Every reader of a hot account repeats the same checks, and unread locks stay and stop numbering and sealing. |
| A timer per lock | Four timers per transfer on each leader. |
| Scan all locks on each tick | O(locks) per tick in the normal case. |
| **Locks in arrival order, and a count per owner** | Chosen. A 25 ms tick looks at the oldest lock and at each owner, and walks the list only if a lock is old or an owner is down. |

## The check has no "pending" verdict

In the starting design a check returned "pending" if the primary was locked, its owner alive and the lock
young. But the resolver sends a check only after it has judged the owner dead or the lock old, so that
verdict could only overrule one hint with another. It would also keep a secondary locked when its owner can
reach the primary's leader but not the secondary's. Every check is therefore decisive. That also settles the
execution in which a later attempt raises the rollback mark while attempt 1 holds the primary: the check
removes the lock, and never infers a verdict from the mark. The coordinator uses the same operation to release
its own primary and to settle an unanswered commit.

A second, non-destructive check of younger locks was left out at first: under overload it adds a check per lock just when latency is high.
It now exists for the locks that block a read ([delayed-duplicate-prewrite.md](../bugs/delayed-duplicate-prewrite.md)).

## Intervals

| Interval | Value | Reason |
|---|---|---|
| Tick | 25 ms | A small part of the 300 ms target. |
| Grace after an election | 250 ms | A live gateway may have no connection to the new leader yet. Without it, an election could roll back every transfer in flight. |
| Age limit | 2 s | Above the 1.5 s after which a live coordinator releases its own locks. |
| Retry of a check | 1 s | A lock with an unreachable primary costs one operation per second. |

Ages use the local monotonic clock, never the start timestamp, so a clock jump expires nothing.

## Result

`TestResolverSettlesLocksOfCrashedGateway` kills a gateway that holds 7,000 locks for 2,000 transfers, half of
them committed at the primary. All are resolved within two ticks of simulated time, with 0.1-0.5 ms per
message, and another transfer on the account commits while they are held. Times on real processes add
failure detection and two Raft rounds.
