# A ledger of 180 million accounts, beyond memory

## Problem

All figures came from a young ledger with a million cached accounts. The targets for the bank's size were: open 180 million accounts at
200,000/s, hold five times more data than memory, and serve 25,000 transfers/s for 30 minutes with a p99 within 1.25 times that of a young
ledger, through archiving and a rebuild. [deployment.md](../docs/deployment.md#180-million-accounts) has the machines and the result.

## Opening

| Version | Accounts opened and funded per second | Conditions |
|---|---|---|
| Batches of 1,000 openings, one per CPU in flight, each followed by its fundings | 37,000 | Nine nodes of 4 vCPUs, a million accounts |
| Batches of 125, 256 in flight | 190,000 | 15 nodes of 8 vCPUs, a million accounts |
| The same | 226,000 at first, 200,000 after 30 million | The full run |
| Also fund a chunk while the next ones open | 220,000 at 50 million, against 209,000 just before | The full run |

The first two rows differ in their machines too. The slow calls of the first waited in the gateways' admission: a batch of over 128
openings is bulk work, and the Go client sends fundings on its stream, as online work. So the generator's openings yielded to its own
fundings, at a window of 256 calls. The gateway did what it should, and the generator changed.

The generator also kept 25 bytes per account, and read every balance before and after a run: 15 minutes each at this size. It now computes
IDs, tracks a sample of the balances, and finds the end of an earlier opening by binary searches. The audit checks the other balances.

## What the rehearsals broke

| Symptom | Cause | Change |
|---|---|---|
| At `memory_mib` 256, two replicas of the tail were killed at their memory limit, and the third kept 176 MB of locks with none held | Recycled locks kept the 5 KB buffers of fundings, and their stale links kept freed blocks reachable | A free block drops both. The two causes were not measured apart. |
| The archiver copied 7,000 to 25,000 rows/s per leader, of 133,000 written | One page at a time per node, with three round trips through saturated queues | Eight ranges at once: 170,000 to 230,000 rows/s. The purged bound stayed under a minute old. |
| After 100 s the hot set ended, ranges moved to all 15 nodes, and the rate fell from 200,000 to 130,000/s | Every opening evicts a cached account, which asked for more copysets than the cluster has | Memory enlarges the hot set, but never ends it |
