# Decisions

Every entry of this directory, by subsystem. The [first page](../README.md) leads to the main decisions.

## Accounts, transactions and holds

- [Accounts beyond the cache, and their archived entries](account-misses.md)
- [Balances and pages read the disk outside the round](detached-pages.md)
- [Reads of a busy account](busy-account-reads.md)
- [Warming the account cache](cache-warming.md)
- [The recent run: two reads for an old page](recent-run.md)
- [Five round trips per transfer](commit-round-trips.md)
- [Transfers that compete for money](contention.md)
- [Holds, account updates and reversals](holds.md)
- [Lock resolution](lock-resolution.md)
- [Partial reversals, hold updates and blocked amounts](partial-amounts.md)
- [Reads in two round trips](read-round-trips.md)
- [One primary per transfer, or one for several](shared-primary.md)
- [Transactions: escrow, numbering and the account cache](transactions.md)

## API and admission control

- [Admission control](admission-control.md)
- [Encoding the public API](api-encoding.md)
- [gRPC and HTTP on one port](api-port.md)
- [Sharing a gateway between identities](fair-admission.md)
- [One scheduler for admission](admission-scheduler.md)
- [Standard gRPC tools and the OpenAPI document](grpc-conventions.md)
- [Ten minutes at three times capacity](overload.md)
- [Deadlines for progress](progress-deadlines.md)
- [Reads beside transfers](reads-beside-transfers.md)

## Archive and key index

- [A later period hid a lost one](archive-gap.md)
- [Archiving history to cold ranges](archive.md)
- [The size, spread and repair of cold ranges](cold-ranges.md)
- [Checking that a request key is new](key-index.md)

## Backup and restore

- [Splitting the package `backup`](backup-package-split.md)
- [The second backup protocol](backup-protocol.md)
- [Backup and restore](backup.md)
- [Parallel restore](parallel-restore.md)
- [A restore from a snapshot posts before it has its history](restore-from-snapshot.md)
- [State snapshots in the backup](state-snapshots.md)

## Changing servers and credentials

- [Credentials that are limited to some accounts](account-prefixes.md)
- [Changing servers](changing-servers.md)
- [Revocation, expiry and leaked connections](failing-closed.md)

## Evidence, audits and witnesses

- [Administrative actions in the signed log](admin-actions.md)
- [One signature per record, or one per Merkle batch](batch-signatures.md)
- [The sealed log](evidence-log.md)
- [Incremental audits](incremental-audit.md)
- [One verifying reader of the log](log-reader.md)
- [One evidence row for 16 records](record-groups.md)
- [Sealing a million records a second](sealer-speed.md)
- [Changing the number of evidence tails](tail-count.md)
- [Witnesses](witnesses.md)

## Go client and load balancers

- [Answers that a client cannot misread](client-answers.md)
- [Clients in Java and TypeScript](client-in-java-and-typescript.md)
- [Unary calls: one connection for both protocols, and their CPU time](unary-calls.md)

## Import

- [Importing in order on a busy account](import-order.md)
- [An import decides by permanent IDs](import-permanent-ids.md)
- [An ID names one imported transfer](import-repeated-ids.md)

## Monitoring and the console

- [Testing alerts on their causes](alert-tests.md)
- [Phases of calls, and the floor](call-phases.md)
- [Searches and partial reversals in the console](console-searches.md)
- [One diagnosis for the console and `kalden status`](diagnosis.md)
- ["Hot accounts" listed sampling noise](hot-account-threshold.md)
- [Monitoring without work per transfer](operations.md)

## Performance

- [Background work yields to transfers](background-work.md)
- [The workload `bank`](bank-workload.md)
- [Larger batches at high load](batch-intervals.md)
- [Copying a gateway's outcomes to another machine](outcome-copies.md)
- [The fixed costs of six voters](six-voter-costs.md)
- [Routing calls to the gateway beside their leader](routing-hints.md)
- [Starting calls in cohorts](cohorts.md)
- [A CPU for each event loop](cpu-affinity.md)
- [Fewer packets from a gateway](gateway-packets.md)
- [Coordinating on several threads of one gateway](gateway-shards.md)
- [CPU time of the gateway and the client](gateway-speed.md)
- [Thousands of active ranges on one node](many-ranges.md)
- [Speed of the node](node-speed.md)
- [Goodput behind a backlog of locks](overload-goodput.md)
- [Applying an entry as a batch](write-batches.md)

## Placement

- [Gateways beside the leaders](colocated-gateways.md)
- [Healing under load](healing-under-load.md)
- [The hot set: 600 nodes as fast as nine](hot-set.md)
- [One definition of quorums and voter counts](quorum-package.md)
- [Rolling restarts in batches](rolling-restart-batches.md)
- [When may an operator stop a node?](safe-to-stop.md)
- [Leaders that settle, and leave a pausing node](settled-leaders.md)
- [One cluster in three sites](sites.md)
- [Six voters in placement, final ranges, and history that resumes](six-voter-placement.md)

## Range recovery

- [A range recovery fences attempts with one timestamp and a fencing token](attempt-fence.md)
- [Range recovery](range-recovery.md)
- [Range recovery decides in a pure function](recovery-decision-function.md)

## Replication and networking

- [Degraded nodes, links and gateways](degraded-nodes.md)
- [Failure detection, elections and old disks](failure-detector.md)
- [No connection to every node](forwarded-reports.md)
- [Splitting the state of multiraft](multiraft-packages.md)
- [Replicas, snapshots and the shared log](multiraft.md)
- [Waiting that load adds to replication](pipelining.md)
- [Routing and transport](routing.md)
- [When an untrusted replica of six voters may resume](six-voter-rules.md)
- [Confirming the disks, and recovering from three of six](trusted-disks.md)

## Restarts and old copies of disks

- [Old copies and foreign directories](old-copies.md)

## Statements, proofs and the change feed

- [The change feed](change-feed.md)
- [Details in statement entries](details-in-entries.md)
- [The readers of the log stalled on a large ledger](log-readers.md)
- [Searches and totals from the released log](search-index.md)
- [The details of a statement's entries](statement-details.md)
- [Proving one statement](statement-proofs.md)

## Storage

- [A damaged log batch is not a torn one](damaged-log.md)
- [Damaged rows](damaged-rows.md)
- [Huge pages, and memory that the host has not backed](huge-pages.md)
- [Packed runs: cheaper flushes, passes and old pages](packed-runs.md)
- [Raft log: segment format and write path](raft-log.md)
- [Storage engine: write-back buffer and flush by ingestion](storage-engine.md)

## Testing

- [Measuring and checking the pages that an app reads](app-workload.md)
- [Faults on real processes](chaos.md)
- [Deliberate bugs without luck](deliberate-bugs.md)
- [One fault injector](fault-injector.md)
- [Run-time checks](invariants.md)
- [Load generator](load-generator.md)
- [Measuring a network on one machine](simulated-load.md)
- [Build tags for slow tests](test-build-tags.md)

## Timestamps and clocks

- [Ledger clock](ledger-clock.md)
- [Timestamp oracle](oracle.md)

## Versions and upgrades

- [Wire version 4 is the oldest](oldest-wire-version-4.md)
- [Only d6ad2008 runs beside this release](oldest-wire-version-5.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Tagged optional fields](tagged-optional-fields.md)
