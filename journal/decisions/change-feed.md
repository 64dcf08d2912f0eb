# The change feed

The feed is the released part of the sealed log. A cursor is a tree size and its root hash, so it is valid in exactly the logs that have the same prefix.
Each record's cursor takes about 20 hashes.

Measured with `kalden dev --gateways 3` on 32 vCPUs with a load average of 20 to 90 from other work, one run each.

| Change | Backlog, records/s | Delay at 80,000 transfers/s |
|---|---|---|
| Pages of 4,096, read 256 records at a time | 46,000 | |
| Up to 1,280 records per round trip, and cursors computed in parallel | 73,000 | over 8 s |
| Six pages of 2,048 at once | 136,000 | 2.5 s at most |

A page needs the cursor of the one before it, which made the reads serial. The client now reads ahead by index. Such a page names the cursor that it follows,
and is discarded unless that is the expected one, so a restore between two reads cannot join two histories.
