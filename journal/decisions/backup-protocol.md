# The second backup protocol

## Problem

Scripts against the first release showed seven faults in one protocol. With one request range down, a restore had 1 of 189
acknowledged transfers. With 600 request ranges the lag was 13 to 35 s. A copy of the backup and a delayed detach each released
receipts that a restore lacked, a killed writer let a cancelled request pay, attaching returned an older checkpoint, and a
lost file went unnoticed. The simulation had run only an imitation of the writer, without files or attachment.

Only the chosen options were built. Figures are from loopback clusters on a 32-vCPU machine with a load average of 20 to 40.

## Refusals in time order

| Option | Verdict |
|---|---|
| Scan the request ranges in parallel, and skip the unavailable ones | Still costs a write per range and round, and loses the refusals of the range that a restore is for. |
| A table of its own, written after the request row | One more sequential round trip before the answer, or a window in which a crash loses the entry. |
| Seal refusals into the Merkle log | Changes what every verifier reads, and keeps several percent of noise under signatures. |
| **Let the refusal replace the attempt's evidence lock** | Chosen. The lock exists already, the write replaces its rollback, and closing and lock resolution need nothing new. |

A committed transfer does no more work. A refusal has the same round trips, and stores about 70 more bytes. The copy is keyed by
start timestamp, so it does not matter which timestamp the refusal itself carries. A cancellation pays: it must take such a lock,
so it has two more sequential operations and needs the evidence tail. One of the two is a lookup. Without it, each cancellation
sent to a dead range would leave an undecided lock, and clients cancel exactly when a range is dead.

Older refusals are not migrated. The head of the log records from when the copies are complete, and a round that reaches further
back reads the request table once. A migration would have read the same rows, and needed its own progress record.

With 600 request ranges the median lag is now 1.3 s, and all 191 of 191 transfers are restored beside three dead ranges.

## Wrong guess: that was enough

That script stops the range while the ledger is idle. Under load, some commit is always in flight, its evidence lock cannot be
decided, and the sealer stops for good while other transfers go on. The same script under load acknowledged 11,083 transfers
and sealed 4,401.

| Option | Verdict |
|---|---|
| Seal around the lock | A checkpoint promises every commit up to its timestamp. |
| Refuse transfers while sealing is stopped | One range would stop the bank. |
| **Copy the evidence rows beyond the checkpoint, and list the locks** | Chosen. All 11,083 were restored, and 20 undecided attempts omitted. |

A lock can be decided on an account and not on the evidence, if the gateway dies too. A later debit then does not replay.

| Option | Verdict |
|---|---|
| Refuse, and offer `--sealed-only` | Built first. One such debit loses every transfer since sealing stopped. |
| Commit an undecided credit when the replay needs its money | Guesses which of several committed, and invents its timestamp. |
| **Ask the attempt's accounts for its entry** | Chosen. A credit can be spent only once it has one. The search runs only if the account's lock is gone. |

If that account's range is lost as well, nothing has the commit, and the operator omits the dependent transfers by ID.

## A killed writer

Writing the manifest before the checkpoint would have fixed new backups only. A restore now cuts the log at the manifest, which also
repairs backups of format 1, and shares its code with the unsealed records. It signs the new end with a key that it then discards.

## Telling a copy from the original

A path differs between mounts and is equal on two servers. A change time moves with `chown`. The inode of the backup's own
directory is 2 on every ext4 mount point. The inode of an empty subdirectory survives renames and mounts, and differs in a copy. A wrong
verdict stops the writer with a message, and never releases anything. A restore at first accepted any copy, because carrying the files
to new hardware is how many restores begin. Last week's copy then forked the log, so a copy now needs `--moved`.

## Timestamps

A lease that the backup must renew would bound the old oracle without any clock, but transfers would then wait for the backup. An epoch in
the high bits would end timestamps as times. So the manifest stores the ledger's lead over the writer's clock, and a restore adds it
to its own clock. A slow writer's clock looks like a ledger that is ahead, and would misdate the new one; where the third clock does
not settle that, the operator must. The same holds for a backup that seems over a day old: trusting the restoring machine alone let one
clock that was 400 days ahead misdate the new ledger for good.

## The scan

Rebuilding the tree from the first leaf would restart with every process, and a pass over 40 TB takes two weeks. Each tile is instead
compared with its children, so the position is one number in the manifest. A lost segment is computed again from its interval and gets
the same hash. A lost list, or a segment of format 1, has no interval, and costs a new copy of all refusals.

## Simulation

Thirteen planted bugs are each found. The one for the killed writer first needed 90 seeds: the writer was killed after any write of
`checkpoint`, and most rounds rewrite the same one. It is now killed after a write that changes the file.
