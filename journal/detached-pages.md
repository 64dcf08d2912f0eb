# Balances and pages read the disk outside the round

**Problem.** A page read one block at a time inside the round that applies transfers. With data beyond memory, `app` collapsed at a quarter of the disks' capacity:
an account write waited 80 to 120 ms for its round, against 5.

## Options

| Option | Result |
|---|---|
| Always read ahead within the round | Worse in a prototype. The round still waits, and `scanPrepended` ignored the runs' bounds, so a page read 7 to 9 blocks. |
| Load the accounts of reads before their round | Prototyped. It is only a hint: a flush, a row in the base or a wait for a lock sends the round to the disk again. One miss also delays all reads of its request. |
| **Try the buffers, and otherwise detach the whole read** | Chosen. An account that misses the cache has no lock, so a snapshot determines its answer. One function serves both paths. |

- **Snapshots copy the buffered rows that the read can reach.** A shared view would pin a whole buffer, and for a merchant would copy the index of 100,000 rows in the round.
- **The job fills the cache** only if the account's shard has lost no slot since the snapshot. Any later write has then either left its slot, or still holds a lock.
- **Only a standing queue refuses.** The prototype refused after 20 ms of waiting, which a pause of a virtual machine would trigger. It also refused the reads of holds.
- **Large snapshots are not refusable.** One refusal among 1,000 accounts fails the call, so none would succeed under overload.
