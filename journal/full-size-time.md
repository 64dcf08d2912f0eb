# Where the time goes at full size

**Questions.** One machine can neither hold 180 million accounts beyond its memory nor carry 60,000 transfers/s with their reads on six voters, and loopback has no pauses of other machines.

1. Which step of a transfer and of a page takes the time in `bank` at full size, for the typical call and for the slowest 1%, and how far is that from the `floor`?
2. Does a gateway beside the leader shorten a transfer on separate machines, against d6ad2008 on the same machines?
3. Do the search index, the feed and a new backup keep up on that ledger?
4. Does placement settle, and what do a cold start, an overload of reads and the loss of a leader or a rack cost?

The smallest cluster with three hot copysets has 27 nodes.
