# Journal

Each entry records the problem, the options, the numbers and what failed, and describes the code at the time of writing.
The [manual](../docs/README.md) describes the current product, and [Known issues](../docs/reference/known-issues.md) lists what is still open.

| Directory | Entries |
|---|---|
| [decisions](decisions/README.md) | Why the design is as it is, and what was rejected |
| [measurements](measurements/README.md) | Runs and their results. Start with [where the time goes at full size](measurements/full-size-time.md). |
| [bugs](bugs/README.md) | How each bug was found, its cause and its fix |

These decisions shape the system most.

## Transactions

- [Transactions: escrow, numbering and the account cache](decisions/transactions.md)
- [Five round trips per transfer](decisions/commit-round-trips.md)
- [Lock resolution](decisions/lock-resolution.md)
- [One primary per transfer, or one for several](decisions/shared-primary.md)
- [Holds, account updates and reversals](decisions/holds.md)
- [Transfers that compete for money](decisions/contention.md)
- [Starting calls in cohorts](decisions/cohorts.md)
- [Timestamp oracle](decisions/oracle.md)
- [Ledger clock](decisions/ledger-clock.md)

## Replication and placement

- [Replicas, snapshots and the shared log](decisions/multiraft.md)
- [Raft log: segment format and write path](decisions/raft-log.md)
- [Failure detection, elections and old disks](decisions/failure-detector.md)
- [When an untrusted replica of six voters may resume](decisions/six-voter-rules.md)
- [The hot set: 600 nodes as fast as nine](decisions/hot-set.md)
- [One cluster in three sites](decisions/sites.md)
- [Routing calls to the gateway beside their leader](decisions/routing-hints.md)
- [Degraded nodes, links and gateways](decisions/degraded-nodes.md)

## Storage and reads

- [Storage engine: write-back buffer and flush by ingestion](decisions/storage-engine.md)
- [Packed runs: cheaper flushes, passes and old pages](decisions/packed-runs.md)
- [Archiving history to cold ranges](decisions/archive.md)
- [Checking that a request key is new](decisions/key-index.md)
- [Details in statement entries](decisions/details-in-entries.md)
- [Reads in two round trips](decisions/read-round-trips.md)
- [Balances and pages read the disk outside the round](decisions/detached-pages.md)

## Evidence and backups

- [The sealed log](decisions/evidence-log.md)
- [One signature per record, or one per Merkle batch](decisions/batch-signatures.md)
- [Changing the number of evidence tails](decisions/tail-count.md)
- [Proving one statement](decisions/statement-proofs.md)
- [Searches and totals from the released log](decisions/search-index.md)
- [The second backup protocol](decisions/backup-protocol.md)
- [A restore from a snapshot posts before it has its history](decisions/restore-from-snapshot.md)

## Damage and recovery

- [Old copies and foreign directories](decisions/old-copies.md)
- [Damaged rows](decisions/damaged-rows.md)
- [Range recovery](decisions/range-recovery.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)

## Overload, input and testing

- [One scheduler for admission](decisions/admission-scheduler.md)
- [Background work yields to transfers](decisions/background-work.md)
- [An import decides by permanent IDs](decisions/import-permanent-ids.md)
- [One fault injector](decisions/fault-injector.md)
- [Deliberate bugs without luck](decisions/deliberate-bugs.md)
