# Backup and restore

[parallel-restore.md](parallel-restore.md) spreads the restore over the nodes.
[backup-protocol.md](backup-protocol.md) replaces the design of refusals below, and tightens the attachment.

## Problem

Restore a lost cluster from its export, without signing a tree that conflicts with a released checkpoint
and without forgetting a refusal. Only the chosen designs were built; the others were rejected by reasoning.
Times are from 16 vCPUs of an AMD EPYC machine with a load average of 25 to 48 from other work.

## A backup is always older than the newest checkpoint

If a customer holds the checkpoint of size M and the backup ends at N < M, the restored cluster's record
N + 1 forks the log. No check at restore time can find a checkpoint that it is not shown.

| Option | Why not |
|---|---|
| Check against the checkpoints that the operator has | Kept as `--checkpoint`, but it is not a guarantee. |
| Start a new log that refers to the old one | Avoids the conflict only by renaming it. Every verifier needs a second origin, and receipts of lost transfers stay valid. |
| Seal only what the backup has stored | Circular: the backup copies the sealed log. |
| **Seal at once, release after the backup has stored it** | Chosen. |

The price: a receipt waits for one more round, and for as long as the attached backup is down. Transfers
never wait. The backup attaches only after its first round, so a first copy that takes hours delays nothing.

The same rule fences an old cluster that still runs. A restore writes a marker and then reads the
checkpoint; a round writes the checkpoint and then reads the marker. At least one sees the other. The first
design wrote the marker before verifying, which let a failed restore stop production's receipts.

## Offline restore

A bulk operation on a running cluster needs a state in which gateways neither seal nor post, a proof that the
cluster is empty, and an operation that writes balances, which would then exist in every production binary.
Creating the data directories offline needs none of them: no sealer runs before the ledger is complete.

The first plan was an external sort of rows from exported encoders, with its own numbering of entries. Instead
the log is replayed as ordinary prewrites and commits through `mvcc.Machine`, one per table, into a temporary
storage engine, which does the sorting. Ranges leave it as Raft snapshots do. There is no second encoder, and a
key that is both committed and refused fails its prewrite. The replay costs 8 µs of CPU per record of about 40.

Ranges are cut at 128 MiB beforehand, because placement splits an evidence range only ahead of its keys.

| Records | Verify and replay | Write three stores | CPU | Peak memory |
|---|---|---|---|---|
| 1.0 million | 9.9-12.0 s | 4.0-4.8 s | 37-41 s | 1,101-1,143 MiB |
| 5.0 million | 53-65 s | 20-27 s | 211-225 s | 2,198-2,354 MiB |

The restored cluster of 5.0 million records was ready in 2 s, and passed `kalden audit`.

Without a heap limit the larger run peaked at 2,568 MiB. Only three cores are busy on average: a table is
replayed by one goroutine, and a store is written by one. Sharding the account and request tables is the next
step if 60,000 records/s is too slow; a billion records would take 4.5 hours if the rate held.

## Refusals and cancellations

A cancellation takes no lock, so it can be stored after a scan has passed its timestamp. Overlapping the scans
only makes the loss unlikely, since a message can be delayed for any time. Request ranges are now closed like
evidence ranges: a late cancellation is rejected, and the coordinator draws a new timestamp.

Requests are keyed by digest, so a scan of the last second read the whole table. An index by time in storage
would have to move with arbitrary splits, and a journal would add a second range to each refusal. Each range
instead lists its recent refusals in memory and scans its rows when the list is incomplete, as after a restart.
A committed transfer pays one comparison.

## Wrong guesses

- A growing backup looked verifiable, as its files are written atomically. But each round removes the previous
  partial tiles, and a verifier reads those last. `tiles.Snapshot` now reads them first.
- The in-memory list first kept the minute before the *new* bound. A full scan that took over a minute would
  then have forced the next round to scan in full too, forever. It now keeps the minute before the previous bound.
- The export renamed files without syncing their directories. That was harmless for a copy, but a released
  checkpoint must survive the loss of power at the backup.

## Not measured

The backup kept up with 40,000 transfers/s. At 25,000/s its process used 28 µs of CPU per record and 51 MB;
in a profile of the export, most of the time was file creation. Higher rates, a remote S3 server, and the cost to
the transfer path of reading each record once more were not measured.

## Two writers on S3

A second writer could replace the checkpoint by an older one, whose partial tiles the first had removed.

| Option | Verdict |
|---|---|
| Conditional writes of the checkpoint and the manifest only | Safe for one ledger. Two clusters that share a new location would mix their tiles before either has a checkpoint. |
| A lock that expires | Keeps those apart, with a clear error. A paused holder can still finish a write. |
| Both | Chosen. The lock is taken over when it has not changed for 10 s, so no two clocks are compared. |

Conditional writes alone still let a paused writer read its successor's checkpoint and replace it by an older one of the same
tree size. An export now compares timestamps too. A paused writer of *another* ledger can still overwrite the tiles that it
had begun to write; `backup verify` reports that.

## S3 against its documentation

| S3, or its client library | What the backup did | Now |
|---|---|---|
| A concurrent conditional write gets 409, and must be retried. The library does not. | Failed. A retry that overtook its original did so too. | Retries, then compares the content on 412 |
| `If-Match` on a deleted key gets 404. | Took the write's error for a lost file | A conflict |
| Without `s3:ListBucket`, an absent key gets 403. | "Access Denied" | Names the permission |
| The library replaces an AWS endpoint by the dual-stack one of its region option. | Sent a European endpoint's requests to the default, `us-east-1` | Region from the endpoint; dual-stack only if named |
| A body can end early. | A whole restore failed | Retries |
| A bank grants no `s3:DeleteObject`. | No writer or restore started, because both delete a probe | A denied removal is skipped. An export that may have reused a refused one's bundles fetches them again. |

Only SeaweedFS and a scripted server were tested, not AWS.

## The idle backup

Under Object Lock each write is a version that stays for years. An idle second had a lock renewal and a round, which rewrote the partial bundle,
each partial tile, the checkpoint and the manifest.

| Change | Writes left, with two tile levels |
|---|---|
| None | 6 a second |
| Write no tile twice | 3 a second |
| The holder reads its lock, and writes it only when challenged | 2 a second |
| Release checkpoints that add nothing, up to a stored limit | 2 a minute |

Not releasing idle checkpoints was rejected: waiting callers would have to wake the writer through the cluster, and the lag would stop meaning that the
writer is dead. Releasing them without a limit would let a restore with a slow clock commit records below a released timestamp. The limit hides a running
writer from a short restore, so the restore waits it out; it grows with the idle time, so a short pause costs a short wait.

On a real idle cluster, the manifest was written 1, 2, 4, 8, 16, 32, 64 and 124 s after the start. The first version compared each checkpoint with the stored one to
see whether sealing advances. While idle, every checkpoint is newer than that, so a stall right after an idle period went unnoticed, and nothing was copied unsealed.
