# Importing in order on a busy account

Entries are numbered in commit order, so an import must commit each account's transfers in the order of the file, and a crash must leave no gap:
a transfer that commits after its successors can never be moved. The target is 150,000 rows/s, also if one account is in every row.

| Option | Assessment |
|---|---|
| Wait for each account's previous transfer | One row per commit latency on a busy account: about 200/s at 5 ms. Calculated, not built. |
| Pack rows into transfers of 128 postings | Nets the busy account's entries, and loses each row's time and reference. |
| Lock all at once, and take the commit timestamps in order | Fast, but the primaries are in different ranges. A gateway that dies leaves an arbitrary subset committed. |
| One primary for many records | Atomic, but a digest would no longer identify one record, which restore, audit and the verifier rely on. |
| **The third, with adjacent digests and a commit that requires its predecessor's** | Chosen: one new operation. Each row stays an ordinary transfer. |

The digest comes from the row's position, not from a key in the file. Resumption is then a search for the end of a prefix, and needs no state file.
The default identity is a hash of the first transfer. The file's name or hash would import a renamed or corrected file again.

## Original times across calls

An account first compared an import only with its committed entries, and any chained locks shared it. Overlapping calls could then commit falling original times.

| Option | Assessment |
|---|---|
| Only the locks of one call share an account | A busy account ends the overlap of calls. Not built. |
| A call reads its accounts after its predecessor's commit | One more round trip in the serial part of each call, and it does not order two imports. Not built. |
| **A lock has its chain and index, and the account compares it with its two neighbors in a B-tree** | Chosen: a sorted import is never rejected by its own locks. Different chains share an account only at one original time, as parallel files of opening balances do. |

A conflict with a lock is a rejection, not a refusal, because that lock may roll back. The retry is refused if the other entry has committed.
The rejected transfer's read can wait for the locks of its own successors, until the resolver removes them after 2 s.
With one account in all of 500,000 rows, writing took 4.9 s and 3.9 s without the comparison, and 4.1 s and 3.7 s with it (3 gateways, load average 130 to 160).
The cluster used 56 to 58 s of CPU time in each run.

## Measurements

`kalden dev --gateways 3`, 32 vCPUs, one run each. The load average from other work was 20 to 130. A is a CSV file of 1 million transfers, 12% of them to one account;
B is JSON Lines with 500,000, all to one account. Both open 50,000 accounts with an overdraft limit. Times are those of the writing stage.

| Change | A | B |
|---|---|---|
| First version: 12 calls of 1,000 transfers | 15.7 s, 13.6 s | 6.1 s |
| The account's last original time in seconds, in 5 bytes instead of 8 | 12.1 s, 11.3 s | 5.8 s |
| 6 calls of 4,096, started 256 at a time | 6.4 s | 2.6 s |
| 12 such calls | 6.2 s | 2.7 s |

- With 8 bytes, the row of an account with a limit exceeded a cache slot, and a fifth of the nodes' CPU time read accounts from storage.
- With calls of 1,000 no thread was busy. Each call waits for its predecessor's commit, then for its timestamps, then for a Raft round: 11 ms under load, whatever its size.
- The checks before the first write take 2.2 s for A, of which parsing on one goroutine takes 1.7 s. They keep the whole command below the target.
- Comparing 1 million imported rows took 12.6 s with one call at a time, and 2.6 s with overlapping calls.
- At normal priority and a load average of 84, B took 14.3 s. Checking and opening 500,000 accounts then took 8.2 s and 6.9 s, and 470 MiB.
